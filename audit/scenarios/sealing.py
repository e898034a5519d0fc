"""Faults inside the seal, and sites that come after it."""

import signal
import time

from audit.scenarios.calm import ONE_CELL, TURNS, TWO_CELLS, claim_goes_on, claim_whole, in_passes
from audit.scenarios.turns import lose_for_good, started

SLICE_S = 0.004


def hold(fleet):
    for site in fleet.sites:
        site.signal(signal.SIGSTOP)


def release(sites):
    for site in sites:
        if not site.paused:
            site.signal(signal.SIGCONT)


def sealers(fleet):
    return [site for site in fleet.sites if site.events("sealed")]


def hold_at_seal(fleet):
    """A seal can take as little as 50 ms. So stop all sites as it begins, to let it go on in slow motion."""
    fleet.at(1)
    logs = [site.bundle / "events.jsonl" for site in fleet.sites]
    fleet.until("the seal begins", lambda: any(b'"proposing"' in log.read_bytes() for log in logs), every_s=0.002)
    hold(fleet)
    fleet.claim("nobody had sealed yet", not sealers(fleet), sealers(fleet))


def creep(stage, fleet, sweeps):
    """In each sweep, the held sites run one at a time for a moment. It ends early once one of them has sealed."""
    for _ in range(sweeps):
        for site in stage.random.sample(fleet.sites, len(fleet.sites)):
            if sealers(fleet):
                return
            release([site])
            time.sleep(SLICE_S)
            site.signal(signal.SIGSTOP)


def seal_proposers(stage):
    """The first three sites to propose are each killed or frozen in their attempt, until the others have finished."""
    fleet, _ = started(stage)
    hold_at_seal(fleet)
    struck = []

    def proposers():
        return [site for site in fleet.others(struck) if site.events("proposing")] or sealers(fleet)

    while len(struck) < 3 and not sealers(fleet):
        struck.append(site := proposers()[0])
        creep(stage, fleet, stage.random.randint(0, 12))
        site.kill() if len(struck) == 2 else site.pause()
        release(fleet.sites)
        fleet.until("another site proposes", proposers)
        hold(fleet)
    release(fleet.sites)
    claim_whole(fleet, fleet.others(struck), passes=0)
    for site in struck:
        site.resume() if site.running else site.start()
        fleet.until_event(site, "finished")


def seal_power_cut(stage):
    """In the seal all sites lose power, and a voter in each cell comes back with an empty or an old disk."""
    fleet, backups = started(stage)
    hold_at_seal(fleet)
    creep(stage, fleet, stage.random.randint(5, 40))
    losers = [stage.random.choice(cell) for cell in fleet.cells]
    fleet.power_cut(fleet.sites, {site: backups[site] if number else None for number, site in enumerate(losers)})
    fleet.start()
    claim_whole(fleet, fleet.others(losers), passes=0)


def seal_forgotten(stage):
    """The first site to learn the seal is lost with its cell. All others restart, a voter in each without its disk."""
    fleet, backups = started(stage)
    hold_at_seal(fleet)
    creep(stage, fleet, 1000)
    first = fleet.named(fleet.first_event("sealed")["site"])
    lost = next(cell for cell in fleet.cells if first in cell)
    wiped, old = (stage.random.choice(cell) for cell in fleet.cells if cell is not lost)
    fleet.power_cut(fleet.others(lost), {wiped: None, old: backups[old]})
    lose_for_good(fleet, lost)
    for site in fleet.others(lost):
        site.start()
    claim_whole(fleet, fleet.others([*lost, wiped, old]), passes=0)


def seal_split(stage):
    """As the seal begins, every cell is split in half for 90 s. No timeout makes the average final."""
    fleet, _ = started(stage)
    hold_at_seal(fleet)
    half = [site for cell in fleet.cells for site in stage.random.sample(cell, 2)]
    fleet.partition(fleet.others(half), half)
    release(fleet.sites)
    time.sleep(90)
    fleet.claim("nobody finishes without a quorum", not any(site.finished for site in fleet.sites))
    for site in fleet.sites:
        fleet.claim("status names the wait", site.status()["site"]["waiting"], site.status()["site"])
    fleet.heal()
    claim_whole(fleet, fleet.sites, passes=0)


def seal_weight_away(stage):
    """Three sites with over half of the weight are cut off in the passes. The seal waits for them, and says so."""
    fleet = stage.fleet(**ONE_CELL)
    light, heavy = fleet.sites[:5], fleet.sites[5:]
    fleet.start()
    passes = in_passes(stage, fleet)
    fleet.partition(light, heavy)
    fleet.first_event("sealing")
    time.sleep(4 * fleet.settings.grace_s)
    fleet.claim("half of the weight or less seals nothing", not sealers(fleet), sealers(fleet))
    for site in light:
        fleet.claim("status names the wait", site.status()["site"]["waiting"], site.status()["site"])
    fleet.heal()
    claim_goes_on(fleet, light, passes)


def seal_trainers(stage):
    """As the seal begins, one trainer is frozen and all others are killed. Their successors judge the correction."""
    fleet = stage.fleet(**ONE_CELL)
    frozen = stage.random.choice(fleet.sites)
    fleet.start()
    hold_at_seal(fleet)
    for site in fleet.others([frozen]):
        site.strike_trainer(signal.SIGKILL)
    release(fleet.sites)
    frozen.strike_trainer(signal.SIGSTOP)
    claim_whole(fleet, fleet.sites, passes=0)


def seal_full_disks(stage):
    """As the seal begins, half of the disks fill up. Nobody seals until one of them has room again."""
    fleet = stage.fleet(**ONE_CELL)
    full = stage.random.sample(fleet.sites[:5], 4)
    for site in full:
        site.mount_small_disk()
    fleet.start()
    hold_at_seal(fleet)
    first, *later = [site.fill_disk() for site in full]
    release(fleet.sites)
    time.sleep(4 * fleet.settings.grace_s)
    fleet.claim("a vote needs a disk", not sealers(fleet), sealers(fleet))
    for site in fleet.sites:
        fleet.claim("status names the wait", site.status()["site"]["waiting"], site.status()["site"])
    first.unlink()
    claim_whole(fleet, fleet.others(full[1:]), passes=0)
    for filler in later:
        filler.unlink()
    fleet.until_finished(full)
    for site in full:
        site.back_up()  # the mount ends with the scenario


def seal_latecomer(stage, settings=TWO_CELLS):
    """A site misses the whole merge. One rebooted neighbour in another cell gives it its outcome and both files."""
    fleet = stage.fleet(**settings)
    own, other = stage.random.sample(fleet.cells, 2)
    late, last = own[seat := stage.random.randrange(len(own))], other[seat]
    fleet.start()
    fleet.at(0.8)
    fleet.cut_off([late])
    fleet.at_planned_seal(plus_s=0)
    fleet.until_finished(fleet.others([late]))
    fleet.until_saved()
    fleet.claim("a cut-off site does not guess", late.status()["site"]["outcome"] == "unknown" and not late.averaged)
    for site in fleet.others([late, last]):
        site.signal(signal.SIGTERM)
        site.reap()
    last.restart()
    fleet.heal()
    fleet.until_finished([late])
    fleet.claim("the latecomer is told", late.events("excluded") and late.finished, late.status()["site"])


def turn_latecomer(stage):
    """The same while three cells take turns, so that its neighbour's cell made only some of the passes."""
    seal_latecomer(stage, TURNS | {"sites": 15, "cell_size": 5})


SCENARIOS = [
    seal_split,
    seal_weight_away,
    seal_trainers,
    seal_full_disks,
    seal_latecomer,
    turn_latecomer,
    seal_proposers,
    seal_power_cut,
    seal_forgotten,
]
