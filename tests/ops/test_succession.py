"""A site's folder as it goes from run to run, with mistakes, backups and kills."""

import itertools
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.manifest import average_manifest
from skerry.tensors.files import write_state

DAY_S = 86400


@pytest.fixture
def run(project):
    """The bundle of north for a run that starts so many days from now, and lasts three."""
    project.provision()
    first, now_s = project.bundle("north"), time.time()

    def bundle(name, days, provisioned_days=None):
        plan = replace(first.plan, name=name, start_unix_s=now_s + days * DAY_S, duration_s=3.0 * DAY_S)
        written_s = now_s + (days - 1 if provisioned_days is None else provisioned_days) * DAY_S
        return Bundle(first.path, replace(first.settings, plan=plan.digest, written_unix_s=written_s), plan)

    return bundle


def work(bundle, *, finishes=False):
    with bundle.occupy():
        for path in (bundle.state_dir / "votes", bundle.events_path, bundle.status_path):
            path.write_text(bundle.plan.name)
        if finishes:
            layout = Layout((TensorSpec("w", (1,), "float64"),))
            write_state(bundle.final_path, layout, {"w": np.ones(1)}, average_manifest(bundle.plan, [], ""))
    return bundle


def files_of(folder):
    """Those of the run that works in it, or was set aside there."""
    paths = (folder / name for name in ("state/votes", "events.jsonl", "status.json", "final.safetensors"))
    return {path.name: path.read_bytes() for path in paths if path.exists()}


def start(bundle):
    with bundle.occupy():
        return files_of(bundle.path)


@pytest.mark.parametrize("restored", ["", "state"])
def test_a_restored_backup_overwrites_nothing_and_costs_only_the_state(run, tmp_path, restored):
    folder = work(run("jan", -30)).path
    shutil.copytree(folder, tmp_path / "backup")
    january = files_of(work(run("jan", -30), finishes=True).path)
    february = files_of(work(run("feb", -1), finishes=True).path)
    for _ in range(2):
        shutil.copytree(tmp_path / "backup" / restored, folder / restored, dirs_exist_ok=True)
        found = start(run("feb", -1))
        assert "votes" not in found and found["final.safetensors"] == february["final.safetensors"]
        assert files_of(folder / "earlier/jan") == january


class Killed(BaseException):
    pass


@pytest.mark.parametrize("goes_back", [False, True])
@pytest.mark.parametrize("then", ["feb", "mar"])
def test_a_move_can_be_killed_at_any_step_and_made_again_either_way(run, tmp_path, monkeypatch, goes_back, then):
    february, march = run("feb", -1), run("mar", 30)
    folder = work(february).path
    files = {"feb": files_of(folder), "mar": files_of(work(march).path) if goes_back else {}}
    shutil.copytree(folder, tmp_path / "before")

    def dying(call, steps, last_step):
        def step(*arguments, **options):
            if next(steps) >= last_step:
                raise Killed
            return call(*arguments, **options)

        return step

    for last_step in itertools.count():
        shutil.rmtree(folder)
        shutil.copytree(tmp_path / "before", folder)
        steps, has_moved = itertools.count(), False
        with monkeypatch.context() as patch, suppress(Killed):
            for owner, name in ((Path, "rename"), (Path, "replace"), (Path, "rmdir"), (os, "fsync")):
                patch.setattr(owner, name, dying(getattr(owner, name), steps, last_step))
            start(february if goes_back else march)
            has_moved = True
        assert start(february if then == "feb" else march) == files[then]
        other = "mar" if then == "feb" else "feb"
        assert files_of(folder / "earlier" / other) == files[other]
        if has_moved:
            break
    assert last_step > 5


@pytest.mark.parametrize("january", ["finished", "given up", "deleted"])
def test_an_older_bundle_cannot_end_a_live_run(run, january):
    work(run("jan", -30), finishes=january == "finished")
    folder = work(run("feb", -1)).path
    if january == "deleted":
        shutil.rmtree(folder / "earlier/jan")
    february = files_of(folder)
    with pytest.raises(BadInput, match="bundle"):
        start(run("jan", -30))
    assert files_of(folder) == start(run("feb", -1)) == february


def test_a_run_that_was_provisioned_later_may_start_earlier(run):
    work(run("mistaken", -1))
    assert start(run("mended", -2, provisioned_days=0)) == {}


@pytest.mark.parametrize("finishes", [False, True])
def test_the_right_bundle_takes_its_run_up_again(run, finishes):
    february = files_of(work(run("feb", -1), finishes=finishes).path)
    work(run("jan", -30, provisioned_days=0))
    assert start(run("feb", -1)) == february


def test_a_read_error_on_both_records_moves_nothing(run, monkeypatch):
    def fail(path):
        raise OSError(5, "Input/output error")

    bundle = work(run("feb", -1))
    february = files_of(bundle.path)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="Input/output"):
        patch.setattr(Path, "read_bytes", fail)
        start(bundle)
    assert start(bundle) == february


def test_restored_copies_do_not_count_as_runs_and_go_with_their_own(run, tmp_path):
    folder = work(run("jan", -30), finishes=True).path
    shutil.copytree(folder, tmp_path / "backup")
    february = work(run("feb", -20), finishes=True)
    for _ in range(3):
        shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
        (folder / "events.jsonl").touch()
        work(february, finishes=True)
    work(run("mar", -1))
    assert (folder / "earlier/jan/final.safetensors").exists()
    assert [path.parent.name for path in folder.glob("earlier/*/state")] == ["feb"]


def test_bundles_in_which_a_trial_has_run_are_not_sent_to_real_sites(project):
    project.provision()
    with project.bundle("north").occupy():
        pass
    roster = project.folder / "sites.csv"
    roster.write_text(roster.read_text().replace("127.0.0.1", "192.0.2.1"))
    project.set(name="real")
    assert "would overwrite the state at 192.0.2.1" in " ".join(project.provision(status=2).split())
    assert project.bundle("north").plan.name != "real"
    project.out.rename(project.folder / "trial")
    project.provision()


def test_wrong_bundles_delete_nothing_and_do_not_count_as_runs(run):
    for age, name in enumerate(("dec", "jan")):
        os.utime(work(run(name, 30 * age - 60), finishes=True).events_path, (age, age))
    earlier = work(run("feb", -1)).path / "earlier"
    before = [files_of(earlier / name) for name in ("dec", "jan")]
    for name in ("typo", "draft", "rehearsal"):
        work(run(name, 30))
        work(run("feb", -1))
    assert [files_of(earlier / name) for name in ("dec", "jan")] == before
    work(run("feb", -1), finishes=True)
    work(run("mar", 31))
    assert {path.parent.name for path in earlier.glob("*/final.safetensors")} == {"dec", "jan", "feb"}
