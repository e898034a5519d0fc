import numpy as np
import pytest

from skerry.formats.layout import Layout, TensorSpec
from skerry.tensors import rounding
from skerry.tensors.codec import Codec
from skerry.tensors.fidelity import Unfit
from skerry.tensors.masks import masks_in
from tests.tensors.test_codec import merge, random_state, trained

MASKS = [-30, -1e4, 1e4, -1e9, "min", -np.inf]
FORBIDDEN = np.arange(16 * 64).reshape(16, 64) % 4 > 0


def masked_model(mask, dtype="float32"):
    layout = Layout((TensorSpec("table", (16, 64), dtype), TensorSpec("w", (128, 80), "float32")))
    initial = random_state(layout, 0)
    initial["table"] = np.where(FORBIDDEN, np.finfo(dtype).min if mask == "min" else mask, 0).astype(dtype)
    states = [trained(layout, initial, site, 0.5) for site in range(3)]
    return (
        layout,
        initial,
        [state | {"table": np.where(FORBIDDEN, initial["table"], state["table"])} for state in states],
    )


@pytest.mark.parametrize(
    ("values", "masks"),
    [
        ([0, 0.1, -1e4, -1e4 + 0.5], [0, 0, 1, 1]),
        ([3, -30, -1e4, -2e4, -np.inf], [0, 1, 1, 1, 1]),
        ([50, 60, -1e9], [0, 0, 1]),
        ([-1e9, -1e9], [1, 1]),
        ([900, 1000], None),
        ([0.5, 3, 20, 100, 400, 900], None),
        ([], None),
    ],
)
def test_masks_are_like_values_far_beyond_the_rest(values, masks):
    found = masks_in(np.array(values, np.float32))
    assert (found if found is None else found.tolist()) == masks


@pytest.mark.parametrize("bits", [None, 4.9])
@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("mask", MASKS)
def test_a_masked_tensor_keeps_its_masks_and_what_it_learned(mask, dtype, bits):
    layout, initial, states = masked_model(mask, dtype)
    final = merge(Codec(layout, bits, 8), states, initial, [4000] * 3)["table"]
    assert final[FORBIDDEN].tobytes() == initial["table"][FORBIDDEN].tobytes()
    assert np.std(final[~FORBIDDEN] - np.mean([state["table"][~FORBIDDEN] for state in states], axis=0)) < 0.01


@pytest.mark.parametrize("mask", MASKS)
def test_masks_that_decay_cost_no_tensor_what_it_learned(mask):
    layout, initial, (state, *_) = masked_model(mask)
    state["table"] *= np.float32(0.97)
    final = merge(Codec(layout, 4.9, 8), [state], initial, [4000])
    assert (np.abs(final["table"][FORBIDDEN]) > 25).all()
    assert np.std(final["table"][~FORBIDDEN] - state["table"][~FORBIDDEN]) < 0.1
    assert np.std(final["w"] - state["w"]) < 0.15


def test_a_masked_tensor_that_has_hardly_learned_is_no_reason_to_refuse():
    layout, initial, (state, *_) = masked_model(-1e4)
    state["table"] *= np.where(FORBIDDEN, np.float32(0.9), np.float32(1e-8))
    assert np.abs(merge(Codec(layout, 4.9, 8), [state], initial, [4000])["table"][~FORBIDDEN]).max() < 1e-5


def test_a_large_buffer_of_raw_readings_may_take_a_small_one():
    layout = Layout((TensorSpec("queue", (20_000,), "float32", False, changes=True),))
    initial, state = ({"queue": 1000 * random_state(layout, seed)["queue"]} for seed in (0, 1))
    assert np.std(merge(Codec(layout, 8, 8), [state], initial, [1])["queue"] - state["queue"]) < 20


def test_a_tensor_whose_values_dwarf_its_change_is_not_rounded_away():
    layout, initial, (state, *_) = masked_model(0)
    initial["table"], state["table"] = initial["table"] + 5000, state["table"] + 5000
    final = merge(Codec(layout, 4.9, 8), [state], initial, [4000])
    assert np.std(final["table"] - state["table"]) < 0.5 * np.std(state["table"])


def test_a_contribution_that_decodes_to_something_else_is_refused_by_name(monkeypatch):
    layout, initial, (state, *_) = masked_model(0)
    segment = rounding.Rounding._segment
    monkeypatch.setattr(rounding.Rounding, "_segment", lambda s, p, at, w, **rest: segment(s, p, at, w / 9, **rest))
    with pytest.raises(Unfit, match="lost what its table learned"):
        Codec(layout, 8, 8).encode(state, initial, 9, 9, 0)


@pytest.mark.parametrize("bits", [None, 4.9])
@pytest.mark.parametrize(
    ("dtype", "size", "start"),
    [
        ("float32", 64, np.finfo("float32").max),
        ("float32", 64, -1e20),
        ("float64", 64, np.finfo("float64").max),
        ("int64", 64, np.iinfo("int64").max),
        ("float32", 20_000, 1e9),
    ],
)
def test_a_buffer_that_left_a_sentinel_is_never_frozen(dtype, size, start, bits):
    layout = Layout((TensorSpec("lowest", (size,), dtype, False, changes=True), TensorSpec("w", (99,), "float32")))
    initial = random_state(layout, 0) | {"lowest": np.full(size, start, dtype)}
    with pytest.raises(Unfit, match="lowest started too large"):
        Codec(layout, bits, 8).encode(random_state(layout, 1), initial, 2000, 2000, 0)
