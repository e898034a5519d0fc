"""What a real site makes of files that are another run's, cannot be read, or have no room."""

import asyncio
import shutil
import subprocess
import sys

import pytest
from msgspec.structs import replace

from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.folder import StateFolder
from skerry.daemon.learner import FolderLearner
from skerry.daemon.snapshot import TrainerStatus
from skerry.daemon.trainer_server import TrainerServer
from skerry.fleet.bundle import Bundle, StuckPlace
from skerry.formats.events import unheard
from skerry.merge.learner import NothingToContribute
from skerry.tensors.state import state_digest
from skerry.trainer.jobs import run_job
from tests.daemon.test_checkpoints import READ_ERRORS, checkpoint, fail_reads
from tests.trainer.sites import daemon_alone, still_fleet


@pytest.fixture
def bundle(tmp_path):
    bundle = still_fleet(tmp_path, steps_due=5)[0].bundle
    with bundle.occupy():
        Checkpoints.of(bundle).write(checkpoint(7))
    return bundle


def learner_of(bundle):
    return FolderLearner(bundle, TrainerServer(bundle.plan, unheard, TrainerStatus(), lambda: None), unheard)


def test_a_site_takes_nothing_from_another_runs_files(tmp_path_factory):
    fleets = [still_fleet(tmp_path_factory.mktemp(name), steps_due=5) for name in ("january", "february")]
    (old, *_), (new, *_) = fleets
    try:
        for site, *peers in fleets:
            if site is new:
                with new.bundle.occupy():
                    ignored = shutil.ignore_patterns("occupant.json", "*.sock")
                    shutil.copytree(old.bundle.state_dir, new.bundle.state_dir, ignore=ignored, dirs_exist_ok=True)
                    shutil.copy(old.bundle.status_path, new.bundle.status_path)
            for peer in peers:
                peer.fork(daemon_alone)
            site.fork()
            site.weights_after(5)
    finally:
        for site in (*fleets[0], *fleets[1]):
            site.clean_up()
    assert [event["set_aside"] for event in new.events("disk_damaged")] == ["books.db.corrupt-1", "shelf.db.corrupt-1"]
    assert not new.events("resumed") and new.events("caught_up")[0]["life"] == 1


@pytest.mark.parametrize("is_the_stuck_run", [True, False])
def test_a_salvage_takes_no_checkpoint_from_another_run_of_the_same_name(bundle, is_the_stuck_run):
    plan = replace(bundle.plan, name="salvage")
    stuck = StuckPlace(bundle.plan.digest if is_the_stuck_run else replace(bundle.plan, seed=9).digest, 0, 4)
    salvage = Bundle(
        bundle.path, replace(bundle.settings, plan=plan.digest, salvages=bundle.plan.name, stuck=stuck), plan
    )
    with salvage.occupy():
        if is_the_stuck_run:
            assert asyncio.run(learner_of(salvage).freeze()).steps == 7
        else:
            with pytest.raises(NothingToContribute):
                asyncio.run(learner_of(salvage).freeze())


def test_a_read_error_at_the_cutoff_is_named_and_waited_out(bundle, monkeypatch):
    async def story(learner):
        freezing = asyncio.create_task(learner.freeze())
        while not learner.waiting and not freezing.done():
            await asyncio.sleep(0.01)
        named = [item.what for item in learner.waiting.values()]
        return named, (await freezing).steps, learner.waiting

    fail_reads(monkeypatch, READ_ERRORS[0], times=3)
    assert asyncio.run(story(learner_of(bundle))) == ([f"its own disk ({READ_ERRORS[0]})"], 7, {})


def test_initial_weights_that_go_bad_after_the_trainer_has_left_are_derived_again(bundle):
    StateFolder(bundle.state_dir).initial.write_bytes(b"rot")
    state = asyncio.run(asyncio.wait_for(learner_of(bundle).initial(), 300))
    assert state_digest(bundle.plan.layout, state) == bundle.plan.initial_digest


def test_a_trainer_that_finds_the_next_runs_bundle_writes_nothing_into_this_runs_state(bundle):
    plan = replace(bundle.plan, name="next")
    failure = run_job("initial", Bundle(bundle.path, replace(bundle.settings, plan=plan.digest), plan))
    assert "another run's bundle" in failure.problem and not StateFolder(bundle.state_dir).initial.exists()


ON_A_FULL_DISK = """
import asyncio, contextlib, pathlib, shutil, sys
import numpy as np
from skerry.fleet.bundle import Bundle
from skerry.formats.layout import Layout, TensorSpec
from skerry.storage.sqlite import SqliteDisk
from skerry.tensors.files import write_state

bundle = Bundle.open(shutil.copytree(sys.argv[1], pathlib.Path(sys.argv[2], "site")))
for life in range(2):
    with bundle.occupy(), contextlib.ExitStack() as stack:
        paths = (bundle.state_dir / name for name in ("books.db", "shelf.db"))
        books, shelf = (stack.enter_context(contextlib.closing(SqliteDisk(path, bundle.stamp))) for path in paths)
        if not life:
            asyncio.run(shelf.put({"copy": bytes(100_000)}))
        assert asyncio.run(shelf.get(["copy"])) == [bytes(100_000)]
        for vote in range(300):
            asyncio.run(books.put({"vote": b"%d" % vote}))
        write_state(bundle.final_path, Layout((TensorSpec("w", (100_000,), "float64"),)), {"w": np.ones(100_000)})
    with contextlib.suppress(OSError), open(pathlib.Path(sys.argv[2], "filler"), "ab", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))
"""


def test_a_site_that_starts_on_a_full_disk_reads_its_copies_votes_and_keeps_its_model(bundle, tmp_path):
    (disk := tmp_path / "disk").mkdir()
    mounted = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs -o size=8m none "$0" && exec "$@"', disk]
    if not shutil.which("unshare") or subprocess.run([*mounted, "true"]).returncode:
        pytest.skip("takes a mount namespace")
    subprocess.run([*mounted, sys.executable, "-c", ON_A_FULL_DISK, bundle.path, disk], check=True)
