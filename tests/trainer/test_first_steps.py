"""The daemon keeps the last problem that a trainer has named, so none may be named too early."""

import pytest
import torch
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.tasks.loading import SiteInfo
from skerry.trainer import reporter
from skerry.trainer.daemon_link import Stopped
from skerry.workloads import tiny
from tests.trainer.lone_site import LoneSite


def test_a_loop_with_many_rows_is_not_said_to_have_too_few_after_its_first_batches(tmp_path, monkeypatch):
    monkeypatch.setattr(reporter, "REPORT_EVERY_S", 0.0)
    site = LoneSite(tmp_path, monkeypatch, "skerry.tasks.tiny", steps=100)
    data = TensorDataset(*map(torch.as_tensor, tiny.site_data(SiteInfo(0, 4, "", "", 0))))
    site.stop_at, model = 60, tiny.build_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=len(data)) as run:
        for features, labels in run.batches(DataLoader(data, 8, shuffle=True)):
            run.show_life()
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(model(features), labels).backward()
            optimizer.step()
    assert {1, 50} <= {each.steps for each in site.statuses}
    assert {each.problem for each in site.statuses} == {None}
