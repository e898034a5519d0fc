"""A task's `project` holds in the model that the fleet ships, and a constraint without one is refused."""

import copy

import numpy as np
import pytest
import torch

import skerry
from skerry.daemon.folder import StateFolder
from skerry.errors import BadInput
from skerry.formats.score import BREACH
from skerry.storage.records import Record
from skerry.tasks.conversion import scalers_of
from skerry.tasks.model import build_seeded, initial_model, layout_of, state_of
from skerry.tasks.projection import bounded_in_raw_units, constrain
from skerry.tasks.scoring import score
from skerry.tensors import correction
from skerry.tensors.files import read_state
from skerry.tensors.scales import fold
from skerry.trainer.initial import site_task
from skerry.trainer.optimizers import OptimizerWatch
from tests.contracts import stating
from tests.tasks.test_valid_pytorch import SITE, task_with, trained
from tests.trainer import sites as real
from tests.trainer.loops import Lookahead, Wrapper
from tests.trainer.sites import running_fleet, wait_until
from tests.trainer.test_drawn_values import bundle_of

CLAMPS = """
def project(model):
    model[3].weight.clamp_(min=0)
    model[0].bias.clamp_(max=0)
"""
RAW = """
def build_model(): return nn.Sequential(nn.Linear(4, 200), nn.ReLU(), nn.Linear(200, 200), nn.ReLU(), nn.Linear(200, 2))
def project(model): {}
"""


@pytest.fixture
def sites(tmp_path, monkeypatch):
    (path := tmp_path / "clamped.py").write_text(real.TASK.read_text() + CLAMPS)
    monkeypatch.setattr(real, "TASK", path)
    yield (sites := running_fleet(tmp_path, 4, training_s=8, steps=20))
    for site in sites:
        site.clean_up()


def test_a_correction_keeps_to_a_tasks_clamps(sites):
    for site in sites:
        site.fork()
    wait_until(sites[0].bundle.final_path.exists, "the final model")
    final = read_state(sites[0].bundle.final_path)
    assert sites[0].manifest.corrections
    assert final["3.weight"].min() > -1e-3 and final["0.bias"].max() < 0.01


def standardised(folder, line):
    model = initial_model(task_with(folder, RAW.format(line)), 0)
    scalers_of(model)[0].values.copy_(torch.tensor([[50.0, 690, 8, 0], [0.04, 3, 2, 300]]))
    return model


def test_project_gets_raw_units_and_a_correction_is_not_rounded_past_them(tmp_path):
    model = standardised(tmp_path, "model[0].weight.clamp_(-0.05, 0.05)")
    layout, bias = layout_of(model), model[0].bias.clone()
    constrain(model)
    assert model[0].bias.equal(bias), "the raw one makes up for the clamp"
    average = state_of(model)
    for weight in model.parameters():
        weight.data.add_(0.05 * torch.randn_like(weight))
    constrain(model)
    chunks = correction.encode(state_of(model), average, layout, 3, bounded_in_raw_units(model))
    for state in (average, correction.apply(average, chunks, layout)):
        assert np.abs(fold(layout, state)[0]["0.weight"]).max() == pytest.approx(0.05, rel=1e-5)


def test_a_bound_on_a_raw_bias_holds_beside_one_on_its_weights(tmp_path):
    constrain(model := standardised(tmp_path, "model[0].weight.clamp_(min=0); model[0].bias.clamp_(max=0)"))
    raw = fold(layout_of(model), state_of(model))[0]
    assert raw["0.weight"].min() == 0 and raw["0.bias"].max() < 1e-3


@pytest.mark.parametrize(("line", "is_cut"), [("pass", True), ("model[2].weight.clamp_(-9, 9)", False)])
def test_all_of_a_projected_weight_trains(tmp_path, line, is_cut):
    cuts = layout_of(standardised(tmp_path, line)).structure.cuts
    assert ("2.weight" in {cut.weight for cut in cuts}) == is_cut


def test_the_scores_of_a_model_that_breaks_its_constraints_say_so(tmp_path):
    task = task_with(tmp_path, "def project(model): model.weight.div_(model.weight.norm())")
    model, data = task.build_model(), task.site_data(SITE)
    constrain(model)
    assert BREACH not in score(task, model, data)
    before = copy.deepcopy(model.weight.data.mul_(0.8))
    assert score(task, model, data)[BREACH] == pytest.approx(0.25) and model.weight.equal(before)


def test_so_do_those_of_a_loop_with_a_project_of_its_own(tmp_path, monkeypatch):
    def project(model):
        weight = next(model.parameters())
        weight.mul_(100 / weight.norm())

    model = build_seeded(site_task(bundle := bundle_of(tmp_path, monkeypatch)), bundle.plan.seed)
    with skerry.join(bundle, model, torch.optim.SGD(model.parameters()), rows=300, project=project) as run:
        run._frozen = run._inbox.finished = True
        with pytest.warns(UserWarning, match="would move a tensor"):
            run.final_model()
    assert Record(StateFolder(bundle.state_dir).score, bundle.stamp).read()[BREACH] > 1


@pytest.mark.parametrize(
    ("more", "message"),
    [
        (
            "def loss(model, batch): return F.cross_entropy(model(batch[0]) + model.bias.data.clamp_(max=9), batch[1])"
            + stating("Classes()"),
            r"holds bias to a bound.*project\(model\)",
        ),
        ("def project(model): model.wieght.clamp_(min=0)", r"project\(model\) failed at task.py line"),
        ("def constrain(model): ...", "Rename it to project,"),
    ],
)
def test_a_task_is_refused_before_it_trains(tmp_path, more, message):
    with pytest.raises(BadInput, match=message):
        trained(task_with(tmp_path, more), steps=0)


def patched(optimizer, weight):
    def both(step=optimizer.step):
        step()
        weight.data.clamp_(min=0)

    optimizer.step = both
    return optimizer


class Clamping(Wrapper):
    def step(self):
        self.inner.step()
        self.param_groups[0]["params"][0].data.clamp_(min=0)


class Bare(torch.optim.Optimizer):
    """Like Accelerate's wrapper, it never calls `Optimizer.__init__`."""

    param_groups = property(lambda self: self.inner.param_groups)
    state = property(lambda self: self.inner.state)

    def __init__(self, parameters):
        self.inner = torch.optim.AdamW(parameters)

    def state_dict(self):
        return self.inner.state_dict()

    def step(self):
        self.inner.step()
        self.param_groups[0]["params"][0].data.clamp_(min=0)


class LookingAhead(Lookahead):
    period = 5

    def step(self):
        self.inner.step()
        self.count, weight = self.count + 1, self.param_groups[0]["params"][0]
        if self.count % self.period == 0:
            weight.data.copy_(self.slow[0].lerp_(weight.data, 0.5))
        weight.data.clamp_(min=0)


def decaying(weight):
    optimizer = torch.optim.SGD([weight])
    optimizer.register_step_post_hook(lambda *_: weight.data.mul_(0.9))
    return optimizer


OPTIMIZERS = {
    "wrapper": (lambda weight: Clamping([weight], 0.1), True),
    "bare wrapper": (lambda weight: Bare([weight]), True),
    "lookahead": (lambda weight: LookingAhead([weight], 0.1), True),
    "replaced step": (lambda weight: patched(torch.optim.AdamW([weight]), weight), True),
    "a pull and a clamp": (lambda weight: patched(decaying(weight), weight), True),
    "a pull alone": (decaying, False),
    "lookahead alone": (lambda weight: Lookahead([weight], 0.1), False),
}


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_a_clamp_in_an_optimizer_is_found_whatever_else_it_does(name):
    model, (build, has_clamp) = torch.nn.Linear(30, 1, bias=False), OPTIMIZERS[name]
    model.weight.data.fill_(9)
    optimizer, watch = build(model.weight), OptimizerWatch(model)
    with watch.watching():
        for number in range(12):
            watch.begin_batch(number, True)
            model.weight.grad = torch.ones(1, 30)
            optimizer.step()
            watch.end_batch()
    assert bool(watch.constraints.bounds.found) == has_clamp
