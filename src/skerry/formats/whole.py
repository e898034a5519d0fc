"""The settings of whole passes. journal/whole-passes.md says what each gains by itself."""

from typing import Annotated

from msgspec import UNSET, Meta, Struct, UnsetType

Positive = Annotated[float, Meta(gt=0)]
Share = Annotated[float, Meta(ge=0, le=1)]
Memory = Annotated[float, Meta(ge=0, lt=1)]
Bits = Annotated[float, Meta(ge=1, le=12)]
Grid = Annotated[float, Meta(ge=0.01, le=8)]  # a spacing, against the spread of what is rounded


class CodingSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """How coarsely things are sent. Every message says how it was rounded, so a reader needs none of these."""

    up_bits: Positive = 0.75  # for each weight of a matrix's gradient, which sets how many directions are sent
    factor_bits: Bits = 2.8  # for a value of the mean direction
    slope: Share = 0.8  # a direction's precision goes by this power of its strength
    kept: Share = 0.85  # of what those leave out, for the member's next pass
    row_grid: Grid = 1.0  # of an embedding's gradient
    down_grid: Grid = 1.7  # of the change to a view. This costs about 1.1 bits a weight
    dead_zone: Annotated[float, Meta(ge=0, lt=0.5)] = 0.2  # in spacings: a change is rounded this much towards 0
    shaping: Annotated[float, Meta(ge=0)] = 0.25  # rounding spares directions this steep, against the mean; 0 is off
    state_grid: Grid = 1.0  # of the weights in a state, against the last step
    momentum_bits: Bits = 5.0


class StepSettings(Struct, frozen=True, forbid_unknown_fields=True):
    bound: Annotated[float, Meta(ge=1)] = 8.0  # a member's gradient counts for at most this many of the median's length
    rate: Positive = 0.06  # the spread of a matrix's step, against that of its weights in the average
    end_share: Positive = 0.25  # of that rate, for a small first or last layer
    most_aspect: Annotated[float, Meta(ge=1)] = 1.5  # others go by their inputs over their outputs, within this factor
    table_rate: Positive = 0.15  # the same for a row of an embedding
    vector_rate: Positive = 0.01
    statistics_rate: Share = 0.3  # how far BatchNorm's statistics move towards those of a pass
    momentum: Memory = 0.92
    fresh: Share = 0.1  # of the newest total in a step, beside the momentum
    memory: Memory = 0.95  # of squares, from one step to the next
    damping: Share | UnsetType = UNSET  # the power by which a matrix's steep directions are weakened. See `steep`


class PaceSettings(Struct, frozen=True, forbid_unknown_fields=True):
    warm_up: Annotated[float, Meta(gt=0, le=0.5)] = 0.03  # the share of the passes over which the rate rises
    tail: Annotated[float, Meta(gt=0, le=1)] = 0.9  # and over which it falls to nothing
    decay: Annotated[float, Meta(ge=0)] = 0.3  # how far matrices fade over all passes, as a logarithm
    decay_slope: Annotated[float, Meta(ge=0)] = 50.0  # and how that grows with the withheld loss over the trained one
    most_decay: Annotated[float, Meta(ge=0)] = 8.0
    balanced_decay: Annotated[float, Meta(ge=0)] = 2.0  # a classifier's least, and all of it if rare classes are drawn
    harm: Positive = 0.5  # an early rise of the loss by this share takes the passes back to the average
    caution: Annotated[float, Meta(gt=0, le=1)] = 0.15  # and they go on at this share of the rates
    has_parent: bool = False
    parents_share: Annotated[float, Meta(gt=0, le=1)] = 1 / 3  # of the rates and the decay with one, and its `caution`
    least_boost: Annotated[float, Meta(ge=1)] | UnsetType = UNSET  # of the matrices' steps, in a regression


class WholeSettings(Struct, frozen=True, forbid_unknown_fields=True):
    most_values: Annotated[int, Meta(ge=4)] | UnsetType = UNSET  # of a block, and of a run of blocks with one owner
    side: Annotated[int, Meta(ge=2)] | UnsetType = UNSET  # plans from before 0.13.0 bound a block's rows and columns
    coding: CodingSettings = CodingSettings()
    step: StepSettings = StepSettings()
    pace: PaceSettings = PaceSettings()

    @property
    def block_values(self) -> int:
        return self.side**2 if self.side else self.most_values or 512**2
