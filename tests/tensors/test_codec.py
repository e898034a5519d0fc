import msgspec
import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from audit.checks.grid import add_grids, read_grid
from skerry.formats.layout import Layout, TensorSpec
from skerry.tensors import rice
from skerry.tensors.codec import Codec
from skerry.tensors.planes import MalformedPiece
from skerry.tensors.sizes import Sizes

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


def grid_values(pieces, sizes):
    """Multiples and fades, read bit by bit as docs/formats.md describes them, in units of 2 ** -256."""
    return read_grid([msgspec.msgpack.decode(piece)[-1] for piece in pieces], sizes)[:2]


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
@pytest.mark.parametrize("version", [2, 3])
def test_sums_follow_their_formats_rule_to_the_bit_whatever_the_weights_and_scales(version, sites, bits, pieces, size):
    layout = Layout((TensorSpec("w", (size,), "float64"),))
    codec, initial = Codec(layout, bits, pieces, version=version), {"w": np.zeros(size)}
    weights = [weight for weight, _ in sites]
    contributions = [
        codec.encode(trained(layout, initial, site, 10.0**scale), initial, weight, weight, site)
        for site, (weight, scale) in enumerate(sites)
    ]
    assert all(sum(map(len, contribution)) <= codec.sizes.contribution_bytes for contribution in contributions)
    totals = add(codec, contributions, weights, [range(0, len(sites), 2), [], range(1, len(sites), 2)])
    final = codec.assemble(totals, sum(weights), initial)["w"]
    terms = [read_grid([msgspec.msgpack.decode(piece)[-1] for piece in each], [size]) for each in contributions]
    exact = sum(terms)[:2]
    if version == 3:
        rounded = add_grids([add_grids(terms[cell::2], [size], pieces) for cell in (0, 1)], [size], pieces)[:2]
        assert (abs(rounded - exact) <= 1.5 * np.max(terms, axis=0)[2]).all()
        exact = rounded
    assert grid_values(totals, [size]).tolist() == exact.tolist()
    assert final.tolist() == [float(value) / 2**256 / sum(weights) for value in exact[0]]


@seeded
@given(st.lists(st.integers(-3, 3) | st.integers(-(2**80), 2**80), max_size=90), st.integers(0, 100))
def test_any_integers_survive_their_code(numbers, zeros):
    values = np.array([*numbers, *[0] * zeros, *numbers], object)
    assert rice.decode(rice.encode(values), len(values))[0].tolist() == values.tolist()


@pytest.mark.parametrize("spread", [0.05, 0.15, 0.3, 0.6, 1, 3, 100])
def test_a_small_piece_is_coded_near_its_entropy(spread):
    random = np.random.default_rng(0)
    pieces = np.floor(spread * random.laplace(size=(50, 1700)) + random.random((50, 1700))).astype(np.int64)
    shares = np.unique(pieces, return_counts=True)[1] / pieces.size
    assert 8 * sum(len(rice.encode(piece)) for piece in pieces) / pieces.size < -1.06 * shares @ np.log2(shares)


@pytest.mark.parametrize("bits", [0.5, 1, 2, 3.3, 4, 7.5, 8.1, 10.6, 16, 24])
def test_a_contribution_fills_its_planned_size_with_even_slices(bits):
    codec, initial = Codec(MLP, bits, 64), random_state(MLP, 0)
    state = trained(MLP, initial, 1)
    state["second"][:, ::8] = initial["second"][:, ::8]  # dead columns, in step with the number of pieces
    sizes = [len(piece) for piece in codec.encode(state, initial, 700, 700, 5)]
    assert (0.97 if bits >= 1 else 0.95) <= sum(sizes) / codec.sizes.contribution_bytes <= 1
    assert max(sizes) <= (1.16 if bits > 2 else 1.6) * np.mean(sizes)
    seats = 32 if bits >= 2 else 8
    slices = [sum(sizes[seat::seats]) for seat in range(seats)]
    assert max(slices) <= 1.15 * np.mean(slices)


def test_each_bit_halves_the_error_and_small_tensors_get_more():
    initial = random_state(MLP, 0)
    state = trained(MLP, initial, 1)

    def error(bits, name):
        return np.std(merge(Codec(MLP, bits, 16), [state], initial, [3])[name] - state[name])

    assert error(4, "second") < 0.1 / 2**2.5  # an ideal coder reaches the bits less 0.75
    assert error(12, "second") < 0.1 / 2**10.5
    assert error(4, "bias") < error(4, "second") / 8


@pytest.mark.parametrize(("apart", "most"), [(0, 0.07), (0.1, 0.18)])
def test_rounding_errors_average_out_over_sites_and_cancel_among_similar_ones(apart, most):
    initial = random_state(MLP, 0)
    shared, codec = trained(MLP, initial, 99, 0.1 - apart), Codec(MLP, 3, 4)
    states = [trained(MLP, shared, site, apart) for site in range(36)]

    def error(states):
        exact = np.mean([state["second"] for state in states], axis=0)
        return np.std(merge(codec, states, initial, [5] * len(states))["second"] - exact)

    assert error(states) < most * error(states[:1])  # independent errors would give a sixth


def test_each_sites_own_rounding_is_unbiased():
    layout = Layout((TensorSpec("w", (200_000,), "float32"),))
    initial, state = {"w": np.zeros(200_000, np.float32)}, {"w": np.full(200_000, 0.3, np.float32)}
    for seed in range(3):
        assert merge(Codec(layout, 0.7, 8), [state], initial, [7], seed=seed)["w"].mean() == pytest.approx(0.3, 0.03)


@pytest.mark.parametrize("fade", [1.0, 0.37, 0.0])
def test_weights_outside_the_core_cost_nearly_nothing_in_the_plan_and_in_fact(fade):
    whole = Layout((TensorSpec("w", (1024, 1024), "float32", core=(256, 256)),))
    core = Layout((TensorSpec("w", (256, 256), "float32"),))
    initial = random_state(whole, 0)
    state, corner = {"w": np.float32(fade) * initial["w"]}, np.s_[:256, :256]
    state["w"][corner] = trained(core, {"w": state["w"][corner]}, 1)["w"]
    assert Sizes(whole, 3, 16).contribution_bytes == Sizes(core, 3, 16).contribution_bytes
    error = merge(Codec(whole, 3, 16), [state], initial, [9])["w"] - state["w"]
    assert np.sqrt(np.square(error).sum()) / 256 < 0.1 / 2**1.7  # an ideal coder reaches the bits less 0.75
    if fade == 1:
        assert not error[256:].any()


def test_tensors_of_very_different_scales_are_each_rounded_finely():
    scales = {"tiny": 1e-6, "unit": 1.0, "huge": 1e5}
    layout = Layout(tuple(TensorSpec(name, (100, 100), "float32") for name in scales))
    initial, state = ({n: v * np.float32(scales[n]) for n, v in random_state(layout, s).items()} for s in (0, 1))
    final = merge(Codec(layout, 6, 8), [state], initial, [40])
    assert all(np.std(final[name] - state[name]) < 0.05 * scale for name, scale in scales.items())


def test_version_1_still_averages():
    initial = random_state(MLP, 0)
    states = [trained(MLP, initial, site) for site in range(2)]
    final = merge(Codec(MLP, 12, 8, version=1), states, initial, [3, 3])
    np.testing.assert_allclose(final["second"], (states[0]["second"] + states[1]["second"]) / 2, atol=3e-4)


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
    error = (final["queue"] - changed["queue"]) / np.std(changed["queue"])
    assert np.std(error) < 0.015
    np.testing.assert_allclose(final["queue"], changed["queue"], rtol=0, atol=0.1 if dtype == "float32" else 0)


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
