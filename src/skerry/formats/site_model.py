"""What a site has kept in `site.safetensors`, and why."""

from typing import Literal

from msgspec import Struct

from skerry.formats.score import Metric


class SiteModel(Struct, frozen=True, omit_defaults=True):
    """It leaves the site, so it has no scores of fewer than `least_rows`."""

    kept: Literal["tuned", "final"] | None
    reason: str
    has_failed: bool = False  # so the site tries again at its next start
    rows: int = 0  # that judged
    metric: Metric | None = None
    final: float | None = None
    tuned: float | None = None

    @property
    def words(self) -> str:
        return (f"the {self.kept} model" if self.kept else "none") + f", since {self.reason}"

    @property
    def figures(self) -> str:
        if not (metric := self.metric):
            return ""
        tuned, final = metric.format(self.tuned, 2), metric.format(self.final, 2)
        return f"{metric.words} {tuned} tuned and {final} untuned, on {self.rows:,} rows"
