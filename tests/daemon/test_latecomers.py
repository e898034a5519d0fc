"""Real sites that start only after the others have finished and gone."""

import time

import msgspec

from skerry.errors import EXCLUDED_STATUS
from skerry.fleet.bundle import Bundle
from skerry.fleet.config import load_fleet
from skerry.ops.provision import site_folder, write_bundles
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe
from tests.fleets import write_fleet
from tests.trainer.sites import FORKS, TASK, RealSite, daemon_alone, free_ports, wait_until


def provision(folder, name, addresses, cutoff_s):
    path = write_fleet(
        folder,
        len(addresses),
        "1h",
        run={"name": name, "task": str(TASK), "budget": "20 MB"},
        training={"steps": 40, "batch_size": 16},
        gossip={"method": "none"},
        merge={"precision": "lossless", "grace": "10s", "align": False},
        link={"up": "200 Mbit/s", "down": "200 Mbit/s", "round_trip": "2ms"},
    )
    fleet = load_fleet(path)
    plan = make_plan(fleet, *describe(fleet.run.task, fleet.run.seed, None))
    plan = msgspec.structs.replace(plan, start_unix_s=time.time(), cutoff_s=cutoff_s, duration_s=cutoff_s + 3600)
    write_bundles(fleet, plan, folder, addresses)
    return [RealSite(Bundle.open(site_folder(folder, site.name))) for site in plan.sites]


def is_told(latecomer, model):
    latecomer.fork()
    latecomer.wait_for("finished")
    assert latecomer.events("excluded")[0]["reason"] == "its cell could not reach it after the cutoff"
    assert latecomer.bundle.final_path.read_bytes() == model
    return latecomer.terminate() == EXCLUDED_STATUS


def test_one_finished_site_tells_latecomers_after_a_reboot_and_from_its_next_run(tmp_path):
    (warm_up := FORKS.Process()).start()
    warm_up.join()
    addresses = [("127.0.0.1", port) for port in free_ports(6)]
    *present, first, second = sites = provision(tmp_path, "january", addresses, cutoff_s=25.0)
    last = present[0]
    try:
        for site in present:
            site.fork()
        for site in present:
            site.wait_for("scored")
        last.wait_for("prepaid")
        model = last.bundle.final_path.read_bytes()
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
