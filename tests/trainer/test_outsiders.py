"""What a loop trains outside of its model outlives a restart, or is refused."""

import pytest
import torch
from torch import nn

import skerry
from skerry.errors import BadInput
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.trainee import Trainee
from tests.trainer import task
from tests.trainer.lone_site import LoneSite
from tests.trainer.test_checkpoint_contents import loader


class Copying:
    def __init__(self, module):
        self.module, self.load_state_dict = module, module.load_state_dict

    def state_dict(self):
        return {name: each.clone() for name, each in self.module.state_dict().items()}


@pytest.fixture
def site(tmp_path, monkeypatch):
    return LoneSite(tmp_path, monkeypatch, task.__file__, steps=400)


def train(site, stop_at, name=lambda critic, optimizer: {}, *, is_joint=False, is_passing=False):
    """Returns the critic's weights at the first batch and after the last."""
    torch.manual_seed(0)
    site.stop_at, model, critic, seen = stop_at, task.build_model(), nn.Linear(1, 1), []
    optimizer = torch.optim.Adam([*model.parameters(), *(critic.parameters() if is_joint else ())])
    other = torch.optim.Adam(critic.parameters())
    with (
        pytest.raises(Stopped),
        skerry.join(site.bundle, model, optimizer, loss="task", extra=name(critic, other)) as run,
    ):
        for features, labels in run.batches(loader()):
            if is_passing:
                other = torch.optim.Adam((critic := nn.Linear(1, 1)).parameters())
            seen.append(critic.weight.item())
            (nn.functional.cross_entropy(model(features), labels) + critic.weight.sum()).backward()
            for each in [optimizer] if is_joint else [optimizer, other, other]:
                each.step()
    return seen[0], critic.weight.item()


@pytest.mark.parametrize(
    "how",
    [
        {"name": lambda critic, _: {"critic": critic}},
        {"name": lambda critic, _: {"critic": Copying(critic)}},
        {"name": lambda _, optimizer: {"other": optimizer}},
        {"is_joint": True},
    ],
    ids=["named", "in a state of its own", "by its optimizer", "in the model's optimizer"],
)
def test_a_critic_goes_on_after_a_restart(site, how):
    first, last = train(site, 10, **how)
    assert train(site, 20, **how)[0] == last != first


@pytest.mark.parametrize("is_restart", [False, True])
def test_one_that_no_checkpoint_holds_is_refused_with_what_to_add(site, is_restart):
    if is_restart:
        train(site, 1)
    with pytest.raises(BadInput, match=r"in no checkpoint.*extra="):
        train(site, 10)


def test_one_that_lasts_for_a_batch_is_not(site):
    train(site, 10, is_passing=True)
    assert site.statuses[-1].problem is None


def train_beside(site, after_step, head=None):
    site.stop_at, model, head = 40 if site.statuses else 20, task.build_model(), head or nn.Identity()
    optimizer = torch.optim.Adam([*model.parameters(), *head.parameters()])
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, loss="task") as run:
        for features, labels in run.batches(loader()):
            nn.functional.cross_entropy(head(model(features)), labels).backward()
            optimizer.step()
            after_step(model, (features, labels))
    assert site.statuses[-1].problem is None


def fit(probe, batch):
    optimizer = torch.optim.SGD(probe.parameters(), 0.1)
    for _ in range(2):
        optimizer.zero_grad()
        nn.functional.cross_entropy(probe(batch[0]), batch[1]).backward()
        optimizer.step()


def test_nor_is_a_frozen_teacher_under_such_a_probe(site):
    teacher = task.build_model().requires_grad_(False)
    train_beside(site, lambda _, batch: fit(nn.Sequential(teacher, nn.Linear(4, 4)), batch))


@pytest.mark.parametrize("source", [lambda model: model, lambda _: task.build_model()], ids=["copied", "drawn"])
def test_nor_a_probe_that_begins_anew_each_time(site, source):
    probe = task.build_model()
    train_beside(site, lambda model, batch: (probe.load_state_dict(source(model).state_dict()), fit(probe, batch)))


def test_a_critic_that_is_clamped_after_its_steps_is_still_refused(site):
    critic = nn.Linear(16, 4, bias=False)
    with pytest.raises(BadInput, match="in no checkpoint"):
        train_beside(site, lambda _, batch: (fit(critic, batch), critic.weight.data.clamp_(-0.1, 0.1)))


@pytest.mark.parametrize("axis", [None, 0, 1])
def test_so_is_one_that_is_rescaled_after_its_steps(site, axis):
    def step(_, batch):
        fit(critic, batch)
        critic.weight.data /= critic.weight.data.norm(dim=axis, keepdim=True)

    critic = nn.Linear(16, 4, bias=False)
    with pytest.raises(BadInput, match="in no checkpoint"):
        train_beside(site, step)


def test_so_is_a_lone_number(site):
    def step(*_):
        number.grad = torch.ones(())
        optimizer.step()
        number.data *= 0.99

    optimizer = torch.optim.SGD([number := nn.Parameter(torch.ones(()))])
    with pytest.raises(BadInput, match="in no checkpoint"):
        train_beside(site, step)


def test_a_lazy_head_in_the_models_optimizer_goes_on_after_a_restart(site):
    seen = []
    for head in (nn.LazyLinear(4), nn.LazyLinear(4)):
        train_beside(site, lambda *_, head=head: seen.append(head.weight.detach().clone()), head)
    assert len(seen) > 30 and torch.stack(seen).diff(dim=0).abs().max() < 0.01


def test_a_run_that_an_earlier_release_began_goes_on_and_says_so(site, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr(Trainee, "_extra_state", lambda _: {})
        train(site, 1)
    train(site, 10)
    assert "in no checkpoint" in site.statuses[-1].problem


@pytest.mark.parametrize("reset", [nn.init.zeros_, nn.init.ones_, nn.init.normal_])
@pytest.mark.parametrize("steps", [1, 3])
def test_a_lone_number_that_begins_anew_each_time_is_not_refused(site, reset, steps):
    def step(*_):
        reset(number).grad = torch.ones(())
        for _ in range(steps):
            optimizer.step()

    optimizer = torch.optim.SGD([number := nn.Parameter(torch.ones(()))])
    train_beside(site, step)
