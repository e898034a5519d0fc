import hashlib
import zlib
from contextlib import suppress

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.merge.align.whole import wire
from skerry.merge.align.whole.wire import Damaged


def drawn(count, scale, seed=0):
    return wire.whole_numbers(np.random.default_rng(seed).laplace(scale=scale, size=count))


@settings(deadline=None, max_examples=60)
@given(st.lists(st.tuples(st.sampled_from([0, 1, 7, 300, 4099, 20_001]), st.floats(-2, 8)), max_size=4))
def test_any_arrays_come_back(kinds):
    arrays = [drawn(count, 10**power) for count, power in kinds]
    found = wire.unpack(b"a", wire.pack(b"a", *arrays), len(arrays), 20_001)
    assert [each.tolist() for each in found] == [each.tolist() for each in arrays]


def test_a_few_huge_values_among_zeros_come_back():
    values = np.zeros(50_000, np.int32)
    values[1:4000:2], values[-2:] = 5000, (wire.LARGEST, -wire.LARGEST)
    assert np.array_equal(wire.unpack(b"", wire.pack(b"", values), 1, len(values))[0], values)


@pytest.mark.parametrize("scale", [0.12, 0.3, 1, 5, 40])
def test_a_block_costs_within_two_percent_of_its_entropy(scale):
    values = drawn(65_536, scale)
    counts = np.unique_counts(values).counts
    entropy_bytes = -counts @ np.log2(counts / len(values)) / 8
    assert len(wire.pack(b"", values)) < 1.02 * entropy_bytes + 32


def test_the_code_is_the_same_on_every_processor_and_with_every_version_of_the_library():
    values = np.arange(9000) ** 2 % 1009 - 504
    message = wire.pack(b"", values, np.trunc(values / 400).astype(int), values[:100] // 50)
    assert hashlib.sha256(message).hexdigest()[:16] == "3aaa013cced438e8"


def test_a_changed_bit_a_cut_and_another_label_are_refused():
    message = wire.pack(b"a", drawn(5000, 0.2), drawn(20, 3))
    flipped = [message[:at] + bytes([message[at] ^ 1 << at % 8]) + message[at + 1 :] for at in range(len(message))]
    for damaged in (*flipped, *(message[:end] for end in range(len(message))), message + b"\0"):
        with pytest.raises(Damaged):
            wire.unpack(b"a", damaged, 2, 5000)
    for label, arrays, longest in ((b"b", 2, 5000), (b"a", 1, 5000), (b"a", 2, 4999)):
        with pytest.raises(Damaged):
            wire.unpack(label, message, arrays, longest)


def test_damage_from_before_the_checksum_raises_nothing_else():
    body, random = wire.pack(b"", drawn(5000, 0.3), drawn(20, 2000))[4:], np.random.default_rng(0)
    refused = 0
    for _ in range(1500):
        damaged = bytearray(body)
        damaged[int(random.choice([random.integers(40), -random.integers(60), random.integers(len(body))]))] ^= int(
            random.integers(1, 256)
        )
        refused += 1
        with suppress(Damaged):
            wire.unpack(b"", zlib.crc32(damaged).to_bytes(4, "little") + bytes(damaged), 2, 5000)
            refused -= 1
    assert refused > 500
