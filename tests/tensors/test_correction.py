import ml_dtypes
import numpy as np
import pytest

from skerry.formats.layout import Layout, TensorSpec
from skerry.tensors.correction import apply, correction_bytes, encode
from skerry.verify.correction import corrected

LAYOUT = Layout(
    (
        TensorSpec("weight", (700, 500), "float32"),
        TensorSpec("bias", (700,), "float32"),
        TensorSpec("half", (40, 50), "bfloat16"),
        TensorSpec("variance", (700,), "float32", trainable=False),
        TensorSpec("mask", (200, 200), "float32", trainable=False),
        TensorSpec("count", (), "int64", trainable=False),
    )
)


def models(seed=0):
    chance = np.random.default_rng(seed)
    average = {t.name: chance.normal(size=t.shape).astype(t.dtype) for t in LAYOUT.tensors}
    average["mask"] = np.triu(np.full((200, 200), -np.inf, np.float32), 1)
    moved = {n: (average[n] + chance.normal(0, 0.3, average[n].shape)).astype(average[n].dtype) for n in average}
    variance = np.exp(chance.normal(-3, 2, 700)).astype(np.float32)
    return average, moved | {"mask": average["mask"], "count": average["count"], "variance": variance}


@pytest.mark.parametrize("bits", [1, 3, 5, 8])
def test_a_correction_fills_its_room_and_each_bit_halves_its_error(bits):
    average, model = models()
    chunks = encode(model, average, LAYOUT, bits)
    assert 0.9 * correction_bytes(LAYOUT, bits) < sum(map(len, chunks)) <= correction_bytes(LAYOUT, bits)
    found = apply(average, chunks, LAYOUT)
    assert (found["weight"] - model["weight"]).std() < 0.3 * 1.5 / 2**bits
    np.testing.assert_allclose(found["variance"], model["variance"], atol=2e-6, rtol=1e-6)
    assert found["half"].dtype == ml_dtypes.bfloat16
    assert all(found[name].tobytes() == average[name].tobytes() for name in ("mask", "count"))


def test_weights_that_differ_in_their_last_bit_give_nearly_the_same_chunks():
    average, model = models()
    other = model | {"weight": np.nextafter(model["weight"], np.float32(9))}
    ours, theirs = (encode(each, average, LAYOUT, 5) for each in (model, other))
    assert sum(a != b for a, b in zip(ours, theirs, strict=True)) <= len(ours) // 8


def test_clamped_weights_stay_within_their_clamp():
    average, model = (each | {"weight": each["weight"].clip(0, 1)} for each in models())
    weight = apply(average, encode(model, average, LAYOUT, 3), LAYOUT)["weight"]
    assert (weight.min(), weight.max()) == (0, 1)
    average["weight"] = average["weight"] - np.float32(1e-5)  # as the rounding of contributions may leave it
    assert apply(average, encode(model, average, LAYOUT, 3), LAYOUT)["weight"].min() >= 0


def test_no_change_costs_next_to_nothing_and_changes_nothing():
    average, _ = models()
    chunks = encode(average, average, LAYOUT, 5)
    assert sum(map(len, chunks)) < 400
    assert all(values.tobytes() == average[name].tobytes() for name, values in apply(average, chunks, LAYOUT).items())


def test_unsound_weights_and_chunks_are_refused():
    average, model = models()
    chunks = encode(model, average, LAYOUT, 5)
    for damaged in (chunks[:-1], [chunks[0][:-9], *chunks[1:]], [b"", *chunks[1:]]):
        with pytest.raises(ValueError):
            apply(average, damaged, LAYOUT)
    model["bias"][3] = np.nan
    with pytest.raises(ValueError, match="bias is not finite"):
        encode(model, average, LAYOUT, 5)


@pytest.mark.parametrize("bound", [0, 1e-4, 0.1, -1, 4.6052])
def test_a_scalar_that_is_clamped_ends_on_its_bound(bound):
    layout = Layout((TensorSpec("gain", (), "float32"), TensorSpec("weight", (100,), "float32")))
    for before in np.random.default_rng(0).normal(bound, 1, 50).astype(np.float32):
        average = {"gain": np.array(before), "weight": np.zeros(100, np.float32)}
        model = {"gain": np.array(bound, np.float32), "weight": np.arange(100, dtype=np.float32)}
        assert apply(average, encode(model, average, layout, 3), layout)["gain"] == np.float32(bound)


@pytest.mark.parametrize("bounded", [(), ("weight", "half")])
def test_pruned_weights_ship_as_zeros_although_the_average_has_rounded_them(bounded):
    average, model = models()
    for name in "weight", "half":
        model[name][::2], average[name][::2] = 0, average[name][::2] / 20
    chunks = encode(model, average, LAYOUT, 5, bounded)
    found, checked = apply(average, chunks, LAYOUT), corrected(LAYOUT, average, chunks)
    assert not found["weight"][::2].any() and not found["half"][::2].any()
    assert (found["weight"] - model["weight"]).std() < 0.3 * 1.5 / 2**5
    assert all(found[name].tobytes() == checked[name].tobytes() for name in found)
