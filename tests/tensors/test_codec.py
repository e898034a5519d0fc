import math
from fractions import Fraction

import msgspec
import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.formats.layout import Layout, TensorSpec
from skerry.tensors.codec import Codec
from skerry.tensors.planes import MalformedPiece

MLP = Layout(
    (
        TensorSpec("first", (256, 96), "float32"),
        TensorSpec("bias", (256,), "float32"),
        TensorSpec("second", (512, 256), "float32"),
    )
)
MIXED = Layout(
    (
        TensorSpec("frozen", (200, 100), "float32", trainable=False),
        TensorSpec("weight", (40, 30), "float32", aliases=("tied",)),
        TensorSpec("half", (50,), "float16"),
        TensorSpec("brain", (7, 9), "bfloat16"),
        TensorSpec("double", (11,), "float64"),
        TensorSpec("scalar", (), "float32"),
        TensorSpec("empty", (0, 4), "float32"),
        TensorSpec("variance", (16,), "float32", trainable=False),
        TensorSpec("count", (), "int64", trainable=False),
        TensorSpec("mask", (3,), "bool", trainable=False),
    )
)
seeded = settings(derandomize=True, deadline=None, max_examples=60, database=None)


def random_state(layout, seed):
    random = np.random.default_rng(seed)
    return {t.name: np.asarray(random.normal(size=t.shape)).astype(t.dtype) for t in layout.tensors}


def trained(layout, initial, seed, spread=0.1):
    random = np.random.default_rng([1, seed])
    return {
        t.name: np.asarray(initial[t.name] + spread * random.normal(size=t.shape)).astype(t.dtype)
        if t.trainable
        else initial[t.name]
        for t in layout.tensors
    }


def encode_all(codec, states, initial, weights, seed=0):
    typical = sum(weights) / len(weights)
    return [codec.encode(states[site], initial, w, typical, 1000 * seed + site) for site, w in enumerate(weights)]


def add(codec, contributions, weights, cells):
    def cell_sum(piece, cell):
        return codec.add_parts(piece, [contributions[site][piece] for site in cell], [weights[site] for site in cell])

    return [codec.add_sums(p, [cell_sum(p, cell) for cell in cells], sum(weights)) for p in range(codec.pieces)]


def merge(codec, states, initial, weights, cells=None, seed=0):
    totals = add(codec, encode_all(codec, states, initial, weights, seed), weights, cells or [range(len(states))])
    return codec.assemble(totals, sum(weights), initial)


def grid_values(piece, count):
    """The last segment of a piece, read value by value as docs/formats.md describes it."""
    level, width, body = msgspec.msgpack.decode(piece)[-1]
    planes = body if len(body) == width * count else zstandard.decompress(body)
    values = []
    for i in range(count):
        z = int.from_bytes(planes[i::count], "little")
        values.append((-(z + 1) // 2 if z % 2 else z // 2) * Fraction(2) ** ((level + i % 16) // 16))
    return values


@seeded
@given(st.lists(st.integers(1, 10**9), min_size=1, max_size=6), st.integers(1, 40), st.integers(0, 99))
def test_lossless_equals_a_plain_loop(weights, pieces, seed):
    initial = random_state(MIXED, seed)
    states = [trained(MIXED, initial, seed + site) for site in range(len(weights))]
    cells = [range(0, len(weights), 2), [], range(1, len(weights), 2)]
    final = merge(Codec(MIXED, None, pieces), states, initial, weights, cells)
    for tensor in MIXED.tensors:
        expected = initial[tensor.name]
        if tensor.trainable:
            sums = [sum(states[s][tensor.name].astype(float) * weights[s] for s in cell) for cell in cells]
            expected = np.asarray(sum(sums) / sum(weights)).astype(tensor.dtype)
        assert (final[tensor.name].dtype, final[tensor.name].shape) == (expected.dtype, tensor.shape)
        assert final[tensor.name].tobytes() == expected.tobytes()


@seeded
@given(
    st.lists(st.tuples(st.integers(1, 10**9), st.integers(-12, 6)), min_size=1, max_size=6),
    st.floats(1, 24),
    st.integers(1, 9),
    st.integers(1, 200),
)
def test_rounded_sums_are_exact_whatever_the_weights_and_scales(sites, bits, pieces, size):
    layout = Layout((TensorSpec("w", (size,), "float64"),))
    codec, initial = Codec(layout, bits, pieces), {"w": np.zeros(size)}
    weights = [weight for weight, _ in sites]
    contributions = [
        codec.encode(trained(layout, initial, site, 10.0**scale), initial, weight, weight, site)
        for site, (weight, scale) in enumerate(sites)
    ]
    assert all(sum(map(len, contribution)) <= codec.sizes.contribution_bytes for contribution in contributions)
    totals = add(codec, contributions, weights, [range(0, len(sites), 2), [], range(1, len(sites), 2)])
    final = codec.assemble(totals, sum(weights), initial)["w"]
    count = math.ceil(size / pieces)
    for piece, total in enumerate(totals):
        exact = [sum(column) for column in zip(*(grid_values(c[piece], count) for c in contributions), strict=True)]
        assert grid_values(total, count) == exact
        for i, value in enumerate(exact):
            if (place := i * pieces + (piece + i * (i + 1) // 2) % pieces) < size:
                assert final[place] == float(value) / sum(weights)


@pytest.mark.parametrize("bits", [2, 3.3, 4, 7.5, 8.1, 10.6, 16, 24])
def test_a_contribution_fills_its_planned_size_with_even_pieces(bits):
    codec, initial = Codec(MLP, bits, 64), random_state(MLP, 0)
    state = trained(MLP, initial, 1)
    state["second"][:, ::8] = initial["second"][:, ::8]  # dead columns, in step with the number of pieces
    sizes = [len(piece) for piece in codec.encode(state, initial, 700, 700, 5)]
    assert 0.97 * codec.sizes.contribution_bytes <= sum(sizes) <= codec.sizes.contribution_bytes
    assert max(sizes) <= 1.15 * np.mean(sizes)


def test_each_bit_halves_the_error_and_small_tensors_get_more():
    initial = random_state(MLP, 0)
    state = trained(MLP, initial, 1)

    def error(bits, name):
        return np.std(merge(Codec(MLP, bits, 16), [state], initial, [3])[name] - state[name])

    assert error(4, "second") < 0.1 / 2**2.5  # an ideal coder reaches the bits less 0.75
    assert error(12, "second") < 0.1 / 2**10.5
    assert error(4, "bias") < error(4, "second") / 8


def test_rounding_errors_average_out_over_sites():
    initial = random_state(MLP, 0)
    state, codec = trained(MLP, initial, 1), Codec(MLP, 3, 4)
    one, many = (np.std(merge(codec, [state] * n, initial, [5] * n)["second"] - state["second"]) for n in (1, 36))
    assert many == pytest.approx(one / 6, rel=0.1)


def test_the_same_seed_gives_the_same_bytes():
    initial = random_state(MLP, 0)
    state = trained(MLP, initial, 1)
    first, again, other = (Codec(MLP, 5, 8).encode(state, initial, 9, 9, seed) for seed in (1, 1, 2))
    assert first == again != other


def test_a_tiny_site_does_not_make_the_sum_larger():
    codec, initial = Codec(MLP, 6, 8), random_state(MLP, 0)
    states = [trained(MLP, initial, site) for site in range(4)]

    def total_bytes(weights):
        return sum(map(len, add(codec, encode_all(codec, states, initial, weights), weights, [range(4)])))

    assert total_bytes([10**6, 10**6, 10**6, 1]) < 1.1 * total_bytes([10**6] * 4)


@pytest.mark.parametrize("bits", [None, 2, 9])
@pytest.mark.parametrize("pieces", [1, 7, 3000])
def test_buffers_follow_their_rules(bits, pieces):
    initial = random_state(MIXED, 0) | {
        "variance": np.ones(16, np.float32),
        "count": np.array(2**62 + 1),
        "mask": np.array([False, False, True]),
    }
    initial["frozen"][0, :3] = -0.0, -np.inf, np.nan
    states = [trained(MIXED, initial, site) for site in range(2)]
    variance = np.logspace(-12, 6, 16, dtype=np.float32)
    states[0] |= {"variance": variance, "count": np.array(2**62 + 4097), "mask": np.array([True, False, True])}
    states[1] |= {"variance": variance, "mask": np.array([False, True, False])}
    final = merge(Codec(MIXED, bits, pieces), states, initial, [1, 3])
    assert final["frozen"].tobytes() == initial["frozen"].tobytes()
    np.testing.assert_allclose(final["variance"], variance, rtol=1e-3)
    assert final["count"] == 2**62 + 1025
    assert final["mask"].tolist() == [False, True, False]
    assert {name: (a.shape, a.dtype) for name, a in final.items()} == {
        n: (a.shape, a.dtype) for n, a in initial.items()
    }


@pytest.mark.parametrize("bits", [None, 8])
def test_frozen_tensors_cost_nearly_nothing(bits):
    layout = Layout(
        (TensorSpec("backbone", (10**6,), "float32", trainable=False), TensorSpec("head", (999,), "float32"))
    )
    codec, initial = Codec(layout, bits, 8), random_state(layout, 0)
    state = trained(layout, initial, 1)
    assert sum(map(len, codec.encode(state, initial, 1, 1, 0))) <= codec.sizes.contribution_bytes < 5000
    assert np.std(merge(codec, [state], initial, [1])["head"] - state["head"]) < 0.005


@pytest.mark.parametrize("dtype", ["float32", "int32"])
def test_a_large_buffer_that_changes_costs_the_weights_no_precision(dtype):
    layout = Layout((TensorSpec("queue", (50_000,), dtype, trainable=False), TensorSpec("w", (50_000,), "float32")))
    codec, initial = Codec(layout, 4, 8), random_state(layout, 0)
    still = trained(layout, initial, 1)
    changed = still | {"queue": (100 * random_state(layout, 2)["w"]).astype(dtype)}
    planned, final = (merge(codec, [state], initial, [1]) for state in (still, changed))
    assert np.std(final["w"] - still["w"]) < 1.3 * np.std(planned["w"] - still["w"])
    np.testing.assert_allclose(final["queue"], changed["queue"], atol=0.1)


def test_an_untrained_site_leaves_the_model_as_it_was():
    initial = random_state(MIXED, 0)
    final = merge(Codec(MIXED, 4, 5), [initial], initial, [10])
    assert all(final[name].tobytes() == initial[name].tobytes() for name in initial)


def test_rounding_cannot_overflow_float16():
    layout = Layout((TensorSpec("w", (500,), "float16"),))
    state = {"w": np.random.default_rng(0).choice([-65504, 65504, 1000, -7], 500).astype(np.float16)}
    assert np.isfinite(merge(Codec(layout, 3, 1), [state], {"w": np.zeros(500, np.float16)}, [3])["w"]).all()


@pytest.mark.parametrize("bits", [None, 8])
@pytest.mark.parametrize("name", ["weight", "variance"])
@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_weights_are_never_encoded(bits, name, value):
    initial = random_state(MIXED, 0)
    state = initial | {name: np.full_like(initial[name], value)}
    with pytest.raises(ValueError, match="finite"):
        Codec(MIXED, bits, 3).encode(state, initial, 1, 1, 0)


@pytest.mark.parametrize("bits", [None, 6])
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_damaged_pieces_raise_only_malformed_piece(bits):
    codec, initial = Codec(MIXED, bits, 1), random_state(MIXED, 0)
    part = codec.encode(trained(MIXED, initial, 1), initial, 5, 5, 0)[0]
    cell_sum = codec.add_parts(0, [part], [5])
    readers = [
        (part, lambda piece: codec.add_parts(0, [part, piece], [5, 5])),
        (cell_sum, lambda piece: codec.add_sums(0, [cell_sum, piece], 10)),
        (codec.add_sums(0, [cell_sum], 5), lambda piece: codec.assemble([piece], 5, initial)),
    ]
    random, refused = np.random.default_rng(0), 0
    for sound, read in readers:
        for _ in range(300):
            damaged = bytearray(sound[: random.choice([len(sound), len(sound), random.integers(1, len(sound))])])
            damaged[int(len(damaged) * random.random() ** 4)] = random.integers(256)
            try:
                read(bytes(damaged))
            except MalformedPiece:
                refused += 1
    assert refused > 300


@pytest.mark.parametrize(
    "segments",
    [
        [],
        [[0, 1, b"short"]],
        [[0, 0, b"x"]],
        [[10**6, 1, b""]],
        [[0, -1, b""]],
        [[0, 1, zstandard.compress(bytes(10**7))]],
    ],
)
def test_a_piece_of_the_wrong_form_is_refused(segments):
    with pytest.raises(MalformedPiece):
        Codec(MLP, 8, 4).add_parts(0, [msgspec.msgpack.encode(segments)], [1])
