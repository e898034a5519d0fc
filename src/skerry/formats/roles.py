"""What a task may state about some of its weights. See docs/contract.md."""

import math
from dataclasses import dataclass
from typing import Literal, get_args

Role = Literal["matrix", "stack", "table", "values"]


@dataclass(frozen=True, kw_only=True)
class Weights:
    """How skerry's own optimizers treat the parameters that a pattern of the contract's `weights` names.

    Args:
        role: "matrix" is one linear map, with its outputs on the first axis. "stack" is several, with their inputs on
            the last axis. "table" has rows that are looked up. "values" are numbers that each stand by themselves.
        rate: the length of their steps, as a multiple of the usual one.
    """

    role: Role | None = None
    rate: float = 1.0

    def __post_init__(self) -> None:
        if self.role not in (None, *get_args(Role)):
            raise TypeError(f"role must be one of {', '.join(map(repr, get_args(Role)))}, and not {self.role!r}")
        if not (isinstance(self.rate, int | float) and 0 < self.rate < math.inf):
            raise TypeError("rate must be a number above 0, such as 0.3. To hold weights still, freeze them")
