"""Codes so far out that scales with room for them would leave a feature's real readings too close to tell apart.

Only a first layer can show that, since the user's code may mask a code on the way there.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from skerry.tasks.scaling.scaler import Scaler
from skerry.tasks.scaling.screen import Columns, Flags, Screen, features_axis


class FarCode(NamedTuple):
    place: int  # of a batch's tensor
    columns: Flags  # of that tensor, which have the code
    usual: Flags  # the columns of features that have it in most rows, however many steps a row has
    part: str  # with `column`, what to call the feature by
    column: int


def far_codes(screen: Screen, scalers: Iterable[Scaler]) -> Iterator[FarCode]:
    """Those that pass the screen, and reach a layer unmasked."""
    for scaler in scalers:
        if scaler.real is None or not scaler.real.had_wild.any() or not (inputs := scaler.real.blinded).any():
            continue
        far = {place: each.coded & each.blinded for place, each in screen.columns.items() if each.codes}
        fitting = (place for place in far if len(inputs) in screen.columns[place].shape)
        same = {place: far[place] & _of_each_step(inputs, screen.columns[place]) for place in fitting}
        for place, columns in (same if any(map(np.any, same.values())) else far).items():
            if not columns.any():
                continue
            if columns is same.get(place):
                usual = _of_each_step(scaler.real.mostly_wild, screen.columns[place])
                yield FarCode(place, columns, usual, str(place), int(columns.argmax()))
            elif len((each := screen.columns[place]).shape) <= 1:
                yield FarCode(place, columns, each.mostly_wild, str(place), int(columns.argmax()))
            else:  # nothing shows along which axis its features lie
                yield FarCode(place, columns, each.mostly_wild, scaler.scaling.name, int(inputs.argmax()))


def _of_each_step(features: Flags, columns: Columns) -> Flags:
    axis = features_axis(columns.shape, features.shape) or 0
    return np.resize(features.repeat(columns.shape[axis + 1 :].numel()), columns.size)


def unusual_far_codes(screen: Screen, scalers: Iterable[Scaler]) -> dict[int, Flags]:
    """The columns to pull in, of each tensor. A code that most rows have is the usual value, and a cap is real."""
    found = far_codes(screen, scalers)
    return {far.place: far.columns & ~far.usual & ~screen.columns[far.place].are_graded for far in found}


def pull_in(screen: Screen, scalers: Iterable[Scaler], coded: dict[int, Flags]) -> bool:
    """Returns whether there are any such columns. If so, the scalers must measure anew, without their codes."""
    if not any(each.any() for each in coded.values()):
        return False
    for place, columns in coded.items():
        screen.columns[place].doubt_codes(columns)
    for scaler in scalers:
        scaler.forget()
    return True
