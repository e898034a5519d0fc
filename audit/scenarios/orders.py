"""The observer ends a long run early."""

import json
import time

LONG_RUN = {"duration_s": 3600, "steps": 6000, "budget": "10 models"}


def finish(fleet):
    answer = fleet.ashore("finish", "--json")
    fleet.claim("`finish` succeeds", answer.returncode == 0, answer.stderr)
    fleet.note("finish")
    return json.loads(answer.stdout)["cutoff_s"]


def finish_early(stage):
    """An order comes while one site is down and one cut off. It is repeated, and a site then loses its disk."""
    fleet = stage.fleet(sites=10, cell_size=5, **LONG_RUN)
    (down, wiped, *_), (away, *_) = (stage.random.sample(cell, 3) for cell in fleet.cells)
    fleet.start()
    fleet.at(0, plus_s=30)
    down.kill()
    fleet.cut_off([away])
    cutoff_s = finish(fleet)
    fleet.claim("a second order changes nothing", finish(fleet) == cutoff_s)
    fleet.until_event(wiped, "stored")
    wiped.restart_without_disk()
    fleet.until_finished(fleet.others([down, away]))
    down.start()
    fleet.heal()
    fleet.until_finished(fleet.sites)
    for site in fleet.sites:
        early = [event for event in site.events("frozen") if event["time"] < fleet.plan["start_unix_s"] + cutoff_s - 1]
        fleet.claim("nobody stops before the ordered cutoff", not early, early)


def finish_on_one_side(stage):
    """Only a minority hears the order, and is killed. The rest train on until it is back, and then all contribute."""
    fleet = stage.fleet(sites=7, **LONG_RUN)
    few = stage.random.sample(fleet.sites, 3)
    fleet.start()
    fleet.at(0, plus_s=30)
    fleet.partition(few, fleet.others(few))
    finish(fleet)
    time.sleep(2 * fleet.settings.grace_s)
    fleet.claim("the others have not heard", not any(site.events("finish_ordered") for site in fleet.others(few)))
    for site in few:
        site.kill()
    fleet.heal()
    for site in few:
        site.start()
    fleet.until_finished(fleet.sites)
    fleet.claim("nobody is excluded", not any(site.events("excluded") for site in fleet.sites))


SCENARIOS = [finish_early, finish_on_one_side]
