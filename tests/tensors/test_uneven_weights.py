import numpy as np
import pytest

from skerry.tensors.codec import Codec
from tests.tensors.test_codec import MLP, add, random_state, trained

INITIAL = random_state(MLP, 0)
SHARED = trained(MLP, INITIAL, 99)


def merged(weights, typical_weights, cells):
    """The total's size, and its error against all that was learned."""
    codec, states = Codec(MLP, 4.9, 8), [trained(MLP, SHARED, site, 0.02) for site in range(len(weights))]
    sites = enumerate(zip(states, weights, typical_weights, strict=True))
    totals = add(codec, [codec.encode(s, INITIAL, w, typical, seed) for seed, (s, w, typical) in sites], weights, cells)
    exact = np.average([state["second"] for state in states], axis=0, weights=weights)
    error = np.std(codec.assemble(totals, sum(weights), INITIAL)["second"] - exact) / np.std(exact - INITIAL["second"])
    return sum(map(len, totals)), error


@pytest.mark.parametrize("typical_weight", [25_000, 250_000, 10**12])
def test_light_sites_are_precise_without_the_heavy_one_that_they_met(typical_weight):
    planned = merged([500] * 3, [500] * 3, [range(3)])[1]
    assert merged([500] * 3, [typical_weight] * 3, [range(3)])[1] < 2.1 * planned


@pytest.mark.parametrize(
    "weights",
    [
        [16, 400_000, 400_000, 400_000] * 2,
        [16] * 4 + [400_000] * 4,
        [10**9] + [16] * 7,
        [7**site for site in range(8)],
        [1, 2, 2, 2, 4, 4, 4, 2],
    ],
)
def test_the_total_fits_the_plan_and_is_precise_however_weights_differ(weights):
    sizes = Codec(MLP, 4.9, 8).sizes
    total_bytes, error = merged(weights, weights, [range(4), range(4, 8)])
    assert total_bytes <= sizes.total_bytes(8) + sizes.uneven_bytes()
    assert error < 1.1 * merged([1], [1], [[0]])[1]
