"""The part of a plan that says how sites gossip."""

from typing import Literal

from msgspec import UNSET, Struct, UnsetType

Method = Literal["sketch", "whole", "none"]  # "whole" is taken for "sketch", which beat it: journal/sketch.md


class GossipPlan(Struct, frozen=True):
    method: Method = "none"
    rounds: int = 0
    round_bytes: int = 0  # the payload that a site sends in one round, on average
    turn_bytes: int = 0  # no single turn is larger
    core_values: int | UnsetType = UNSET  # the most weights that wide layers train together; all, if 0 or absent
    least_width: int | UnsetType = UNSET  # the units that a layer keeps in that core, if fewer than usual
