import numpy as np
import pytest

from skerry.learning import coding
from skerry.learning.coding import BadTurn, Measurement, typical


def test_rounding_costs_the_bits_that_the_allotment_counts_on():
    values = np.random.default_rng(0).normal(size=(8, 1000)).astype(np.float32)
    packed = coding.pack([values])
    assert 8 * len(packed) / values.size == pytest.approx(coding.ROUNDED_BITS, abs=0.15)
    assert typical(coding.unpack(packed, [values.shape])[0] - values) < 0.25


@pytest.mark.parametrize("shape", ["spread", "one spike"])
@pytest.mark.parametrize("size", [5000, coding.LONGEST + 1])
def test_a_small_difference_between_large_values_is_recovered(shape, size):
    random = np.random.default_rng(0)
    ours, difference = 1000 * random.normal(size=size), random.normal(size=size)
    if shape == "one spike":
        difference[1:] = 0
    gaps = np.array([typical(difference)])
    folded = Measurement([ours - difference], gaps, 0).fold()
    (found,), within_reach = Measurement([ours], gaps, 0).minus(folded)
    assert within_reach
    assert typical(found - difference) < 0.25 * typical(difference)
    assert 8 * len(folded) / len(ours) == pytest.approx(coding.FOLDED_BITS, abs=0.15)


def test_a_difference_out_of_reach_is_noticed_and_stays_bounded():
    ours, gaps = np.random.default_rng(0).normal(size=5000), np.array([0.01])
    (found,), within_reach = Measurement([ours], gaps, 0).minus(Measurement([0 * ours], gaps, 0).fold())
    assert not within_reach
    assert typical(found) < coding.REACH * gaps[0]


def test_values_that_are_too_many_or_not_finite_are_refused():
    packed = coding.pack([np.ones(100_000, np.float32)])
    with pytest.raises(BadTurn):
        coding.unpack(packed, [(10,)])
    with pytest.raises(BadTurn):
        coding.unpack(np.float32("nan").tobytes() + packed[4:], [(100_000,)])
