"""Shortens a step that is far longer than the fleet's typical one."""

from skerry.learning.transforms.step import Step


class Clip:
    def __init__(self, longest: float) -> None:
        self._longest = longest

    def apply(self, step: Step) -> None:
        for update in step.updates:
            update.size *= self._longest / max(step.length, self._longest)
