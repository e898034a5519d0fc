"""The scorecard's plots and tables. A few classes or sites are named, and any number are drawn in order of merit."""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
from matplotlib.axes import Axes

from skerry.formats.reporting import LEAST_CLASS_ROWS
from skerry.formats.scorecard import Figure, Line, Scorecard, rough
from skerry.formats.tally import Floats
from skerry.report.drawing import BLUE, INK, MOST_NAMED, RED, Plot, render, shortened
from skerry.verify.findings import Column, columns_of, falls

_RIVALS = {"average": ("the average", "|", INK), "parent": ("the parent", "D", "#e08a1e")}
_CAPTIONS = {
    "class": "False alarms are the share of the other classes' rows that are taken for this one.",
    "site": "Each on its own rows.",
}


@dataclass(frozen=True)
class Section:
    """Of the classes, or of the sites."""

    plural: str
    columns: list[Column]
    names: list[str]  # those that got worse, and then the others, the worst first
    worse: set[tuple[str, str]]  # names, each with a column's words
    few: set[str]  # with too few rows to be judged
    plots: list[Plot]


def sections(card: Scorecard) -> list[Section]:
    parts = (
        _section(card, "class", "classes"),
        _section(card.of_sound_sites, "class", "classes without the suspects"),
        _section(card, "site", "sites"),
    )
    return [*filter(None, parts)]


def _section(card: Scorecard, of: str, plural: str) -> Section | None:
    if not (columns := [each for each in columns_of(card) if each.of == of and each.scores]):
        return None
    worse = [(each.name, each.column.words) for each in falls(card) if each.column.of == of]
    few = {name for name, each in columns[0].scores if each.rows < LEAST_CLASS_ROWS}
    others = sorted((name for name, _ in columns[0].scores), key=few.__contains__)
    names = list(dict.fromkeys([*(name for name, _ in worse), *others]))
    return Section(plural, columns, names, {*worse}, few, _plots(plural, columns, names, {*worse}))


def _plots(plural: str, columns: Sequence[Column], names: list[str], worse: Collection[tuple[str, str]]) -> list[Plot]:
    named, wide = names[:MOST_NAMED], len(columns) > 1 or len(names) <= MOST_NAMED
    height = 1.1 + 0.18 * len(named)
    svg = render(*(partial(_named, each, named, worse) for each in columns), wide=wide, height=height)
    caption = f"Bars are 95% intervals, and red marks what got worse. {_CAPTIONS[columns[0].of]}"
    if named == names:
        return [Plot(f"The {plural}", caption, svg, wide)]
    every = render(*(partial(_ranked, each, plural) for each in columns), wide=wide, height=2.8 if wide else height)
    return [
        Plot(f"{len(named)} of the {plural}", f"Those that got worse, and then the worst. {caption}", svg, wide),
        Plot(
            f"All {len(names):,} {plural}", "In the order of the final model's score, with its interval.", every, wide
        ),
    ]


def _named(column: Column, names: Sequence[str], worse: Collection[tuple[str, str]], axes: Axes) -> bool:
    known, rows = dict(column.scores), np.arange(len(names))
    scores, is_worse = [known.get(name) for name in names], np.array([(x, column.words) in worse for x in names])
    colours = [RED if each else BLUE for each in is_worse]
    axes.hlines(rows, _values(scores, "low"), _values(scores, "high"), colours, linewidth=5, alpha=0.3)
    axes.plot(_values(scores, "final"), rows, "o", color=BLUE, markersize=4.5, label="the final model", zorder=3)
    axes.plot(_values(scores, "final")[is_worse], rows[is_worse], "o", color=RED, markersize=4.5, zorder=4)
    for field, (label, marker, colour) in _RIVALS.items():
        if np.isfinite(values := _values(scores, field)).any():
            axes.plot(values, rows, marker, color=colour, fillstyle="none", markersize=7, label=label)
    labels = [f"{shortened(name)} ({each.rows if each else 0:,})" for name, each in zip(names, scores, strict=True)]
    axes.set_yticks(rows, labels if axes is axes.figure.axes[0] else [""] * len(rows))
    axes.set(ylim=(len(names) - 0.5, -0.5), xlabel=_heading(column))
    axes.grid(axis="y", color="#eef1f4")
    axes.set_axisbelow(True)
    return True


def _ranked(column: Column, plural: str, axes: Axes) -> bool:
    scores = sorted((each for _, each in column.scores), key=lambda each: column.metric.merit(each.final or 0))
    places, (low, high) = np.arange(1, len(scores) + 1), (_values(scores, each) for each in ("low", "high"))
    axes.fill_between(places, low, high, color=BLUE, alpha=0.2, linewidth=0, step="mid", rasterized=True)
    axes.plot(places, _values(scores, "final"), color=BLUE, label="the final model", zorder=3)
    for field, (label, _, colour) in _RIVALS.items():
        if np.isfinite(values := _values(scores, field)).any():
            axes.plot(places, values, ".", color=colour, markersize=3, markeredgewidth=0, rasterized=True)
            axes.plot([], [], ".", color=colour, label=label)
    axes.set(xlabel=f"{plural}, the worst first", ylabel=_heading(column))
    return True


def _values(scores: Sequence[Line | Figure | None], field: str) -> Floats:
    """A rough estimate gets no mark."""
    sure = (None if each and field not in ("low", "high") and rough(each, field) else each for each in scores)
    return np.array([getattr(each, field, math.nan) for each in sure], float)


def _heading(column: Column) -> str:
    return column.words + ", %" * column.format(1).endswith("%")
