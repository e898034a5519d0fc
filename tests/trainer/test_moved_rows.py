"""A trainer that starts again, or in the next run, finds the rows that it has withheld."""

import shutil

import msgspec
import pytest
import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.data.batches import Rows
from skerry.trainer import jobs
from skerry.trainer.daemon_link import Stopped
from tests.trainer import task
from tests.trainer.lone_site import LoneSite

ROWS = task.rows(0, 420)


def by_task(site, monkeypatch, rows):
    def noting(*arguments):
        noted.append(gradients(*arguments))
        return noted[0]

    noted, gradients = [], jobs.TaskGradients
    with monkeypatch.context() as patch:
        patch.setattr(jobs, "TaskGradients", noting)
        patch.setattr("skerry.tasks.loading.Task.site_data", lambda *_: Rows(*rows))
        assert jobs.run_job("train", site.bundle) is None
    return noted[0].judging


def by_loop(site, _, rows):
    model = task.build_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=len(rows[0])) as run:
        for features, labels in run.batches(DataLoader(TensorDataset(*rows), 16, shuffle=True)):
            cross_entropy(model(features), labels).backward()
            optimizer.step()
            optimizer.zero_grad()
    return run._source._withheld.judging()


@pytest.mark.parametrize("is_next_run", [False, True])
@pytest.mark.parametrize("train", [by_task, by_loop])
def test_the_same_rows_judge_after_the_oldest_are_pruned(tmp_path, monkeypatch, train, is_next_run):
    def judged(first):
        site.stop_at = site.stop_at + 5 if first else 5
        batches = train(site, monkeypatch, [each[first:] for each in ROWS])
        return {value for features, _ in batches for value in features[:, 0].tolist()}

    site = LoneSite(tmp_path, monkeypatch, task.__file__, steps=100)
    before = judged(0)
    if is_next_run:
        shutil.copytree(site.bundle.state_dir, site.bundle.path / "earlier/last/state")
        site.wipe()
        site.bundle.plan = msgspec.structs.replace(site.bundle.plan, parent="last")
    assert judged(20) == before - set(ROWS[0][:20, 0].tolist()) != set()
