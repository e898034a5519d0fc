"""What the report's plots share."""

import io
import warnings
from collections.abc import Callable
from dataclasses import dataclass

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

MOST_NAMED = 24
INK, BLUE, RED = "#33404d", "#2a6fb0", "#c0392b"


@dataclass(frozen=True)
class Plot:
    title: str
    caption: str
    svg: bytes
    wide: bool


def render(*panels: Callable[[Axes], bool], wide: bool, height: float) -> bytes:
    """Side by side, under the first one's legend. Empty if one has nothing to draw."""
    with matplotlib.rc_context(), warnings.catch_warnings():
        matplotlib.rcdefaults()
        matplotlib.rcParams.update({"svg.fonttype": "none", "text.parse_math": False, "font.size": 9})
        warnings.filterwarnings("ignore", "Glyph")  # the browser draws the text, in its own fonts
        figure = Figure((10 if wide else 4.9, height), layout="constrained")
        for draw, axes in zip(panels, figure.subplots(1, len(panels), squeeze=False)[0], strict=True):
            axes.spines[["top", "right"]].set_visible(False)
            if not draw(axes):
                return b""
        handles, labels = figure.axes[0].get_legend_handles_labels()
        if labels:
            figure.legend(
                handles, labels, loc="outside upper left", ncols=len(labels), frameon=False, columnspacing=1.2
            )
        svg = io.BytesIO()
        figure.savefig(svg, format="svg", dpi=160, metadata={"Date": None, "Creator": None})
        return svg.getvalue()


def shortened(name: str) -> str:
    name = "".join(each if each.isprintable() else " " for each in name)  # XML has no control characters
    return name if len(name) <= 28 else f"{name[:13]}…{name[-14:]}"
