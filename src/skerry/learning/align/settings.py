"""The numbers that aligning runs on. Every run uses these defaults; the simulator varies them."""

from msgspec import Struct


class AlignSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """journal/aligning.md says what each gains by itself."""

    bits: float = 3.0  # for each value of a pass
    fleet_rows: int = 8192  # in a pass, over all sites
    blind_epochs: float = 4.0  # how often the passes may go through the rows, where no withheld ones can stop them
    kept: float = 0.98  # of a remainder, from one pass to the next
    adapt: float = 0.93  # the share of a pass that goes to tensors by what they gain
    rate: float = 0.02  # of a tensor's first steps, against the spread of its weights
    rate_gain: float = 0.12  # the share by which a usual slope changes a rate
    overshoot: float = 0.85  # rates settle where this much of the slope after a step, on average, is uphill
    calm: float = 0.25  # how much less overshoot a fleet seeks that knows its training rows by heart
    least_boost: float = 0.08  # of a tensor's first rate
    stir: float = 0.7  # added to that in a fleet that knows its training rows by heart, so that decay can do its work
    most_boost: float = 150.0
    blind_boost: float = 2.0  # the most, where no withheld rows can stop the passes
    damping: float = 0.005  # a direction that holds this share of a matrix's gradients begins to be damped
    memory: float = 0.7  # of the squares that scale a step
    delay: float = 8.0  # passes over which a matrix's steps are averaged, unless its remainder does that already
    decay: float = 6.0  # the most that matrices fade over all passes, as a logarithm
    tail: float = 0.4  # the last share of the passes, over which the rate falls to nothing
