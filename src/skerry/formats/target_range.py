"""`target_range` of the fleet file: which targets are real."""

from typing import Literal

Limits = tuple[tuple[float, float], ...]  # the lowest and the highest: one pair for all targets, or one for each
TargetRange = Limits | Literal["any"] | None  # None: nothing was said, so far targets are refused

LINE_TO_ADD = (
    "Add target_range = [low, high] under [training] in the fleet file, to leave out the rows whose target is outside "
    'it. If such targets are real, or your own loop masks them, add target_range = "any"'
)


def parse_target_range(given: object) -> TargetRange:
    """Raises `ValueError`, with the forms that are allowed."""
    if isinstance(given, str) and given.strip().lower() == "any":
        return "any"
    limits = []
    for pair in given if isinstance(given, list) and given and isinstance(given[0], list) else [given]:
        match pair:
            case [int() | float() as low, int() | float() as high] if low <= high and bool not in map(type, pair):
                limits.append((float(low), float(high)))
            case _:
                raise ValueError('write [low, high], a list of those with one for each target, or "any"')
    return tuple(limits)
