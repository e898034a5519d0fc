"""A real site that cannot go on."""

import asyncio
import os
from contextlib import suppress

import pytest

from skerry.daemon.daemon import run_daemon
from skerry.fleet.bundle import Bundle
from tests.trainer.sites import daemon_alone


def daemon_whose_piece_db_goes_bad(path):
    async def spoil(daemon):
        await daemon.site.caught_up.wait()
        _, piece_db = daemon._disks
        entries = {f"filler#{piece}": bytes(100_000) for piece in range(50)}
        await piece_db.put(entries)  # enough for SQLite to move its log into the file
        await piece_db.put({"filler#0": b""})
        os.truncate(piece_db.path, 8192)
        with suppress(OSError):
            await piece_db.get(list(entries))
        await asyncio.Event().wait()

    run_daemon(Bundle.open(path), spoil)


def test_a_site_whose_database_goes_bad_exits_with_1_and_catches_up_at_its_next_start(site):
    site.fork(daemon_whose_piece_db_goes_bad)
    assert site.wait() == 1
    assert "shelf.db is corrupt" in site.wait_for("failed")["problem"]
    site.fork(daemon_alone)
    site.wait_for("caught_up", 2)
    assert site.events("disk_damaged")


def test_a_checkpoint_from_halfway_through_the_run_counts_as_lighter(site):
    site.fork()
    site.wait_for("checkpoint")
    assert site.terminate() == 0
    label = site.last_checkpoint().label
    assert label.typical_weight == pytest.approx(label.weight * 2**0.5, rel=0.01)
