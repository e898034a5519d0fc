"""Keeps a site's own mix of classes out of the model, by adding it to the outputs in the loss (Menon et al. 2021).

That alone would leave a model that thinks all classes equally likely, which is wrong where most rows everywhere are
"healthy". So sites average their mixes by gossip, and take out only how their own differs from the fleet's. A fleet of
few sites has an uneven mix by chance, and as much of the unevenness as chance explains is taken out as well.
Where classes are rare everywhere, more of the fleet's mix is blended into the site's, so that the sites without a rare
class still teach what it is not.

It would also leave nobody to tell apart two classes that never meet at one site. So sites average how often each pair
meets, and a row competes with the strangers of its class even where the site has none of them. It competes with no
others, because classes at different sites can be told apart by whatever marks the site.
"""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from skerry.formats.class_shares import real_imbalance
from skerry.formats.learning import LearningSettings
from skerry.learning import coding

BLEND = 0.005  # of the fleet's mix into the site's
ACQUAINTED = 0.02  # two classes are half strangers if they meet this often, against a fleet without skew
MOST_PAIRED_CLASSES = 64  # among more, all count as strangers
MEETINGS_SHARE = 0.2  # of the statistic's room


class ClassPrior:
    """`means` estimates the fleet's means of: rows of each class, their squares added up, and the square of rows.

    `meetings` does so for each pair of classes, a class with itself included: their rows multiplied, over all rows.
    """

    def __init__(self, label_counts: Tensor, classes: int, sites: int, settings: LearningSettings) -> None:
        self._counts = counts = np.zeros(classes, np.float32)
        counts[: len(label_counts)] = label_counts.cpu().numpy()
        self._sites, self._settings = sites, settings
        self.is_balanced = False  # the model is to expect all classes alike
        self._pairs = np.triu_indices(classes if classes <= MOST_PAIRED_CLASSES else 0)
        self.means, self.meetings = self._part(counts)

    def _part(self, counts: coding.Values) -> tuple[coding.Values, coding.Values]:
        """What a site with these rows puts into gossip."""
        means = np.append(counts, [counts @ counts, counts.sum() ** 2]).astype(np.float32)
        return means, counts[self._pairs[0]] * counts[self._pairs[1]] / max(counts.sum(), 1)

    def state_dict(self) -> dict[str, Any]:
        return {"means": self.means, "meetings": self.meetings, "counts": self._counts}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """Gossip keeps the sum of the sites' estimates. So a site whose rows have changed adds the change."""
        now, before = self._part(self._counts), self._part(np.asarray(state.get("counts", self._counts)))
        self.means = (np.asarray(state["means"]) + (now[0] - before[0])).clip(0)
        self.meetings = (np.asarray(state["meetings"]) + (now[1] - before[1])).clip(0)

    @property
    def fleet_labels(self) -> float:
        return self._mean_rows() * self._sites

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        luck = random.random()
        if luck * self.means.nbytes >= room_bytes:
            return b""
        has_room = luck * self.meetings.nbytes < MEETINGS_SHARE * room_bytes
        return self.means.tobytes() + (self.meetings.tobytes() if has_room else b"")

    def merge(self, encoded: bytes, pull: float) -> None:
        means, meetings = encoded[: self.means.nbytes], encoded[self.means.nbytes :]
        self.means, self.meetings = _average(self.means, means), _average(self.meetings, meetings)

    def shift(self, labels: Tensor) -> Tensor:
        """What to add to the outputs of rows with these labels."""
        classes, places = torch.unique(labels.clamp_min(0), return_inverse=True)
        present = classes.cpu().numpy()
        counts = self.means[:-2].astype(np.float64)
        fleet = (counts + 1 / self._sites) / (counts.sum() + len(counts) / self._sites)
        real = real_imbalance(
            fleet, *(each / self._mean_rows() ** 2 / self._sites for each in self.means[-2:].tolist())
        )
        blend = BLEND + self._settings.imbalance_blend * real**2
        own = self._counts + (blend * self._counts.sum() + 1) * fleet
        strangers = self._settings.strangers_blend * self._counts[present, None] * self._strangeness(present, fleet)
        target = fleet**real / (fleet**real).sum()  # the mix that the model is to expect
        if self.is_balanced:  # a class without rows must not be expected, since nothing would hold it down
            target = np.where(counts > 0, 1 / len(fleet), fleet)
        parts = (own / target, strangers, fleet / target)
        return torch.addcmul(*(torch.from_numpy(part).float().to(labels.device) for part in parts)).log()[places]

    def _strangeness(self, present: NDArray[np.int64], fleet: coding.Values) -> coding.Values:
        """From 0 to 1, for each of the classes `present` against every class."""
        if not self.meetings.size:
            return np.ones(1)
        met = np.empty((len(fleet), len(fleet)))
        met[self._pairs] = met.T[self._pairs] = self.meetings
        often = met[present] / (self._mean_rows() * np.outer(fleet[present], fleet))
        strangeness: coding.Values = 1 / (1 + np.square(often / ACQUAINTED))
        return strangeness

    def _mean_rows(self) -> float:
        return max(float(self.means[:-2].sum()), 1)


def _average(ours: coding.Values, encoded: bytes) -> coding.Values:
    return (ours + np.abs(coding.floats(encoded, len(ours), most=1e37))) / 2 if encoded else ours
