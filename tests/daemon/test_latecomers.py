"""Real sites that start only after the others have finished and gone, or that come back with nothing."""

import time

import msgspec
import pytest

from skerry.errors import EXCLUDED_STATUS
from skerry.fleet.bundle import Bundle
from skerry.fleet.config import load_fleet
from skerry.ops.provision import site_folder, write_bundles
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe
from tests.fleets import write_fleet
from tests.trainer.sites import FORKS, TASK, RealSite, daemon_alone, free_ports, wait_until


def provision(folder, name, addresses, cutoff_s, align=False, precision="lossless"):
    path = write_fleet(
        folder,
        len(addresses),
        "1h",
        run={"name": name, "task": str(TASK), "budget": "20 MB"},
        training={"steps": 40, "batch_size": 16},
        gossip={"method": "none"},
        merge={"precision": precision, "grace": "10s", "align": align},
        link={"up": "200 Mbit/s", "down": "200 Mbit/s", "round_trip": "2ms"},
    )
    fleet = load_fleet(path)
    plan = make_plan(fleet, *describe(fleet.run.task, fleet.run.seed, None))
    plan = msgspec.structs.replace(plan, start_unix_s=time.time(), cutoff_s=cutoff_s, duration_s=cutoff_s + 3600)
    write_bundles(fleet, plan, folder, addresses)
    return [RealSite(Bundle.open(site_folder(folder, site.name))) for site in plan.sites]


def files_of(site):
    return site.bundle.average_path.read_bytes(), site.bundle.final_path.read_bytes()


def is_told(latecomer, model):
    latecomer.fork()
    latecomer.wait_for("finished")
    assert latecomer.events("excluded")[0]["reason"] == "its cell could not reach it after the cutoff"
    assert files_of(latecomer) == model
    return latecomer.terminate() == EXCLUDED_STATUS


@pytest.mark.parametrize("align", [False, True])
def test_one_finished_site_tells_latecomers_after_a_reboot_and_from_its_next_run(tmp_path, align):
    (warm_up := FORKS.Process()).start()
    warm_up.join()
    addresses = [("127.0.0.1", port) for port in free_ports(6)]
    *present, first, second = sites = provision(tmp_path, "january", addresses, cutoff_s=25.0, align=align)
    last = present[0]
    try:
        for site in present:
            site.fork()
        for site in present:
            site.wait_for("scored")
        last.wait_for("prepaid")
        model = files_of(last)
        assert bool(last.events("sealed") and last.events("sealed")[0]["correction"]) == align
        for site in present:
            site.kill()

        last.fork(daemon_alone)
        assert is_told(first, model)

        assert last.terminate() == 0
        held_back = second.bundle.path.rename(tmp_path / "still in january")
        provision(tmp_path, "february", addresses, cutoff_s=3600.0)
        second = sites[-1] = RealSite(Bundle.open(held_back))
        last.fork(daemon_alone)
        assert is_told(second, model)
        wait_until(lambda: last.status.site.bytes_by_purpose.get("earlier_run"), "the bytes in its status")
    finally:
        for site in sites:
            site.clean_up()


def test_a_fleet_that_loses_every_piece_makes_the_same_model_again_from_its_checkpoints(tmp_path):
    (warm_up := FORKS.Process()).start()
    warm_up.join()
    addresses = [("127.0.0.1", port) for port in free_ports(4)]
    sites = provision(tmp_path, "january", addresses, cutoff_s=25.0, precision="8 bits")
    try:
        for site in sites:
            site.fork()
        for site in sites:
            site.wait_for("finished")
        model = files_of(sites[0])
        for site in sites:
            site.kill()
        for site in sites:
            for path in (*site.bundle.state_dir.glob("shelf.db*"), site.bundle.average_path, site.bundle.final_path):
                path.unlink()
            site.fork(daemon_alone)
        for site in sites:
            site.wait_for("finished", 2)
            assert site.events("mended")
            assert files_of(site) == model
    finally:
        for site in sites:
            site.clean_up()
