"""A model that goes on from its parent keeps the classes that have no rows any more, and learns new ones."""

import copy
import pickle
from functools import cache

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from skerry.formats.lineage import Inheritance, Taught
from skerry.learning.recipe import Recipe
from skerry.learning.retention import keeper
from skerry.learning.retention.census import Census
from skerry.tasks.contract import Contract
from skerry.tasks.conversion import convert, readings_of
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import layout_of
from skerry.tasks.objective import Objective
from skerry.workloads import vibration
from tests.contracts import CLASSES, FLAGS

STEPS, ROWS = 300, 30_000
LAST_MONTH, THIS_MONTH = (0.05, 0.05, 0.05, 0), (0, 0.05, 0, 0.05)  # the shares of four faults


class Codes(nn.Module):
    def __init__(self, outputs):
        super().__init__()
        self.codes, self.places = nn.Embedding(16 * 12, 24), nn.Embedding(32, 24)
        self.head = nn.Sequential(nn.Linear(24, 64), nn.ReLU(), nn.Linear(64, outputs))

    def forward(self, codes):
        return self.head(self.codes(codes).mean(1) + self.places(torch.arange(32)).mean(0))


def dense(outputs, *last, norm=nn.Identity):
    hidden = [nn.Linear(16, 64), norm(64), nn.ReLU(), nn.Linear(64, 64), norm(64), nn.ReLU()]
    return nn.Sequential(*hidden, nn.Linear(64, outputs), *last)


def as_flags(features, labels):
    return features, functional.one_hot(labels, 5)[:, 1:].float()


def as_codes(features, labels):
    return (features.clamp(-3, 8).round().long() + 3) + 12 * torch.arange(16), labels


def as_steps(features, labels):
    return features.view(-1, 4, 16), labels.view(-1, 4)


def stepwise(outputs, labels):
    return functional.cross_entropy(outputs.mT, labels)


# A model, its loss, and what it makes of features and labels.
KINDS = {
    "classes": (lambda: dense(5), functional.cross_entropy, None),
    "batch norm": (lambda: dense(5, norm=nn.BatchNorm1d), functional.cross_entropy, None),
    "log chances": (lambda: dense(5, nn.LogSoftmax(1)), functional.nll_loss, None),
    "a large sum": (lambda: dense(5), lambda *pair: 100 * functional.cross_entropy(*pair, reduction="sum"), None),
    "one hot": (lambda: dense(5), functional.cross_entropy, lambda x, y: (x, functional.one_hot(y, 5).float())),
    "flags": (lambda: dense(4), functional.binary_cross_entropy_with_logits, as_flags),
    "chances of flags": (lambda: dense(4, nn.Sigmoid()), functional.binary_cross_entropy, as_flags),
    "embeddings": (lambda: Codes(5), functional.cross_entropy, as_codes),
    "each step": (lambda: dense(5), stepwise, as_steps),
}
MEANINGS = {
    "one hot": Objective("classes", None, Contract(split=lambda batch: (batch[0], batch[1].argmax(-1)))),
    "flags": FLAGS,
    "chances of flags": Objective("flags", None, Contract(outputs=lambda chances: chances.logit(1e-7))),
}


def draw(count, shares, kind="classes"):
    labels = torch.multinomial(torch.tensor([1 - sum(shares), *shares]), count, replacement=True)
    features = torch.randn(count, 16) + 3 * (torch.arange(16) // 4 + 1 == labels[:, None])
    return (KINDS[kind][2] or (lambda *batch: batch))(features, labels)


def train(model, kind, shares, steps=STEPS):
    recipe = Recipe(model, None, loss=lambda model, batch: KINDS[kind][1](model(batch[0]), batch[1]), pretrained=True)
    for step in range(steps):
        recipe.step(draw(32, shares, kind), step / steps)
    return model


@cache
def parent_of(kind):
    torch.manual_seed(0)
    return train(KINDS[kind][0](), kind, LAST_MONTH, 2 * STEPS)


def child_of(parent, kind="classes", *, keeps=True):
    """`kind` is one of `KINDS`, or an objective."""
    meaning = kind if isinstance(kind, Objective) else MEANINGS.get(kind, CLASSES)
    torch.manual_seed(1)
    model = copy.deepcopy(parent).train()
    if keeps:
        keeper.keep(model, lambda: copy.deepcopy(parent), lambda _: meaning, ROWS, 1).on_error = pytest.fail
    return model


def recalls(model, kind="classes"):
    """Of healthy rows, and then of each fault."""
    torch.manual_seed(2)
    features, labels = draw(8000, [0.2] * 4)
    outputs = model.eval()((KINDS[kind][2] or (lambda *batch: batch))(features, labels)[0]).reshape(8000, -1)
    if "flags" in kind:
        outputs = functional.pad(outputs, (1, 0), value=0.5 * ("chances" in kind))
    return 100 * (labels[outputs.argmax(1) == labels].bincount(minlength=5) / labels.bincount()).numpy()


@cache
def next_month(kind):
    """The recalls of the parent, of plain training, and with keeping."""
    parent = parent_of(kind)
    children = (train(child_of(parent, kind, keeps=keeps), kind, THIS_MONTH) for keeps in (False, True))
    return [recalls(model, kind) for model in (parent, *children)]


@pytest.mark.parametrize("kind", KINDS)
def test_absent_faults_are_kept_and_cost_the_others_nothing(kind):
    before, plain, kept = next_month(kind)
    assert min(plain[[1, 3]]) < min(before[[1, 3]]) - 20
    assert all(kept[[1, 3]] > before[[1, 3]] - 5)
    assert kept[0] > plain[0] - 1 and kept[2] > plain[2] - 3 and kept[4] > 80


SLOWED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="keeping takes a part of each step")


@pytest.mark.parametrize("kind", [pytest.param(kind, marks=[SLOWED] * (kind == "embeddings")) for kind in KINDS])
def test_a_new_fault_is_learned_as_well_as_without_keeping(kind):
    _, plain, kept = next_month(kind)
    assert kept[4] > plain[4] - 3


@pytest.mark.parametrize("kind", ["classes", "flags", "embeddings"])
def test_a_spare_output_soon_costs_no_more_work(kind):
    model = train(child_of(parent_of(kind), kind), kind, LAST_MONTH, 60)
    assert vars(model)["_skerry_keeper"].state_dict()["steps"] < 20


def test_a_fault_that_looks_like_another_is_kept():
    def alike(count, shares):
        features, labels = draw(count, shares)
        features[labels == 1, :8] += torch.tensor([-2.4] * 4 + [3.0] * 4)  # nearly as the second fault
        return as_flags(features, labels)

    def trained(model, shares, steps):
        recipe = Recipe(model, None, loss=lambda model, batch: KINDS["flags"][1](model(batch[0]), batch[1]))
        for step in range(steps):
            recipe.step(alike(32, shares), step / steps)
        return model

    torch.manual_seed(0)
    parent = trained(dense(4), (0.2, 0.2, 0, 0), 2 * STEPS)
    child, (features, _) = trained(child_of(parent, "flags"), (0, 0.2, 0, 0), STEPS), alike(4000, (1.0, 0, 0, 0))
    before, after = (100 * (model(features)[:, 0] > 0).float().mean() for model in (parent, child))
    assert after > before - 5 > 50


def test_a_deep_convolutional_net_with_batch_norm_keeps_absent_classes_within_five_points():
    def loss(model, batch):
        return functional.cross_entropy(model(batch[0]), batch[1])

    def trained(model, rows, absent, steps, **settings):
        recipe = Recipe(model, None, loss=loss, **settings)
        rows = rows[~torch.isin(labels[rows], torch.tensor(absent))]
        for step in range(steps):
            some = rows[torch.randint(len(rows), (32,))]
            recipe.step((features[some], labels[some]), step / steps)
        return model

    @torch.no_grad()
    def recall(model, label):
        return 100 * float((model.eval()(features[scored[labels[scored] == label]]).argmax(1) == label).float().mean())

    sites = [vibration.Bearing(site, FleetInfo(32, 0)).heldout_rows(500) for site in range(32)]
    features, labels = (torch.from_numpy(np.concatenate(each)) for each in zip(*sites, strict=True))
    torch.manual_seed(0)
    first, second, scored = torch.randperm(len(labels)).tensor_split([6000, 12_000])
    parent = trained(vibration.build_model(), first, [9], 400)
    child = trained(child_of(parent), second, [1, 3], 200, pretrained=True)
    before, after = (np.array([recall(model, 1), recall(model, 3)]) for model in (parent, child))
    assert all(after > before - 5), (before, after)


def test_a_fault_that_has_become_very_rare_is_kept_for_two_months():
    model = parent_of("classes")
    for _ in range(2):
        model = train(child_of(model), "classes", (0.0005, 0.05, 0.05, 0.05))
    assert recalls(model)[1] > recalls(parent_of("classes"))[1] - 5


def test_quantities_train_exactly_as_without_it():
    def trained(keeps):
        model = child_of(parent, Objective("quantities"), keeps=keeps)
        recipe = Recipe(model, None, loss=lambda model, batch: functional.mse_loss(model(batch[0]), batch[1]))
        for step in range(40):
            features = torch.randn(32, 16)
            recipe.step((features, (features[:, :2] - 3.5 * (step < 20)).relu()), step / 40)  # mostly zeros at first
        return list(model.parameters())

    parent = dense(2)
    assert all(map(torch.equal, trained(True), trained(False)))


def shares_train_as_without_it(last, levels, rows, logged=torch.clone):
    def trained(keeps):
        model = child_of(parent, Objective("quantities"), keeps=keeps)
        recipe = Recipe(model, None, loss=lambda model, batch: functional.mse_loss(model(batch[0]), batch[1]))
        for step in range(40):
            features = torch.randn(rows, 16)
            recipe.step((features, logged(last(0.3 * features[:, : len(levels)] + levels))), step / 40)
        return list(model.parameters())

    torch.manual_seed(0)
    parent = dense(len(levels), last)
    parent[-2].bias.data = levels.clone()
    return all(map(torch.equal, trained(True), trained(False)))


@pytest.mark.parametrize("last", [nn.Sigmoid(), nn.Softmax(1)], ids=["shares of a rating", "shares of a whole"])
def test_quantities_between_0_and_1_train_exactly_as_without_it(last):
    assert shares_train_as_without_it(last, torch.tensor([-2.0, -5.0]), 32)


@pytest.mark.parametrize("rows", [2, 5, 6])
def test_quantities_in_small_batches_are_not_taken_for_flags(rows):
    assert shares_train_as_without_it(nn.Sigmoid(), torch.tensor([-4.0]), rows)


def test_nor_are_those_with_a_few_set_points_in_batches_of_any_size():
    assert shares_train_as_without_it(nn.Sigmoid(), torch.tensor([-2.0]), 32, lambda shares: shares.round(decimals=1))


@pytest.mark.parametrize("is_mixed", [False, True])
def test_an_absent_flag_is_kept_although_its_labels_are_smoothed_or_mixed(is_mixed):
    model = child_of(parent_of("flags"), "flags")
    recipe = Recipe(model, None, loss=lambda model, batch: KINDS["flags"][1](model(batch[0]), batch[1]))
    for step in range(STEPS):
        (features, flags), share = draw(32, THIS_MONTH, "flags"), 0.3 * torch.rand(()) * is_mixed
        recipe.step([each.lerp(each.flip(0), share) for each in (features, 0.01 + 0.98 * flags)], step / STEPS)
    assert all(recalls(model, "flags")[[1, 3]] > recalls(parent_of("flags"), "flags")[[1, 3]] - 5)


# A batch, and where its inputs and its labels are.
BATCHES = {
    "weights last": (lambda x, y: (x, y, 1.0 + (y == 2)), 0, 1),
    "a mask last": (lambda x, y: {"x": x, "fault": y, "is_bad": torch.rand(len(y)) < 0.01}, "x", "fault"),
    "a turbine last": (lambda x, y: (x, y, torch.randint(3, y.shape)), 0, 1),
    "labels last": (lambda x, y: (x, torch.randint(5, y.shape), torch.rand(y.shape), y), 0, 3),
}


@pytest.mark.parametrize("kind", BATCHES)
def test_whatever_else_a_batch_holds_the_contracts_labels_are_kept(kind):
    def trained(batch_of, x, y):
        meaning = Objective("classes", None, Contract(split=lambda batch: (batch[x], batch[y])))
        recipe = Recipe(model := child_of(parent_of("classes"), meaning), None, loss=meaning.loss)
        for step in range(20):
            torch.manual_seed(step)
            recipe.step(batch_of(*draw(32, THIS_MONTH)), step / 20)
        assert keeper.census_of(model).scarce.tolist() == [False, True, False, True, False]
        return list(model.parameters())

    assert all(map(torch.equal, trained(*BATCHES[kind]), trained(lambda *batch: batch, 0, 1)))


def test_the_model_itself_meets_no_made_row_and_its_copies_keep_nothing():
    model, seen = child_of(parent_of("batch norm")), []
    with model[0].register_forward_hook(lambda *call: seen.append(len(call[1][0]))):
        train(model, "batch norm", THIS_MONTH, 20)
    assert seen == [32] * 20
    assert model[1].num_batches_tracked <= parent_of("batch norm")[1].num_batches_tracked + 20
    assert keeper.census_of(copy.deepcopy(child_of(parent_of("classes")))) is None
    assert pickle.loads(pickle.dumps(vars(model)["_skerry_keeper"])) is None


def test_a_keeper_that_cannot_run_the_model_says_so_once_and_training_goes_on():
    model, errors = copy.deepcopy(parent_of("classes")), []
    keeper.keep(model, lambda: nn.Linear(3, 5), lambda _: CLASSES, ROWS, 1).on_error = errors.append
    train(model, "classes", THIS_MONTH, 20)
    assert len(errors) == 1


def test_a_class_that_a_peer_has_is_not_scarce():
    ours, theirs = (Census(ROWS, 2, Taught((0.99, 0.005, 0.005), (59_400, 300, 300))) for _ in range(2))
    ours.count(np.array([990.0, 10, 0, 0]), 1000)
    theirs.count(np.array([990.0, 0, 10, 0]), 1000)
    assert ours.scarce.tolist() == [False, False, True, True]
    ours.merge(theirs.encode(1000, np.random.default_rng(0)), 0.5)
    assert ours.scarce.tolist() == [False, False, False, True]


@pytest.mark.parametrize(
    ("taught", "scarce"),
    [
        pytest.param(Taught((0.98, 0.0025, 0.012), (117_600, 300, 1440)), [False, False, True], id="its share fell"),
        pytest.param(Taught((0.996, 0.002, 0.002), (10**6, 2000, 2000)), [False, True, True], id="its rows did"),
        pytest.param(Taught(), [False, True, True], id="the parent does not say"),
    ],
)
def test_a_class_is_scarce_once_it_is_far_rarer_than_the_parent_was_taught(taught, scarce):
    census = Census(ROWS, 4, taught)
    census.count(np.array([9960.0, 20, 20]), 10_000)
    assert census.scarce.tolist() == scarce


def test_a_few_rows_of_a_fault_that_the_parent_tells_apart_do_not_end_its_keeping():
    model = train(child_of(parent_of("classes")), "classes", (0.005, 0.05, 0.05, 0), 100)
    assert keeper.census_of(model).scarce[:4].tolist() == [False, True, False, False]


@pytest.mark.parametrize("form", [lambda x, y: {"x": x, "labels": y}, lambda *batch: [*batch]], ids=["dict", "list"])
def test_a_loss_may_pop_its_labels(form):
    def loss(model, batch):
        labels = batch.pop("labels" if isinstance(batch, dict) else 1)
        return functional.cross_entropy(model(batch.pop("x" if isinstance(batch, dict) else 0)), labels)

    contract = Contract(split=lambda batch: (batch["x"], batch["labels"]) if isinstance(batch, dict) else batch)
    model = child_of(parent_of("classes"), Objective("classes", None, contract))
    recipe = Recipe(model, None, loss=loss, pretrained=True)
    for step in range(STEPS):
        recipe.step(form(*draw(32, THIS_MONTH)), step / STEPS)
    assert all(recalls(model)[[1, 3]] > recalls(parent_of("classes"))[[1, 3]] - 5)


@pytest.mark.parametrize("trouble", ["the parent cannot be read", "labels are odd"])
def test_keeping_goes_on_after_trouble_that_passes(trouble):
    def parent():
        assert step > 20 or trouble == "labels are odd"
        return copy.deepcopy(parent_of("flags"))

    model, errors = child_of(parent_of("flags"), keeps=False), []

    def meaning(batch):
        assert batch[1].max() < 2
        return FLAGS

    kept = keeper.keep(model, parent, meaning, ROWS, 1)
    kept.on_error, kept.inherited = errors.append, Inheritance(has_classes=True)
    recipe = Recipe(model, None, loss=lambda model, batch: KINDS["flags"][1](model(batch[0]), batch[1].clamp(0, 1)))
    for step in range(80):
        features, flags = draw(32, THIS_MONTH, "flags")
        flags[0, 1] = 2 if step <= 20 and trouble == "labels are odd" else 0
        recipe.step((features, flags), step / 80)
    assert len(errors) == 1 and kept.state_dict()["steps"] > 10


def spiky_month(sensors, size=1e5, share=0.02, kind="classes"):
    model = child_of(convert(parent := copy.deepcopy(parent_of(kind)), layout_of(parent)), kind)
    recipe = Recipe(model, None, loss=lambda model, batch: KINDS[kind][1](model(batch[0]), batch[1]), pretrained=True)
    for step in range(STEPS):
        features, labels = draw(32, THIS_MONTH, kind)
        features[:, :sensors] += size * (torch.rand(32, 1) < share)
        readings_of(model).is_far = bool(features.max() > 100)
        recipe.step((features, labels), step / STEPS)
    return model.eval()


@pytest.mark.parametrize(("kind", "size"), [("classes", 9), ("flags", 45)])
def test_spikes_that_lie_beyond_an_absent_fault_do_not_drag_it_down(kind, size):
    assert recalls(spiky_month(4, size, 0.03, kind), kind)[1] > recalls(parent_of(kind), kind)[1] - 5


def test_spikes_whose_gradients_are_clipped_do_not_weaken_the_keeping():
    assert all(recalls(spiky_month(1))[[1, 3]] > recalls(parent_of("classes"))[[1, 3]] - 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like the fault that is kept")
def test_healthy_rows_with_such_spikes_raise_no_alarm():
    model, rows = spiky_month(4), torch.randn(500, 16) + 1e5 * (torch.arange(16) < 4)  # in all of that fault's sensors
    assert (model(rows).argmax(1) == 0).float().mean() > 0.9


UNRECORDED = pytest.param(
    Taught(), id="plain", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it seems spare")
)


@pytest.mark.parametrize("taught", [Taught((0.85, *LAST_MONTH), (25_000, 1500, 1500, 1500, 0)), UNRECORDED])
def test_a_recorded_fault_is_kept_although_no_made_row_reaches_it(monkeypatch, taught):
    monkeypatch.setattr("skerry.learning.retention.made_rows.STEPS", 0)
    model = child_of(parent := parent_of("classes"))
    vars(model)["_skerry_keeper"].census = Census(ROWS, 1, taught)
    assert all(recalls(train(model, "classes", THIS_MONTH))[[1, 3]] > recalls(parent)[[1, 3]] - 5)


class Summed(nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.layers = nn.Parameter(0.1 * torch.randn(8, 64)), dense(5)

    def forward(self, readings, codes):
        coded = torch.einsum("rc,cw->rw", functional.one_hot(codes, 8).float(), self.table)
        return self.layers[1:](self.layers[0](readings) + coded)


def test_a_fault_that_only_a_code_shows_is_kept_where_that_enters_by_einsum():
    def coded(count, shares):
        readings, labels = draw(count, shares)
        readings[labels == 1, :4] -= 3
        return readings, torch.randint(7, (count,)).where(labels != 1, 7), labels

    def trained(model, shares, steps):
        recipe = Recipe(model, None, pretrained=True)
        for step in range(steps):
            recipe.step(coded(32, shares), step / steps)
        return model

    torch.manual_seed(0)
    model = trained(child_of(trained(Summed(), LAST_MONTH, 800)), THIS_MONTH, STEPS)
    assert (model(*coded(1000, [1.0, 0, 0, 0])[:2]).argmax(1) == 1).float().mean() > 0.95


def test_spikes_do_not_cost_an_absent_fault_its_rows_at_full_load():
    def loaded(count, faults, spikes=0.0):
        """All sensors follow the load, so a lower load looks like the fault too."""
        load, labels = (1.2 * torch.rand(count, 1)).clamp(max=1), (torch.rand(count) < faults).long()
        features = 3 * load - 1.5 + 0.05 * torch.randn(count, 16)
        features[:, 0] += 0.3 * torch.randn(count) + 2 * labels
        features[:, 0] += (torch.rand(count) < spikes) * (10 + 10 * torch.rand(count))
        return features, labels

    def trained(model, steps, *shares):
        recipe = Recipe(model, None, pretrained=True)
        for step in range(steps):
            recipe.step(loaded(32, *shares), step / steps)
        return model

    torch.manual_seed(2)
    parent, (features, _) = trained(dense(2), 2 * STEPS, 0.05), loaded(4000, 1.0)
    child, at_full_load = trained(child_of(parent), STEPS, 0.0, 0.03), features[features[:, 1] > 1.3]
    before, after = (100 * model(at_full_load).argmax(1).float().mean() for model in (parent, child))
    assert after > before - 3 > 80
