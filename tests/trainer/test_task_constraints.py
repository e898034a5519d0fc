"""A clamp in a task's optimizer or loss holds in the model that the fleet ships."""

import pytest

from skerry.tensors.files import read_state
from tests.trainer import sites as real
from tests.trainer.sites import running_fleet, wait_until

CLAMPS = """
def build_optimizer(parameters):
    optimizer, head = torch.optim.AdamW(parameters, lr=0.002), parameters[-2]
    optimizer.register_step_post_hook(lambda *_: head.data.clamp_(min=0))
    return optimizer

def loss(model, batch):
    model[0].bias.data.clamp_(max=0)
    return nn.functional.cross_entropy(model(batch[0]), batch[1])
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
