"""Faults inside passes that all sites make together."""

import json
import signal
import sys
import time
from pathlib import Path

from audit.rig.provision import site_rows
from audit.scenarios.calm import LONG_STAGE, ONE_CELL, TWO_CELLS, claim_goes_on, claim_whole, in_passes


def align_kills(stage):
    """A site dies silently at the average, and one in the passes. Others restart: intact, wiped and rolled back."""
    fleet = stage.fleet(**TWO_CELLS)
    (early, wiped, intact, *_), (late, old, *_) = (stage.random.sample(cell, 3) for cell in fleet.cells)
    fleet.start()
    fleet.at(0.5)
    backup = fleet.back_up(old)
    fleet.until_event(early, "aligning")
    time.sleep(stage.random.uniform(0, 1))
    fleet.cut_off([early])
    early.kill()
    rest = fleet.others([early, late, wiped, old, intact])
    in_passes(stage, fleet, rest, more=4)
    intact.restart()
    wiped.restart_without_disk()
    old.restart_without_disk(backup)
    passes = in_passes(stage, fleet, rest, more=4)
    fleet.cut_off([early, late])
    late.kill()
    claim_goes_on(fleet, rest, passes)


def align_pauses(stage):
    """In the passes, one relay freezes for ten seconds, and another until the rest have finished. A clock is wrong."""
    fleet = stage.fleet(**ONE_CELL)
    brief, long, fast = stage.random.sample(fleet.sites, 3)
    fast.set_clock(3 * 3600)
    fleet.start()
    in_passes(stage, fleet)
    brief.pause()
    time.sleep(10)
    brief.resume()
    passes = in_passes(stage, fleet, fleet.others([brief]), more=4)
    long.pause()
    claim_goes_on(fleet, fleet.others([long]), passes)
    long.resume()


def align_even_split(stage):
    """In the passes, the fleet is split in half, heals, and is split until aligning's planned time is over."""
    fleet = stage.fleet(**ONE_CELL)
    fleet.start()

    def split():
        half = stage.random.sample(fleet.sites, 4)
        fleet.partition(fleet.others(half), half)

    in_passes(stage, fleet)
    split()
    time.sleep(10)
    fleet.heal()
    in_passes(stage, fleet, more=4)
    split()
    time.sleep(5)
    passes = max(site.passes() for site in fleet.sites)
    time.sleep(5)
    for site in fleet.sites:
        fleet.claim("status names the wait", site.status()["site"]["waiting"], site.status()["site"])
    fleet.at_planned_seal(plus_s=fleet.settings.grace_s)
    fleet.claim("no half goes on alone", max(site.passes() for site in fleet.sites) == passes, passes)
    fleet.claim("nobody seals without a quorum", not any(site.events("sealed") for site in fleet.sites))
    fleet.heal()
    claim_whole(fleet, fleet.sites, passes)


def align_trainers(stage):
    """In the passes, one trainer is killed and one frozen. At four other sites the user's code goes wrong."""
    sabotage = {1: "quote 60 10", 2: "hang 60 15", 4: "nan 60 20", 5: "explode 60 25"}
    fleet = stage.fleet(sites=10, sabotage=sabotage, **LONG_STAGE)
    broken = [fleet.sites[index] for index in sabotage]
    killed, frozen = stage.random.sample(fleet.others(broken), 2)
    fleet.note("sabotage", *broken)
    fleet.start()
    passes = in_passes(stage, fleet)
    killed.strike_trainer(signal.SIGKILL)
    frozen.strike_trainer(signal.SIGSTOP)
    claim_goes_on(fleet, fleet.others([*broken, killed, frozen]), max(passes, 25))
    contributors = fleet.sites[0].manifest()["contributors"] if fleet.sites[0].finished else []
    fleet.claim("all contribute their 60 steps", [entry["steps"] for entry in contributors] == [60] * 10, contributors)


def align_refused(stage):
    """One site has too few rows, and another's readings are far off. Both restart in the passes, and add nothing."""
    fleet = stage.fleet(sites=8, sabotage={2: "few 0", 5: "far 0"}, **LONG_STAGE)
    refused = [fleet.sites[2], fleet.sites[5]]
    fleet.note("bad data", *refused)
    fleet.start()
    passes = in_passes(stage, fleet, fleet.others(refused))
    refused[0].restart()
    refused[1].restart_without_disk()
    claim_goes_on(fleet, fleet.others(refused), passes)
    manifest = fleet.sites[0].manifest()
    for site in refused:
        fleet.claim("it is excluded", site.name in [entry["site"] for entry in manifest["excluded"]], site)
        shaped = [entry for entry in manifest.get("corrections", []) if site.name in entry["shaped_by"]]
        fleet.claim("it shapes nothing", not shaped, site)


def align_restart(stage):
    """In the passes, all sites are killed at once, and one loses its disk. They take up the passes again."""
    fleet = stage.fleet(**TWO_CELLS)
    wiped = stage.random.choice(fleet.sites)
    fleet.start()
    passes = in_passes(stage, fleet)
    fleet.power_cut(fleet.sites, {wiped: None})
    fleet.start()
    claim_whole(fleet, fleet.others([wiped]), passes)


def align_aborts(stage):
    """In the passes, some site's connections are all aborted twice a second. The passes go on."""
    fleet = stage.fleet(**ONE_CELL)
    fleet.start()
    passes = in_passes(stage, fleet)
    fleet.note("aborts")

    def strike():
        stage.random.choice(fleet.sites).host.abort_connections()
        time.sleep(0.47)
        return any(site.events("aligned") for site in fleet.sites)

    fleet.until("aligning ends", strike)
    claim_goes_on(fleet, fleet.sites, passes)


def align_running_low(stage, skewed=False):
    """On a tight budget, tiny packets make aligning cost more than planned. It stops short of the seal's bytes."""
    settings = {"budget": "4 models", "kbit_s": 4000, "round_trip_s": 0.01, "gossip": "none", "duration_s": 150}
    fleet = stage.fleet(sites=6, skewed=skewed, **settings)

    def reconnect():
        for site in fleet.sites:
            site.host.abort_connections()

    fleet.start()
    fleet.at(1)
    fleet.first_event("averaged")
    fleet.note("small packets")
    stage.network.clamp_segments(size_bytes=88)
    reconnect()
    fleet.first_event("aligned")
    sent = max(site.sent_bytes() for site in fleet.sites)
    stage.network.mend()
    reconnect()
    held = sum(fleet.plan["budget"][f"{part}_bytes"] for part in ("margin", "last_reserve", "seal", "observer"))
    room = fleet.plan["sites"][0]["budget_bytes"] - held
    fleet.claim("aligning came near its limit", sent > 0.9 * room, f"{sent} of {room} bytes")
    claim_goes_on(fleet, fleet.sites, passes=0)


def align_low_skewed(stage):
    """The same with enough rows to show the passes' gain, so that the bytes that are left must carry a correction."""
    align_running_low(stage, skewed=True)


def align_own_loop(stage):
    """Every site runs a loop of its own, with AdamW. In the passes, one program is killed and run again."""
    fleet = stage.fleet(sites=6, **LONG_STAGE)
    loop = Path(__file__).parents[1] / "rig/loop.py"
    for site in fleet.sites:
        site.command = sys.executable, "-P", loop, fleet.folder / "task.py", site_rows(site.name, skewed=True)
    victim = stage.random.choice(fleet.sites)
    fleet.start()
    passes = in_passes(stage, fleet)
    victim.restart()
    claim_goes_on(fleet, fleet.others([victim]), passes)
    for site in fleet.others([victim]):
        fleet.until(f"the loop of {site} ends", (path := site.bundle / "loop.json").exists)
        counts = json.loads(path.read_text())
        stood_still = counts["batches"] == counts["steps"] == counts["optimizer"] == counts["scheduler"]
        fleet.claim("passes step neither the optimizer nor the scheduler", stood_still, counts)


def align_latecomer(stage):
    """A site is cut off in the passes, until the default linger is over. One rebooted peer then tells it."""
    fleet = stage.fleet(sites=6, linger_s=None, **LONG_STAGE)
    late, last = stage.random.sample(fleet.sites, 2)
    rest = fleet.others([late])
    fleet.start()
    passes = in_passes(stage, fleet)
    fleet.cut_off([late])
    claim_goes_on(fleet, rest, passes)
    time.sleep(fleet.plan["merge"]["linger_s"] + 5)
    fleet.claim("finished sites stay for a neighbour", all(site.running for site in rest))
    fleet.claim("a cut-off site does not guess", not late.events("sealed") and not late.finished)
    for site in fleet.others([late, last]):
        site.signal(signal.SIGTERM)
        site.reap()
    last.restart()
    fleet.heal()
    fleet.until_finished([late])
    fleet.claim("the latecomer is told", late.finished, late.status()["site"])


SCENARIOS = [
    align_latecomer,
    align_even_split,
    align_restart,
    align_kills,
    align_pauses,
    align_trainers,
    align_refused,
    align_own_loop,
    align_aborts,
    align_running_low,
    align_low_skewed,
]
