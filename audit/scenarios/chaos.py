"""Faults drawn from the seed, within what the guarantees assume: one lost disk at a time in a cell."""

import time

from audit.scenarios.calm import TURNS, VISITS
from audit.scenarios.sealing import creep, hold_at_seal, release

FAULTS = ("kill", "empty", "old", "pause", "cut", "split")


def strike(stage, fleet, backups):
    """Begin one fault, and return what ends it."""
    kind, site = stage.random.choice(FAULTS), stage.random.choice(fleet.sites)
    if kind == "pause":
        site.pause()
        return site.resume
    if kind in ("cut", "split"):
        side = [site] if kind == "cut" else stage.random.sample(fleet.sites, len(fleet.sites) // 2)
        fleet.partition(fleet.others(side), side)
        return fleet.heal
    if not site.running:
        return lambda: None
    site.kill()
    cell = next(cell for cell in fleet.cells if site in cell)
    if kind != "kill" and not any(has_lost_disk(peer) for peer in [site, *cell]):
        site.lose_disk(backups[site] if kind == "old" else None)
    return site.start


def has_lost_disk(site):
    lost = [life["first_event"] for life in site.lives if life["disk"] in ("empty", "old")]
    recovered = not lost or any(event["event"] == "caught_up" for event in site.events()[lost[-1] :])
    return site.disk != "intact" or not recovered


def random_faults(stage):
    """Twelve overlapping kills, lost disks, pauses and partitions around the cutoff, with packet loss."""
    storm(stage, lambda fleet: fleet.at(1, plus_s=-8))


def random_turn_faults(stage):
    """The same from the average on, in a fleet whose cells take turns."""
    storm(stage, lambda fleet: fleet.first_event("averaged"), TURNS)


def random_visit_faults(stage):
    """The same from the first visit on, in a fleet that makes whole passes."""
    storm(stage, lambda fleet: fleet.first_event("visit"), VISITS)


def random_seal_faults(stage):
    """The same from the end of aligning, in slow motion, so that they fall in the seal."""
    storm(stage, hold_at_seal, TURNS, lambda fleet, sweeps: creep(stage, fleet, round(sweeps)))


def storm(stage, wait, settings=None, go_on=lambda _, for_s: time.sleep(for_s)):
    sites, cell_size = stage.random.choice([(7, 7), (8, 4), (10, 5), (12, 4)])
    fleet = stage.fleet(**settings or {"sites": sites, "cell_size": cell_size, "budget": "12 models"})
    stage.network.lose(stage.random.choice([0, 1, 3]))
    fleet.start()
    fleet.at(0.3)
    backups = {site: fleet.back_up(site) for site in fleet.sites}
    wait(fleet)
    endings = []
    for _ in range(12):
        endings.append(strike(stage, fleet, backups))
        go_on(fleet, stage.random.uniform(0.2, 4))
        while endings and stage.random.random() < 0.45:
            endings.pop(stage.random.randrange(len(endings)))()
    release(fleet.sites)
    time.sleep(stage.random.uniform(0, 2 * fleet.plan["link"]["patience_s"]) if settings else 0)
    for end in endings:
        end()
    for site in fleet.sites:
        fleet.until_event(site, "caught_up")


SCENARIOS = [random_seal_faults, random_visit_faults, random_turn_faults, random_faults]
