"""The model that a run starts from reaches every site."""

import errno
from pathlib import Path

import pytest
from safetensors.torch import save_file

from skerry.fleet.bundle import Bundle
from skerry.tasks.loading import load_task
from tests.ops.projects import SITES
from tests.ops.test_doctor import probe


def pretrain(project, name, **metadata):
    save_file(
        load_task(project.folder / "task.py").build_model().state_dict(),
        path := project.folder / name,
        metadata or None,
    )
    project.set(name=name, init_from=name)
    return path


def test_a_parent_that_no_run_of_the_fleet_made_goes_into_the_bundles(project, caplog):
    for name in ("first", "second"):
        path = pretrain(project, name)
        project.provision()
        assert "carry it as parent.safetensors" in caplog.text
        content = path.read_bytes()
        path.write_bytes(b"")
        assert all(project.bundle(site).init_from.read_bytes() == content for site in SITES)
    assert not list(project.out.rglob("unlisted"))


def test_another_parent_that_the_operator_put_there_is_kept(project):
    project.provision()
    (project.site("north") / "parent.safetensors").write_text("mine")
    pretrain(project, "first")
    project.provision()
    assert [path.read_text() for path in project.out.glob("*/*/unlisted/*/*")] == ["mine"]


@pytest.mark.parametrize("method", ["stat", "open"])
def test_a_place_that_the_site_may_not_read_holds_no_parent(project, monkeypatch, method):
    closed, allowed = pretrain(project, "first"), getattr(Path, method)
    project.provision()
    (project.site("north") / "parent.safetensors").unlink(missing_ok=True)
    closed.touch()  # so that its digest is not remembered

    def refusing(path, *arguments, **options):
        if path == closed:
            raise PermissionError(errno.EACCES, "Permission denied")
        return allowed(path, *arguments, **options)

    monkeypatch.setattr(Path, method, refusing)
    assert project.bundle("north").find_parent() is None


def test_doctor_fails_once_no_neighbour_has_the_parent(project):
    ashore = pretrain(project, "first")
    project.provision()
    ashore.unlink()
    for site in SITES:
        assert not probe(*map(project.bundle, SITES))
        (project.site(site) / "parent.safetensors").unlink()
    assert "neither this site nor any neighbour has" in probe(*map(project.bundle, SITES))


def test_doctor_fails_where_the_neighbours_cannot_pay_for_the_parent(project):
    ashore = pretrain(project, "first", padding="0" * 12_000_000)
    project.set(budget="5 MB")
    project.provision()
    ashore.unlink()
    (project.site("north") / "parent.safetensors").unlink()
    north, *others = map(project.bundle, SITES)
    assert not probe(*others, north)
    for bundles in [north], [north, *others], [Bundle.open(project.observer), north, *others]:
        assert "is missing at north, and the neighbours lack" in probe(*bundles)


GROWN = """
import skerry
from torch import nn

def build_model():
    model = nn.Sequential(nn.Linear(1, 256), nn.ReLU(), nn.Linear(256, {outputs}))
    return {model}

def site_data(site):
    return skerry.read_rows("only at the sites.csv", ["Oil", "Bearing"], features=["Wind"], regression=True)
"""


def test_ranges_for_new_columns_come_too_late_for_a_run_that_has_begun_and_provision_says_so(project, caplog):
    def provision(model):
        caplog.clear()
        (project.folder / "task.py").write_text(GROWN.format(outputs=2, model=model))
        project.provision()
        return "the scales of its new columns. To get one, give the run a new name" in caplog.text

    (project.folder / "task.py").write_text(GROWN.format(outputs=1, model="model"))
    pretrain(project, "grown")
    project.set(start="in 0 s", budget="20 MB")
    assert not provision("model") and not provision("model  # mended")
    assert provision("skerry.clamped(model, [(0, 25)], targets=[(40, 70), (60, 90)])")
