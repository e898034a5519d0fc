"""The report's plots, as SVG. Each reads as well for a thousand sites as for eight."""

from collections import defaultdict
from collections.abc import Callable, Sequence

import numpy as np
from matplotlib.axes import Axes
from matplotlib.ticker import MaxNLocator, PercentFormatter
from numpy.typing import NDArray

from skerry.formats.score import IN_POINTS
from skerry.report.data import RunData, SiteData
from skerry.report.drawing import BLUE, INK, MOST_NAMED, RED, Plot, render, shortened

TIME_BINS = 24
_PURPOSE_COLOURS = {
    "gossip": "#e5a53c",
    "store": "#1f4e79",
    "decide": "#8e6bb8",
    "sum": "#4a90c8",
    "spread": "#a9cfea",
    "passes": "#3f9b5c",
    "handover": "#9bd0a5",
    "seal": "#1e5c34",
    "upkeep": "#7d8a96",
}
_OTHER_COLOUR = "#cfd5db"
_STAGES = (  # what a site is doing until each milestone
    ("frozen", "freezing", "#cfd5db"),
    ("saved", "storing", "#1f4e79"),
    ("manifest", "waiting for the manifest", "#4a90c8"),
    ("averaged", "summing and spreading", "#a9cfea"),
    ("sealing", "aligning", "#3f9b5c"),
    ("finished", "sealing", "#1e5c34"),
)


def draw_plots(run: RunData) -> list[Plot]:
    """Leaves out the plots for which the sites reported nothing."""
    spread = "The median site, and the middle 80% of sites."
    own = "Each site's own model on its held-out rows."
    distance = "The distance to a peer, as a share of the distance from the start."
    plots: list[tuple[str, str, Callable[[Axes, RunData], bool], bool]] = [
        (f"{run.metric.label if run.metric else 'Score'} over time", f"{own} {spread}", _score, False),
        ("Drift over time", f"{distance} {spread}", lambda axes, run: _history(axes, run, "drift"), False),
        ("Training loss", spread, lambda axes, run: _history(axes, run, "loss"), False),
        ("Recall by class", "Of the final model, over all sites' held-out rows.", _recall, False),
        ("Bytes against budget", "What each site sent over all of its restarts, the most first.", _bytes, True),
        ("The merge, site by site", "In the order in which the sites got the final model.", _timeline, True),
    ]
    drawn = [Plot(title, caption, _render(draw, run, wide), wide) for title, caption, draw, wide in plots]
    return [plot for plot in drawn if plot.svg]


def _render(draw: Callable[[Axes, RunData], bool], run: RunData, wide: bool) -> bytes:
    height = max(3.2, 0.17 * min(len(run.sites), MOST_NAMED)) if wide else 2.5
    return render(lambda axes: draw(axes, run), wide=wide, height=height)


def _history(axes: Axes, run: RunData, measure: str) -> bool:
    bins = defaultdict(list)
    for site in run.sites:
        for point in site.snapshot.history if site.snapshot else ():
            if (value := getattr(point, measure)) is not None:
                bins[int(TIME_BINS * point.elapsed_s / run.plan.cutoff_s)].append((point.elapsed_s, value))
    if not bins:
        return False
    unit, unit_s = _time_unit(run.plan.cutoff_s)
    low, median, high = np.stack([np.percentile(bins[key], (10, 50, 90), axis=0) for key in sorted(bins)], axis=1)
    times = median[:, 0] / unit_s
    axes.fill_between(times, low[:, 1], high[:, 1], color=BLUE, alpha=0.18, linewidth=0)
    axes.plot(times, median[:, 1], color=BLUE, marker=".")
    axes.set(xlabel=f"{unit} from the start", xlim=(0, 1.03 * run.plan.cutoff_s / unit_s))
    axes.set_ylim(bottom=min(0, low[:, 1].min()))
    return True


def _score(axes: Axes, run: RunData) -> bool:
    if (metric := run.metric) is None or not _history(axes, run, "headline"):
        return False
    axes.autoscale(axis="y")
    if (final := run.score(metric.name)) is not None:
        cutoff = run.plan.cutoff_s / _time_unit(run.plan.cutoff_s)[1]
        axes.plot(cutoff, final, "D", color=RED, label="final model", clip_on=False)
    if (baseline := metric.of(run.baseline)) is not None:
        axes.axhline(baseline, color=INK, linestyle="--", linewidth=1, label="centralized")
    if metric.name in IN_POINTS:
        axes.set_ylim(min(0, final or 0), 100)
    if metric.name.endswith("accuracy"):
        axes.yaxis.set_major_formatter(PercentFormatter())
    return True


def _recall(axes: Axes, run: RunData) -> bool:
    if (card := run.verdict.scorecard) and card.classes and not (run.summary and run.summary.score):
        return False  # the scorecard has the same rows
    hits, rows = defaultdict[int, float](float), defaultdict[int, int](int)
    for score in [run.summary.score] if run.summary and run.summary.score else (s.score for s in run.sites):
        for label, (recall, count) in enumerate(
            zip(score.get("recall", ()), score.get("class_rows", ()), strict=False)
        ):
            if count:
                hits[label] += recall * count
                rows[label] += count
    axes.bar(list(rows), [hits[label] / rows[label] for label in rows], color=BLUE)
    axes.set(xlabel="class", ylim=(0, 100))
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    axes.yaxis.set_major_formatter(PercentFormatter())
    return bool(rows)


def _bytes(axes: Axes, run: RunData) -> bool:
    sites = sorted(run.sites, key=lambda site: -site.sent_bytes / site.plan.budget_bytes)
    share = 100 / np.array([site.plan.budget_bytes for site in sites])
    start = np.zeros(len(sites))
    for purpose, colour in _PURPOSE_COLOURS.items():
        end = start + share * [site.bytes_by_purpose.get(purpose, 0) for site in sites]
        _bars(axes, start, end, purpose, colour)
        start = end
    _bars(axes, start, share * [site.sent_bytes for site in sites], "other, or forfeited by a restart", _OTHER_COLOUR)
    axes.axvline(100, color=RED, linewidth=1.2, label="budget")
    axes.xaxis.set_major_formatter(PercentFormatter())
    _label_sites(axes, sites)
    return any(site.sent_bytes for site in sites)


def _timeline(axes: Axes, run: RunData) -> bool:
    cutoff_s = run.plan.cutoff_s
    sites = sorted(run.sites, key=lambda site: site.milestones.get("finished", np.inf))
    last_s = max((moment_s for site in sites for moment_s in site.milestones.values()), default=0)
    unit, unit_s = _time_unit(last_s - cutoff_s)
    start = np.zeros(len(sites))
    is_sealed = any("sealing" in site.milestones for site in sites)
    for milestone, stage, colour in _STAGES if is_sealed else (*_STAGES[:3], ("finished", *_STAGES[3][1:])):
        end = np.maximum(start, [(site.milestones.get(milestone, 0) - cutoff_s) / unit_s for site in sites])
        _bars(axes, start, end, stage, colour)
        start = end
    marks = {
        ("fault", "x"): [(fault.elapsed_s, row) for row, site in enumerate(sites) for fault in site.faults],
        ("told of its exclusion", "o"): [
            (site.milestones["excluded"], row) for row, site in enumerate(sites) if "excluded" in site.milestones
        ],
    }
    for (label, marker), points in marks.items():
        if shown := [((moment_s - cutoff_s) / unit_s, row) for moment_s, row in points if moment_s >= cutoff_s]:
            axes.plot(*zip(*shown, strict=True), marker, color=RED, markersize=5, label=label, clip_on=False)
    axes.set_xlabel(f"{unit} after the cutoff")
    _label_sites(axes, sites)
    return last_s > cutoff_s


def _bars(axes: Axes, starts: NDArray[np.float64], ends: NDArray[np.float64], label: str, colour: str) -> None:
    """One bar a site. Too many to tell apart are drawn as a single shape, which leaves no seams."""
    rows = np.arange(len(starts))
    if len(rows) <= MOST_NAMED:
        axes.barh(rows, np.maximum(0, ends - starts), left=starts, color=colour, label=label)
    else:
        edges = np.arange(len(rows) + 1) - 0.5
        axes.stairs(ends, edges, baseline=starts, orientation="horizontal", fill=True, color=colour, label=label)


def _label_sites(axes: Axes, sites: Sequence[SiteData]) -> None:
    axes.set_xlim(left=0)
    axes.set_ylim(len(sites) - 0.5, -0.5)
    if len(sites) <= MOST_NAMED:
        axes.set_yticks(range(len(sites)), [shortened(site.plan.name) for site in sites])
    else:
        axes.set_ylabel("sites")


def _time_unit(span_s: float) -> tuple[str, int]:
    return ("hours", 3600) if span_s > 3 * 3600 else ("minutes", 60) if span_s > 600 else ("seconds", 1)
