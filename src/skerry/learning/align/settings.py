"""The numbers that aligning runs on. Every run uses these defaults; the simulator varies them."""

from msgspec import Struct


class AlignSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """journal/aligning.md says what each gains by itself."""

    bits: float = 3.0  # for each value of a pass
    fleet_rows: int = 2048  # in a pass, over all sites
    kept: float = 0.99  # of a remainder, from one pass to the next
    rate: float = 0.03  # of a tensor's first steps, against the spread of its weights
    vector_rate: float = 1.0
    rate_gain: float = 0.1  # the share by which a usual slope changes a rate
    overshoot: float = 0.65  # rates rise until the mean slope after a step is this far uphill, in usual slopes
    calm: float = 0.4  # how much less overshoot a fleet seeks that knows its training rows by heart
    most_boost: float = 60.0
    delay: float = 4.0
    late_gain: float = 0.5
    even: float = 10.0
    least_boost: float = 0.2
    damping: float = 0.01  # a direction that holds this share of a matrix's gradients begins to be damped
    memory: float = 0.7  # of the squares that scale a step
    floor: float = 0.01  # of their mean, added to each
    decay: float = 3.0  # the most that matrices fade over all passes, as a logarithm
    tail: float = 0.4  # the last share of the passes, over which the rate falls to nothing
    adapt: float = 0.97  # the share of a pass that goes to tensors by what they gain
