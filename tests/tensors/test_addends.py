import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.tensors.addends import HEADER_BYTES, Addend, add, decode, encode

EXACT = np.array([1.5, -2.0], np.float32)


def noise(count, seed=0, scale=1.0):
    return (scale * np.random.default_rng(seed).normal(size=count)).astype(np.float32)


def error(payload, values):
    return np.linalg.norm(decode(payload).rounded - values) / np.linalg.norm(values)


@pytest.mark.parametrize("bits", [1, 2, 3, 5, 9])
@pytest.mark.parametrize("scale", [1e-20, 1, 1e20])
def test_an_addend_fills_its_room_with_near_the_least_error_for_its_bits(bits, scale):
    room_bytes = 4000 * bits // 8 + HEADER_BYTES + EXACT.nbytes
    payload = encode(Addend(3, EXACT, noise(4000, scale=scale)), room_bytes)
    assert 0.85 * room_bytes < len(payload) <= room_bytes
    assert np.linalg.norm(decode(payload).rounded / scale - noise(4000)) / 4000**0.5 < 1.5 * 2.0**-bits


def test_a_sum_holds_its_addends_weights_and_values():
    values = [noise(3000, seed) for seed in range(6)]
    total = add([encode(Addend(10, EXACT, each), 3000) for each in values] + [b""], 3000)
    assert (decode(total).weight, decode(total).exact.tolist()) == (60, [9, -12])
    assert error(total, sum(values)) < 0.01


def test_the_sum_of_nothing_is_empty():
    assert decode(add([], 100)) is None


def test_one_addend_cannot_swamp_a_sum_but_a_large_site_counts_in_full():
    others = [encode(Addend(1, EXACT, noise(2000, seed)), 2000) for seed in range(3)]
    loud = noise(2000, 9, 1000)
    assert np.abs(decode(add([*others, encode(Addend(1, EXACT, loud), 2000)], 2000)).rounded).mean() < 30
    assert error(add([*others, encode(Addend(1000, EXACT, loud), 2000)], 2000), loud) < 0.02


def test_addends_of_different_slices_are_refused():
    with pytest.raises(ValueError, match="differ in length"):
        add([encode(Addend(1, EXACT, noise(count)), 500) for count in (100, 101)], 500)


def test_an_addend_that_is_not_finite_is_refused():
    with pytest.raises(ValueError, match="finite"):
        encode(Addend(1, EXACT, np.array([1, np.nan], np.float32)), 500)


@settings(deadline=None, max_examples=300)
@given(st.integers(0, 3000), st.integers(0, 4000), st.floats(0, 1), st.floats(0, 6))
def test_any_values_fit_any_room(count, room_bytes, share, tail):
    values = noise(count) * (noise(count, 1) ** 2 < share) * np.exp(tail * noise(count, 2))
    room_bytes += HEADER_BYTES + EXACT.nbytes
    payload = encode(Addend(1, EXACT, values), room_bytes)
    assert len(payload) <= room_bytes
    assert not decode(payload).rounded[values == 0].any()


@settings(deadline=None, max_examples=500)
@given(st.integers(0, 199), st.integers(0, 255), st.integers(1, 200))
def test_damaged_bytes_give_a_finite_sum_or_a_value_error(place, byte, length):
    sound = encode(Addend(1, EXACT, noise(400)), 200)
    damaged = bytearray(sound)
    damaged[place % len(sound)] = byte
    try:
        total = decode(add([sound, bytes(damaged[:length])], 200))
    except ValueError:
        return
    assert np.isfinite(total.rounded).all()


def test_exact_numbers_that_only_some_addends_have_are_added_to_zeros():
    parts = [Addend(1, np.array(exact, np.float32), noise(100)) for exact in ([1], [2, 5], [], [4, 7])]
    assert decode(add([encode(each, 500) for each in parts], 500)).exact.tolist() == [7, 12]
