import asyncio
import os
from pathlib import Path

import pytest

from skerry.budget.meter import Purpose
from skerry.daemon import doctor_usage as tab
from skerry.daemon.doctor_usage import Allowance, DoctorUsage


def run_up(folder, amount):
    with DoctorUsage(folder).running_up(9000) as allowance:
        allowance.record(amount, Purpose.UPKEEP)


def charged_after_many_looks(folder, monkeypatch):
    meter, caught_up = Allowance(10**6), asyncio.Event()
    caught_up.set()
    monkeypatch.setattr(tab, "SETTLE_EVERY_S", 0)

    async def settle():
        settling = asyncio.create_task(DoctorUsage(folder).keep_settling(meter, caught_up))
        for _ in range(20):
            await asyncio.sleep(0)
        settling.cancel()

    asyncio.run(settle())
    return meter.sent_bytes


def test_a_tab_that_cannot_be_deleted_is_charged_once_a_life(tmp_path, monkeypatch):
    def refuse(path):
        raise PermissionError

    run_up(tmp_path, 5000)
    with monkeypatch.context() as read_only:
        read_only.setattr(Path, "unlink", refuse)
        assert charged_after_many_looks(tmp_path, monkeypatch) == 5000
    assert charged_after_many_looks(tmp_path, monkeypatch) == 5000
    assert DoctorUsage(tmp_path).owed_bytes() == 0


def test_a_tab_that_root_ran_up_belongs_to_the_bundles_owner(tmp_path):
    try:
        os.chown(tmp_path, 1234, 1234)
    except OSError:
        pytest.skip("takes root")
    run_up(tmp_path, 5000)
    assert [path.stat().st_uid for path in tmp_path.rglob("*")] == [1234, 1234]


def test_a_flipped_bit_costs_no_more_than_the_allowance(tmp_path, monkeypatch):
    run_up(tmp_path, 5000)
    (path,) = tmp_path.rglob("*.owed")
    path.write_bytes(b"\x01" + path.read_bytes()[1:])
    assert charged_after_many_looks(tmp_path, monkeypatch) == 9000


def test_a_tab_that_the_node_settles_while_doctor_adds_them_up_is_no_longer_owed(tmp_path, monkeypatch):
    def listed_and_then_settled(usage):
        paths = list_files(usage)
        paths[0].unlink()
        return paths

    for _ in range(2):
        run_up(tmp_path, 5000)
    list_files = DoctorUsage._files
    monkeypatch.setattr(DoctorUsage, "_files", listed_and_then_settled)
    assert DoctorUsage(tmp_path).owed_bytes() == 5000
