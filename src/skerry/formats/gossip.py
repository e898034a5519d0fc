"""The part of a plan that says how sites gossip."""

from typing import Literal

from msgspec import Struct


class GossipPlan(Struct, frozen=True):
    method: Literal["sketch", "whole", "none"] = "none"
    rounds: int = 0
