"""What this month's rows show of the parent, for each kept class: journal/bug-parents-false-alarms-held.md."""

import torch
from torch import Tensor

from skerry.learning.retention.census import Census

SURE, FAR = 3.0, 8.0  # in log odds. A parent is hardly ever so surely wrong on rows like those that trained it
LEAST_SURE, SURE_SHARE = 2, 0.02  # so many such rows, and that share of its false alarms, show that rows have changed
USUAL_ALARMS = 0.5  # of the share of rows that the class had
LEAST_RECALL, LEAST_ROWS = 0.25, 8  # of the parent, in a class that it has learned; and the rows that can show that
PUSH_STEPS = 50


class Mistakes:
    def __init__(self, census: Census, classes: int, device: torch.device) -> None:
        self._census, self._counts = census, torch.zeros(5, classes, device=device)
        self.push = torch.zeros(classes, device=device)  # of rows far beyond a fault, such as spikes, by their levers

    def see(self, known: Tensor, is_own: Tensor, is_other: Tensor) -> None:
        """`known` has the parent's odds."""
        marks = is_own, is_own & (known > 0), is_other, is_other & (known > 0)
        self._counts += torch.stack([*marks, is_other & (known >= SURE) & (known < FAR)]).sum((1, 2))
        levers = (known - FAR).where(is_other, 0).nan_to_num().relu().mean((0, 1))
        self.push += (levers.clamp(max=PUSH_STEPS) - self.push) / PUSH_STEPS

    @property
    def held_below(self) -> Tensor:
        """The parent's odds up to which another class's row is held to them. Any others are to be learned from.

        Where classes overlap, its false alarms are the price of its recall. New ways of running bring more and surer.
        """
        _, _, others, alarms, sure = self._counts
        taught, has_many = self._record()
        are_many = torch.where(taught > 0, alarms > USUAL_ALARMS * taught * others, has_many)
        return torch.where(are_many & (sure >= LEAST_SURE) & (sure > SURE_SHARE * alarms), -SURE, SURE)

    @property
    def is_unknown(self) -> Tensor:
        """Nothing records that the parent was taught it, and it misses its rows, as a head for other classes does."""
        (own, found, *_), (taught, has_many) = self._counts, self._record()
        is_unknown: Tensor = (taught == 0) & has_many & (own >= LEAST_ROWS) & (found < LEAST_RECALL * own)
        return is_unknown

    def _record(self) -> list[Tensor]:
        return [torch.tensor(each.tolist(), device=self.push.device) for each in self._census.taught_and_present]
