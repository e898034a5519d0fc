"""Whether a site holds the fleet's model, and how one that does not takes it instead of meeting its peers halfway.

A model's *age* is the share of the training time that has gone into it, here or at a peer that it was mixed with. A
site's *standing* is settled when it starts without a checkpoint, and is then stored in every one:

holds    It began on time, or has fetched the model. It trains and contributes, even while it fetches a newer one.
lacks    It began late. It does neither.
founds   It began late, and so did a quorum around it. It does both, unless it soon hears of an older model after all.

The model comes in parts, each from any peer, so that no one budget pays for it all. They are put in place together.
"""

from collections import Counter
from collections.abc import Callable, Collection
from typing import Any, Literal

from skerry.learning.gossip.model_parts import ModelParts, Part
from skerry.planning.gossip import CATCH_UP_PARTS

LAG_ROUNDS = 12  # a model that is no more behind than this can be averaged
USUAL_LAG, MOST_LAG = 1 / 16, 1 / 4  # of the training time, where rounds are many or few
LONGEST_STEP = 1 / 16  # likewise; a longer one was a pause
ALONE_WORTH = 0.5  # of the time that a site trains without meeting anybody, until its model is clearly better than none
ANSWERS = 3  # a site asks its neighbours in passes, so between the first and the last of these it has asked them all
LEAST_MADE_UP = 0.25  # of the training so far, by a late site that is to contribute a model of its own

Standing = Literal["holds", "lacks", "founds"]
IsQuorum = Callable[[Collection[int]], bool]  # whether these peers and the site speak for the fleet


class CatchUp:
    def __init__(self, parts: ModelParts, rounds: int, is_quorum: IsQuorum) -> None:
        self._parts, self._rounds, self._is_quorum = parts, rounds, is_quorum
        self.age = 0.0
        self._standing: Standing | None = None
        self._oldest = 0.0  # the age of a model that it has heard of
        self._progress = 0.0
        self._fetched: dict[int, tuple[float, Part]] = {}  # each with its giver's age
        self._denials = Counter[int]()  # by peer, since one last had an older model

    @property
    def lacks(self) -> bool:
        return self._standing == "lacks"

    @property
    def wanted(self) -> int | None:
        """The next part to fetch, if the site is behind."""
        if not (self.lacks or self.lags(self.age, self._oldest)):
            return None
        return min(set(range(CATCH_UP_PARTS)) - self._fetched.keys())

    def may_contribute(self, clock_progress: float) -> bool:
        if self._standing == "founds" and not self._rounds:
            return self.age >= LEAST_MADE_UP * clock_progress
        return not self.lacks

    def lags(self, age: float, other_age: float) -> bool:
        """Whether the first model is too young to be averaged with the second."""
        return other_age - age > min(MOST_LAG, max(LAG_ROUNDS / (self._rounds or 1), min(USUAL_LAG, other_age / 2)))

    def resume(self, progress: float, clock_progress: float) -> None:
        self._progress = progress
        if self._standing is None:
            self._standing = "holds" if not self.lags(0, clock_progress) else "lacks" if self._rounds else "founds"

    def after_step(self, progress: float, *, is_alone: bool) -> None:
        gained, self._progress = max(0.0, progress - self._progress), progress
        worth = 1 if not is_alone else 0 if self.lags(0, self.age / 2) else ALONE_WORTH
        self.age += (min(gained, LONGEST_STEP) if self._rounds else gained) * worth

    def compare(self, other_age: float) -> None:
        if self.lags(self.age, other_age):
            self._oldest = max(self._oldest, other_age)
            self._fetched = {part: each for part, each in self._fetched.items() if self._is_current(each[0])}
            if self._standing != "holds" and self.age < LEAST_MADE_UP * other_age:
                self._standing = "lacks"

    def take(self, part: int, peer: int, age: float, given: bytes, longest: float) -> bool:
        """A peer's answer, once its age has been compared. Returns whether the site's model has been replaced."""
        if not (self.lags(self.age, age) and self._is_current(age)):
            self._deny(peer)
            return False
        self._denials.clear()
        if given:
            self._fetched[part] = age, self._parts.read(part, given, longest)
        if len(self._fetched) < CATCH_UP_PARTS:
            return False
        for number, (_, values) in self._fetched.items():
            self._parts.put(number, values)
        self.age, self._standing, self._fetched = self._oldest, "holds", {}
        return True

    def state_dict(self) -> dict[str, Any]:
        return {"age": self.age, "standing": self._standing, "oldest": self._oldest}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.age, self._standing, self._oldest = state["age"], state["standing"], state["oldest"]

    def migrated(self, state: dict[str, Any], exchanges: int) -> dict[str, Any]:
        """Formats 1 and 2 counted a model's age in exchanges, and listed the parts that it was missing."""
        age = state.get("age", exchanges) / (self._rounds or 1)
        return {"age": age, "standing": "lacks" if state.get("missing") and not exchanges else "holds", "oldest": 0.0}

    def _is_current(self, age: float) -> bool:
        return not self.lags(age, self._oldest)

    def _deny(self, peer: int) -> None:
        self._denials[peer] += 1
        if self._is_quorum([each for each, count in self._denials.items() if count >= ANSWERS]):
            self._standing = "founds" if self.lacks else self._standing
            self._oldest, self._fetched, self._denials = 0.0, {}, Counter()
