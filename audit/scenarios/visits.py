"""Faults while three cells make whole passes."""

import time

from audit.scenarios.calm import VISITS, claim_goes_on, claim_whole
from audit.scenarios.turns import claim_waits, lose_for_good, started


def site_at(fleet, kind, number):
    """Wait until a site logs one more such event, in that visit or a later one. Return it, and the visit's number."""

    def logged():
        return {
            (site, each["number"]) for site in fleet.sites for each in site.events(kind) if each["number"] >= number
        }

    before = logged()
    return fleet.until(f"{kind} of visit {number}", lambda: logged() - before).pop()


def visit_kills(stage):
    """An owner restarts, another is wiped with its new state, and a member is rolled back. A fourth dies for good."""
    fleet, backups = started(stage, VISITS)
    victims, number = [], 1
    for kind, disk in ("visit_followed", "intact"), ("visit_stepped", "empty"), ("visit_sent", "old"):
        victim, number = site_at(fleet, kind, number + 2)
        victims.append(victim)
        fleet.power_cut([victim], {"intact": {}, "empty": {victim: None}, "old": {victim: backups[victim]}}[disk])
        victim.start()
        fleet.until_event(victim, "caught_up")
    victim, number = site_at(fleet, "visit_offered", number + 2)
    lose_for_good(fleet, [victim])
    claim_goes_on(fleet, fleet.others([*victims, victim]), number)


def visit_power_cut(stage):
    """In a visit, all sites lose power. One comes back wiped, and one rolled back. No pass is lost."""
    fleet, backups = started(stage, VISITS)
    wiped, number = site_at(fleet, "visit_followed", stage.random.randint(4, 12))
    old = stage.random.choice([site for cell in fleet.cells if wiped not in cell for site in cell])
    fleet.power_cut(fleet.sites, {wiped: None, old: backups[old]})
    fleet.start()
    claim_whole(fleet, fleet.sites, number)


def visit_split(stage):
    """An owner freezes, and later the cells are cut apart for a minute. They wait, say so, and lose no pass."""
    fleet, _ = started(stage, VISITS)
    owner, number = site_at(fleet, "visit_followed", stage.random.randint(2, 6))
    owner.pause()
    _, number = site_at(fleet, "visit_sent", number + 3)
    owner.resume()
    fleet.partition(*fleet.cells)
    time.sleep(60)
    claim_waits(fleet)
    fleet.heal()
    claim_whole(fleet, fleet.sites, number)


def visit_result_away(stage):
    """The cell that has just written the result of the passes is without power for 90 s. That result is sealed."""
    fleet, _ = started(stage, VISITS)
    site_at(fleet, "visit", 20)
    over = fleet.first_event("visits_over")
    (cell,) = (cell for cell in fleet.cells if fleet.named(over["site"]) in cell)
    fleet.power_cut(cell)
    time.sleep(90)
    for site in cell:
        site.start()
    claim_whole(fleet, fleet.sites, over["passes"] - 6)


def visit_full_disks(stage):
    """Two disks are full from an early visit on, and an owner is rolled back. The others seal the passes meanwhile."""
    fleet = stage.fleet(**VISITS)
    *struck, spared = sorted(fleet.cells, key=lambda cell: min(map(fleet.sites.index, cell)))
    full = [min(cell, key=fleet.sites.index) for cell in struck]  # light, so that the seal can do without their scores
    for site in full:
        site.mount_small_disk()
    fleet.start()
    fleet.at(0.3)
    backup = fleet.back_up(old := stage.random.choice(spared))
    _, number = site_at(fleet, "visit_stepped", 4)
    fillers = [site.fill_disk() for site in full]
    fleet.until_event(old, "visit_stepped")
    old.restart_without_disk(backup)
    claim_goes_on(fleet, fleet.others(full), number)
    for filler in fillers:
        filler.unlink()
    fleet.until_finished(full)
    for site in full:
        site.back_up()  # the mount ends with the scenario


def finish_in_visit(stage):
    """`finish` closes the whole passes, and an owner is wiped. The fleet seals those that it has, and says why."""
    fleet, _ = started(stage, VISITS)
    site_at(fleet, "visit", 15)
    order = fleet.ashore("finish")
    fleet.note("finish")
    fleet.claim("`finish` succeeds", order.returncode == 0, order.stderr)
    last = max((each for site in fleet.sites for each in site.events("visit_stepped")), key=lambda each: each["number"])
    fleet.named(last["site"]).restart_without_disk()
    fleet.until_finished(fleet.sites)
    made, reason = fleet.first_event("aligned")["passes"], fleet.sites[0].manifest().get("cut_short") or "?"
    fleet.claim("it ends with the passes that it has", abs(made - last["number"]) <= 5, (made, last))
    fleet.claim("the manifest names the order", "finish" in reason, reason)


SCENARIOS = [visit_power_cut, visit_split, visit_result_away, visit_kills, visit_full_disks, finish_in_visit]
