"""Faults while three cells take turns, and in the hand-overs between them."""

import subprocess
import time

from audit.rig.provision import SKERRY
from audit.rig.site import rot
from audit.scenarios.calm import TURNS, claim_goes_on, claim_whole, in_passes


def started(stage, settings=TURNS):
    """The fleet at its cutoff, and an old backup of each site."""
    fleet = stage.fleet(**settings)
    fleet.start()
    fleet.at(0.3)
    backups = {site: fleet.back_up(site) for site in fleet.sites}
    fleet.at(1)
    return fleet, backups


def cell_at(fleet, kind, number):
    """Wait until a site logs such an event for that turn or a later one, and return its cell."""

    def logged():
        return [cell for cell in fleet.cells for site in cell for each in site.events(kind) if each["number"] >= number]

    return fleet.until(f"{kind} of turn {number}", logged)[0]


def in_turn(stage, fleet, number):
    """Wait until that turn is some passes old. Return its cell, and the fleet's passes."""
    cell = cell_at(fleet, "first_pass", number)
    return cell, in_passes(stage, fleet, cell, more=4)


def lose_for_good(fleet, sites):
    fleet.power_cut(sites)
    fleet.cut_off(sites)


def claim_waits(fleet):
    fleet.claim("nobody seals without a majority", not any(site.events("sealed") for site in fleet.sites))
    waits = [site.status()["site"]["waiting"] for site in fleet.sites]
    fleet.claim("status names the wait", any(waits), waits)


def turn_kills(stage):
    """In each of three turns a member restarts: intact, wiped, rolled back. In the fourth, one dies for good."""
    fleet, backups = started(stage)
    victims = []
    for number, disk in enumerate(("intact", "empty", "old", "gone")):
        cell, passes = in_turn(stage, fleet, number)
        victims.append(victim := stage.random.choice([site for site in cell if site not in victims]))
        if disk == "gone":
            lose_for_good(fleet, [victim])
        else:
            fleet.power_cut([victim], {"intact": {}, "empty": {victim: None}, "old": {victim: backups[victim]}}[disk])
            victim.start()
    claim_goes_on(fleet, fleet.others(victims), passes)


def turn_power_cut(stage):
    """In a turn, all sites lose power for 40 s. One comes back wiped, and one rolled back. No pass is lost."""
    fleet, backups = started(stage)
    cell, passes = in_turn(stage, fleet, stage.random.randint(1, 3))
    wiped, old = stage.random.choice(cell), stage.random.choice(fleet.others(cell))
    fleet.power_cut(fleet.sites, {wiped: None, old: backups[old]})
    time.sleep(40)
    fleet.start()
    claim_whole(fleet, fleet.others([wiped, old]), passes)


def turn_rot(stage):
    """In a turn, all files of a member rot, and it restarts. So does the average at an idle site, which runs on."""
    fleet, _ = started(stage)
    cell, passes = in_turn(stage, fleet, 1)
    restarted, running = stage.random.choice(cell), stage.random.choice(fleet.others(cell))
    restarted.back_up()  # as evidence of its last checkpoint
    restarted.kill()
    restarted.damage_disk(stage.random)
    rot(restarted.bundle / "average.safetensors", stage.random)
    restarted.start()
    fleet.note("rotten average", running)
    rot(running.bundle / "state/average.safetensors", stage.random)
    claim_whole(fleet, fleet.others([restarted, running]), passes)


def turn_two_copies(stage):
    """A copy of a site's disk is started on a second machine: for one site in its turn, for another in the seal."""
    fleet, _ = started(stage)
    cell, passes = in_turn(stage, fleet, 1)
    twinned = [stage.random.choice(cell), stage.random.choice(fleet.others(cell))]
    clones = [fleet.clone(site) for site in twinned]
    clones[0].start()
    fleet.first_event("sealing")
    clones[1].start()
    claim_whole(fleet, fleet.others(twinned), passes)
    fleet.until_finished(twinned + clones)
    for pair in zip(twinned, clones, strict=True):
        fleet.claim("one of two copies ends with the model", any(site.finished for site in pair), pair)


def turn_long_split(stage):
    """In a turn, the cells are cut apart until twice aligning's time is over. They wait, say so, and lose no pass."""
    fleet, _ = started(stage)
    _, passes = in_turn(stage, fleet, stage.random.randint(1, 3))
    fleet.partition(*fleet.cells)
    fleet.at_planned_seal(plus_s=fleet.plan["align"]["duration_s"])
    claim_waits(fleet)
    fleet.heal()
    claim_whole(fleet, fleet.sites, passes)


def turn_cut_off(stage):
    """The working cell is cut off, and goes on alone. The other two seal without it, and it learns the result later."""
    fleet, _ = started(stage)
    few, passes = in_turn(stage, fleet, stage.random.randint(1, 3))
    fleet.partition(fleet.others(few), few)
    claim_goes_on(fleet, fleet.others(few), passes)
    fleet.claim("one cell does not seal", not any(site.events("sealed") for site in few))
    fleet.heal()


def turn_rivals(stage):
    """The working cell and the next cannot reach each other, while the third reaches both. One model is sealed."""
    fleet, _ = started(stage)
    cell, passes = in_turn(stage, fleet, 1)
    following = fleet.cells[(fleet.cells.index(cell) + 1) % len(fleet.cells)]
    links = [(one.host, other.host) for one in cell for other in following]
    stage.network.cut(links + [link[::-1] for link in links])
    fleet.note("cut apart", *cell, *following)
    claim_goes_on(fleet, fleet.others(cell + following), passes)
    fleet.heal()


def cell_lost(stage):
    """A whole cell is lost for good, as soon as all have the average. The other two align and seal."""
    fleet, _ = started(stage)
    fleet.until("all have the average", lambda: all(site.averaged for site in fleet.sites))
    lose_for_good(fleet, lost := stage.random.choice(fleet.cells))
    claim_goes_on(fleet, fleet.others(lost), passes=0)


def handover_crashes(stage):
    """A cell loses power as it hands the model on, and later another as it takes it. Each has a disk less."""
    fleet, backups = started(stage)
    struck = []
    for kind, number in (("turn_over", 0), ("turn", 2)):
        cell = cell_at(fleet, kind, number)
        time.sleep(stage.random.uniform(0, 0.5))
        struck.append(victim := stage.random.choice(cell))
        fleet.power_cut(cell, {victim: backups[victim] if number else None})
        time.sleep(5)
        for site in cell:
            site.start()
    claim_whole(fleet, fleet.others(struck), passes=max(site.passes() for site in fleet.sites))


def handover_lost(stage):
    """A cell is lost for good just as it hands the model on. The others go back to the one before."""
    fleet, _ = started(stage)
    lose_for_good(fleet, lost := cell_at(fleet, "turn_over", stage.random.randint(1, 3)))
    claim_goes_on(fleet, fleet.others(lost), max(site.passes() for site in fleet.sites))


def finish_in_turn(stage):
    """`fetch` brings the average, and `finish` then closes a turn, whose cell loses a disk. All name the reason."""
    fleet, _ = started(stage)
    cell_at(fleet, "first_pass", 0)
    fetch = fleet.ashore("fetch", "--out", fleet.folder / "early")
    fleet.claim("`fetch` brings the average", (fleet.folder / "early/average.safetensors").exists(), fetch.stderr)
    cell, passes = in_turn(stage, fleet, 1)
    order = fleet.ashore("finish")
    fleet.note("finish")
    fleet.claim("`finish` succeeds", order.returncode == 0, order.stderr)
    passes = max(site.passes() for site in fleet.sites)
    stage.random.choice(cell).restart_without_disk()
    fleet.until_finished(fleet.sites)
    manifest, most = fleet.sites[0].manifest(), passes + fleet.plan["align"]["sums"]["turn_passes"] // 2
    made = [entry["passes"] for entry in manifest.get("corrections", [])]
    fleet.claim(f"it seals what it has, by pass {most}", made and passes - 5 <= made[0] <= most, made)
    fleet.claim("the manifest names the order", "finish" in (reason := manifest.get("cut_short") or "?"), reason)
    fetch = fleet.ashore("fetch", "--out", fleet.folder / "fetched", "--wait")
    verdict = subprocess.run([SKERRY, "verify", fleet.folder / "fetched"], capture_output=True, text=True)
    fleet.claim("`verify` passes", fetch.returncode == verdict.returncode == 0, fetch.stderr + verdict.stdout)
    for said in (verdict.stdout, fleet.ashore("status").stdout):
        fleet.claim("`verify` and `status` name it", reason in " ".join(said.split()), said)


SCENARIOS = [
    turn_long_split,
    turn_power_cut,
    turn_cut_off,
    turn_rivals,
    turn_kills,
    turn_rot,
    turn_two_copies,
    handover_crashes,
    handover_lost,
    cell_lost,
    finish_in_turn,
]
