"""A member is left out only if its rows contradict the others', as measured on real outputs."""

import math

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from skerry.formats.whole import WholeSettings
from skerry.merge.align.contradiction import Finding, Fit, left_out
from skerry.merge.align.whole.steering import Reading, Steering, steer
from skerry.passes.judge.pass_record import PassRecord
from skerry.passes.source.fit import fit_of
from skerry.tasks.contract import Contract, Quantities
from skerry.tasks.objective import Objective


def knowing():
    """It has learned that the first four features are the targets, and nothing of two more classes."""
    model = nn.Linear(8, 6).requires_grad_(False)
    is_known = torch.arange(6) < 4
    model.load_state_dict({"weight": 4 * torch.eye(6, 8) * is_known[:, None], "bias": -5.0 * ~is_known})
    return model


def fit(kind, change=lambda features, targets: (features, targets), rows=256):
    features = torch.randn(rows, 8)
    truth = knowing()(features) + torch.randn(rows, 6)
    targets = {"quantities": truth, "classes": truth.argmax(1), "flags": (truth > 0).float()}[kind]
    return fit_of(Objective(kind), knowing(), [change(features, targets)], 48)


def faults(kind, change, others=7, progress=0.5):
    torch.manual_seed(0)
    found = left_out(dict(enumerate([fit(kind, change), *(fit(kind) for _ in range(others))])), progress)
    return {member: each.fault for member, each in found.items()}


def shuffled(features, targets):
    return features, targets.roll(1, 0)


@pytest.mark.parametrize("others", [3, 31])
@pytest.mark.parametrize(
    ("kind", "change", "fault"),
    [
        ("classes", shuffled, "unrelated"),
        ("flags", shuffled, "unrelated"),
        ("quantities", shuffled, "unrelated"),
        ("classes", lambda x, y: (x[:128].repeat(2, 1), y[128:].repeat(2)), "unrelated"),
        ("quantities", lambda x, y: (x, -y), "sign"),
        ("quantities", lambda x, y: (x, 1.8 * y + 32), "unit"),
        ("quantities", lambda x, y: (x, y / 1000), "unit"),
    ],
)
def test_a_member_that_contradicts_the_others_is_left_out(kind, change, fault, others):
    assert faults(kind, change, others) == {0: fault}


@pytest.mark.parametrize(
    ("kind", "change"),
    [
        pytest.param("quantities", lambda x, y: (x, y + 30 * torch.randn_like(y)), id="noisy"),
        pytest.param("quantities", lambda x, y: (x + torch.eye(8)[7], -y), id="a consumer, as a feature shows"),
        pytest.param("quantities", lambda x, y: (x + torch.eye(8)[7], 4 * y), id="larger, as a feature shows"),
        pytest.param("quantities", lambda x, y: (x, y + 30), id="runs hot"),
        pytest.param("quantities", lambda x, y: (x / 100, 9 + torch.randn_like(y) / 9), id="idle, and not learned"),
        pytest.param("quantities", lambda x, y: (x.roll(4, 1), y), id="a make that is not learned yet"),
        pytest.param("classes", lambda x, y: (x.roll(4, 1), y), id="likewise, of classes"),
        pytest.param("classes", lambda x, y: (x, torch.full_like(y, 5)), id="one class of its own"),
        pytest.param("classes", lambda x, y: (x, 5 * (torch.rand(len(y)) < 0.3)), id="a subtle fault of its own"),
    ],
)
def test_an_unusual_member_is_kept_however_large_its_loss(kind, change):
    assert not faults(kind, change)


def test_nobody_is_left_out_early_or_among_few_or_if_half_would_be():
    assert not faults("classes", shuffled, progress=0.1) and not faults("classes", shuffled, others=2)
    assert not left_out({each: fit("classes", shuffled) if each % 2 else fit("classes") for each in range(8)}, 0.5)


def test_shuffled_labels_show_before_the_model_has_learned_anything():
    torch.manual_seed(0)
    model, features = nn.Linear(8, 4), torch.randn(8, 256, 8)
    model.load_state_dict({name: each / 100 for name, each in model.state_dict().items()})
    labels = features[..., :4].argmax(2)
    labels[0] = labels[0].roll(1)
    fits = [fit_of(Objective("classes"), model, [batch], 48) for batch in zip(features, labels, strict=True)]
    assert [*left_out(dict(enumerate(fits)), 0.5)] == [0]


@pytest.mark.parametrize("is_sound", [False, True])
def test_labels_that_only_the_model_can_read_are_judged_on_withheld_rows(is_sound):
    """It may have learned random ones by heart."""

    class Subtle(nn.Linear):
        def forward(self, features):
            return torch.sin(1000 * features[:, :4])

    torch.manual_seed(0)
    model, features = Subtle(1, 1), torch.randn(320, 8)
    labels = model(features).argmax(1)
    unseen = features[256:], labels[256:].roll(0 if is_sound else 1)
    odd = fit_of(Objective("classes"), model, [(features[:256], labels[:256])], 48, unseen=unseen)
    assert bool(left_out(dict(enumerate([odd, *(fit("classes") for _ in range(7))])), 0.5)) != is_sound


def test_it_reads_on_for_rare_faults():
    torch.manual_seed(0)
    features = torch.randn(8, 16, 256, 8) + 4 * torch.eye(8)[0]
    labels = features[..., :4].argmax(3)
    labels[0] = labels[0].roll(1)
    assert labels.bool().float().mean() < 0.01
    sites = (zip(*each, strict=True) for each in zip(features, labels, strict=True))
    fits = [fit_of(Objective("classes"), knowing(), batches, 48) for batches in sites]
    assert [*left_out(dict(enumerate(fits)), 0.5)] == [0]


def test_a_member_that_has_measured_an_older_model_is_not_taken_to_have_another_unit():
    older = replace(fit("quantities", lambda x, y: (x / 3, y)), visit=1)
    assert not left_out(dict(enumerate([older, *(fit("quantities") for _ in range(7))])), 0.5)


def record_of(passes):
    record = PassRecord()
    for each in passes:
        record.add(Finding("sign", 9.0, -1.0) if each == "x" else None)
    return record


def test_a_few_faults_of_a_make_that_is_not_yet_learned_are_no_evidence():
    """As at a sound site of `pumps`, whose 48 faults showed their dependence by 2.2 to 4.7 standard errors."""
    usual = Fit(120, 1.9, 2.0, 0.9, 0.1, 0.06, 10.7, 10.7, classes=b"\xff\xff")
    unlearned = Fit(48, 2.9, 1.84, 0.14, 0.21, 0.008, 2.2, 2.2, fails_unseen=True, classes=b"\xa1\xfe")
    assert not left_out(dict(enumerate([unlearned, *[usual] * 7])), 0.5)
    assert list(left_out(dict(enumerate([replace(unlearned, rows=100), *[usual] * 7])), 0.5)) == [0]


def test_a_site_is_named_from_its_third_time():
    assert record_of(".xx").suspicion is None
    assert "left out of 3 of its 5 passes" in record_of(".xxx.").suspicion


@pytest.mark.parametrize(
    ("passes", "may_judge"),
    [("", True), ("xx", True), ("..xxxxxx.x", False), (".xxxxx....", True), (20 * "." + "xxx", True)],
)
def test_only_a_site_that_was_left_out_of_most_later_passes_does_not_judge(passes, may_judge):
    assert record_of(passes).may_judge == may_judge


def test_too_few_rows_and_unsound_numbers_are_no_evidence():
    assert fit("classes", rows=47) is None
    fits = dict(enumerate([replace(fit("classes", shuffled), loss=math.inf), *(fit("classes") for _ in range(7))]))
    assert not left_out(fits, 0.5)


def test_a_member_that_is_left_out_has_no_share_until_its_rows_are_mended():
    torch.manual_seed(0)
    sound = {member: Reading(1000, fit=fit("classes")) for member in range(8)}
    first = steer(WholeSettings(), Steering(), sound | {3: Reading(1000, fit=fit("classes", shuffled))}, 0.5, 0.01)
    assert set(first.shares) == set(sound) - {3} and "labels" in first.left_out[3].evidence
    second = steer(WholeSettings(), first, sound, 0.6, 0.01)
    assert set(second.shares) == set(sound) and not second.left_out


MASKING = {
    "picked": lambda outputs, targets: nn.functional.mse_loss(outputs[targets != -999], targets[targets != -999]),
    "by hand": lambda outputs, targets: ((outputs - targets).square() * (targets != -999)).mean(),
}


@pytest.mark.parametrize(("how", "sign"), [("picked", 1), ("picked", -1), ("by hand", 1), ("by hand", -1)])
def test_codes_that_the_loss_masks_neither_leave_a_site_out_nor_hide_its_sign(how, sign):
    torch.manual_seed(0)
    objective = Objective(
        "quantities", lambda model, batch: MASKING[how](model(batch[0]), batch[1]), Contract(Quantities(missing=-999))
    )
    targets = knowing()(features := torch.randn(8, 256, 8)).detach() + torch.randn(8, 256, 6)
    targets[0] = (sign * targets[0]).masked_fill(torch.rand(256, 6) < 0.1, -999)
    fits = [fit_of(objective, knowing(), [batch], 48) for batch in zip(features, targets, strict=True)]
    assert [each.fault for each in left_out(dict(enumerate(fits)), 0.5).values()] == ["sign"] * (sign < 0)


def test_a_member_that_the_model_tells_from_the_others_harms_none_of_them():
    usual = Fit(250, 0.2, 0.69, 1.0, 0.03, 0.8, 60.0, 1.0, classes=b"\x03")
    set_apart = Fit(250, 0.71, 0.69, 0.1, 0.4, 0.002, 0.5, 0.5, classes=b"\x03")
    assert not left_out(dict(enumerate([set_apart, *[usual] * 7])), 0.5)
    assert list(left_out(dict(enumerate([replace(set_apart, loss=2.0), *[usual] * 7])), 0.5)) == [0]
