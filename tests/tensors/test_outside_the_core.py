"""The plan has room for a cut matrix's core alone, and yet the rest can shrink in ways that no fade carries."""

import numpy as np
import pytest
import torch
from torch import nn

from skerry.formats.layout import Layout, TensorSpec
from skerry.planning.core import with_core
from skerry.tasks.model import layout_of, state_of
from skerry.tasks.tracing.layout import traced
from skerry.tensors import rounding
from skerry.tensors.codec import Codec
from skerry.tensors.fidelity import Unfit
from tests.tensors.test_codec import encode_all, merge, random_state, trained

CORE = np.s_[:, :8]


def cut_model(outside):
    dtype = "bfloat16" if outside == "bfloat16" else "float32"
    layout = Layout((TensorSpec("table", (500, 256), dtype, core=(500, 8)), TensorSpec("head", (10, 64), "float32")))
    initial = random_state(layout, 0)
    state, random = trained(layout, initial, 0), np.random.default_rng(2)
    before = initial["table"].astype(np.float32)
    table = {
        "bfloat16": before * np.where(np.abs(np.frexp(before)[0]) > 0.75, 0.97, 1),  # small decays are rounded away
        "max_norm": before * random.uniform(0.95, 1, (500, 1)),
        "some rows": before * np.where(random.random((500, 1)) < 0.3, 0.96, 1),
        "crushed rows": before * np.where(random.random((500, 1)) < 0.3, 1 / 16, 1),
        "learning": before + 0.1 * random.normal(size=before.shape),
    }[outside].astype(dtype)
    if outside != "crushed rows":
        table[CORE] = state["table"][CORE]
    return layout, initial, state | {"table": table}


@pytest.mark.parametrize("bits", [3, 4.9, 8, 12, 16])
@pytest.mark.parametrize("outside", ["bfloat16", "max_norm", "some rows"])
def test_uneven_decay_outside_the_core_excludes_no_site(outside, bits):
    layout, initial, state = cut_model(outside)
    codec = Codec(layout, bits, 8)
    (pieces,) = encode_all(codec, [state], initial, [4000])
    assert sum(map(len, pieces)) <= 1.25 * codec.sizes.contribution_bytes + 1000
    errors = merge(codec, [state], initial, [4000])["table"].astype(float) - state["table"].astype(float)
    assert errors[CORE].std() < {3: 0.2, 4.9: 0.1}.get(bits, 0.02)  # it learned 0.1
    assert errors[:, 8:].std() < (0.1 if bits == 3 else 0.05)


@pytest.mark.parametrize("bits", [4.9, 12])
@pytest.mark.parametrize("outside", ["learning", "crushed rows"])
def test_changes_that_the_plan_has_no_room_for_are_still_refused(outside, bits):
    layout, initial, state = cut_model(outside)
    with pytest.raises(Unfit, match="could not hold what it learned"):
        Codec(layout, bits, 8).encode(state, initial, 9, 9, 0)


def test_a_coarser_contribution_is_checked_against_the_steps_that_it_has(monkeypatch):
    layout, initial, state = cut_model("max_norm")
    state["head"] = initial["head"] + np.float32(0.1)
    made = rounding.Rounding.__init__

    def without_the_head(self, band, state, *rest, **named):
        made(self, band, state | {"head": initial["head"] + np.float32(0.02)}, *rest, **named)

    monkeypatch.setattr(rounding.Rounding, "__init__", without_the_head)
    with pytest.raises(Unfit, match="lost what its head learned"):
        Codec(layout, 16, 8).encode(state, initial, 9, 9, 0)


def test_evening_out_spares_a_real_weight_that_looks_like_a_mask():
    layout, initial, state = cut_model("max_norm")
    initial["head"][0, 0], state["head"][0, 0] = -100, -60
    assert merge(Codec(layout, 12, 8), [state], initial, [4000])["head"][0, 0] == pytest.approx(-60, abs=0.1)


@pytest.mark.parametrize("bits", [4.9, 16])
@pytest.mark.parametrize("mask", [-1e4, 1e9])
def test_masks_that_decay_unevenly_exclude_no_site(mask, bits):
    layout, random = Layout((TensorSpec("table", (128, 128), "float32"),)), np.random.default_rng(2)
    initial, forbidden = random_state(layout, 0), random.random((128, 128)) < 0.75
    table = trained(layout, initial, 0, 0.001)["table"]
    initial["table"][forbidden], table[forbidden] = mask, mask * random.uniform(0.9, 1, forbidden.sum())
    final = merge(Codec(layout, bits, 8), [{"table": table}], initial, [4000])["table"]
    assert (final[forbidden] / mask > 0.8).all()
    assert (final - table)[~forbidden].std() < 0.0005


@pytest.mark.parametrize("bits", [4.9, 8, 12, 16])
def test_more_precision_never_refuses_what_less_can_hold(bits):
    layout, initial, state = cut_model("max_norm")
    state["table"][::16] = initial["table"][::16] * np.float32(0.7)  # too far to be evened out
    errors = merge(Codec(layout, bits, 8), [state], initial, [4000])["table"] - state["table"]
    most = 0.15 if bits < 12 else 0.1  # at 5 bits, this change allows steps of about 0.4
    assert errors[CORE].std() < most
    assert errors[::16].std() < most


@pytest.mark.xfail(strict=True, raises=Unfit, reason="a plan of 0.4.0 may cut it, and an infinite mask has no fade")
def test_a_cut_matrix_with_an_infinite_mask_may_decay_a_lot():
    layout, initial, state = cut_model("max_norm")
    initial["table"][0, 0] = -np.inf
    state["table"] = initial["table"] * np.float32(0.5)
    final = merge(Codec(layout, 12, 8), [state], initial, [4000])
    assert (final["table"][1:] - state["table"][1:]).std() < 0.05


@pytest.mark.parametrize(("mask", "is_cut"), [(-np.inf, False), (-1e9, False), (-1e4, True)])
def test_a_wide_matrix_with_a_huge_mask_may_decay_a_lot(mask, is_cut):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(500, 256), nn.Sigmoid(), nn.Linear(256, 10))
    model[0].weight.data[499, 0] = mask
    layout, initial = with_core(traced(layout_of(model), model), 1).unscaled, state_of(model)
    state = initial | {"0.weight": initial["0.weight"] * np.float32(0.5)}
    final = merge(Codec(layout, 12, 8), [state], initial, [4000])
    assert (final["0.weight"][:-1] - state["0.weight"][:-1]).std() < 0.05
    assert bool(layout.tensors[0].core) == is_cut
