"""What a trainer tells of the model so far."""

from types import SimpleNamespace

import pytest
import torch
from msgspec.structs import replace

from skerry.daemon.current import read_current
from skerry.daemon.folder import StateFolder
from skerry.formats.plan import TrainingPlan
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import layout_of, state_of
from skerry.tensors.files import read_state, write_state
from skerry.trainer.aligning import current as module


@pytest.fixture
def keep(tmp_path, monkeypatch):
    task, site = load_task("skerry.tasks.tiny"), SiteInfo(name="a", index=0, count=4, seed=0, data=None)
    model, folder = task.build_model(), StateFolder(tmp_path)
    gradients = TaskGradients(task, model, data := task.site_data(site), site)
    write_state(folder.average, layout_of(model), average := {k: v.copy() for k, v in state_of(model).items()})
    monkeypatch.setattr(module, "site_info", lambda _: site)

    def keep(passes, least_rows=48, is_barred=False):
        plan = SimpleNamespace(digest="plan", training=replace(TrainingPlan(1, 1, 1), least_rows=least_rows))
        trainee = SimpleNamespace(model=model, rows=len(data), is_barred=is_barred)
        moved = {"0.bias": average["0.bias"] + passes}
        module.keep_current(SimpleNamespace(state_dir=tmp_path, plan=plan), trainee, gradients, "name", passes, moved)
        return read_current(folder.current, plan)

    keep.model, keep.folder, keep.average = model, folder, average
    return keep


def test_no_figure_is_of_fewer_rows_than_hide_each_other(keep):
    known = keep(1)
    assert known.losses and sum(known.withheld.class_rows) == known.withheld.rows < known.heldout.rows
    few = keep(2, known.withheld.rows + 1)
    assert (few.withheld, few.losses, few.heldout) == (None, (), known.heldout)
    assert keep(3, known.heldout.rows + 1).heldout is None


def test_a_site_that_is_left_out_for_its_rows_has_no_say_in_the_score(keep):
    known = keep(1, is_barred=True)
    assert (known.passes, known.withheld, known.heldout, known.losses) == (1, None, None, ())


def test_only_the_fleets_tensors_are_kept_and_scoring_leaves_no_trace(keep):
    torch.nn.init.zeros_(keep.model[0].weight)
    before = torch.get_rng_state()
    assert [len(keep(passes).losses) for passes in (1, 2, 3)] == [1, 2, 3]
    state = read_state(keep.folder.current)
    assert (state["0.weight"] == keep.average["0.weight"]).all() and (state["0.bias"] > 2).all()
    assert torch.equal(before, torch.get_rng_state()) and keep.model.training
