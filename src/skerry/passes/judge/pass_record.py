"""How many of its passes a site was left out of. That names it, and decides whether its rows judge the seal."""

from msgspec import Struct

from skerry.formats.withheld import Withheld
from skerry.merge.align.contradiction import Finding

PASSES_TO_NAME = 3


class PassRecord(Struct):
    passes: int = 0
    left_out: int = 0
    numbers: int = 0  # the sum of those passes' numbers
    finding: Finding | None = None  # the last

    def add(self, finding: Finding | None) -> None:
        self.passes += 1
        if finding:
            self.left_out, self.numbers, self.finding = self.left_out + 1, self.numbers + self.passes, finding

    @property
    def may_judge(self) -> bool:
        """Not if it was left out of most passes. Each counts as its number, since a later model knows more."""
        return self.left_out < PASSES_TO_NAME or 4 * self.numbers <= self.passes * (self.passes + 1)

    @property
    def is_barred(self) -> bool | None:
        """None if it was hardly left out, which it may only have forgotten."""
        return None if self.left_out < PASSES_TO_NAME else not self.may_judge

    @property
    def suspicion(self) -> str | None:
        if self.left_out < PASSES_TO_NAME or not self.finding:
            return None
        seal = "" if self.may_judge else ", and of the fleet's scores"
        return f"it was left out of {self.left_out:,} of its {self.passes:,} passes{seal}: {self.finding.evidence}"

    def counted(self, sums: Withheld) -> Withheld:
        """What the site gives the seal of its sums. If it may not judge, that is only its own line of the scorecard."""
        return sums if self.may_judge else sums.only_lines()
