"""Faults in training: crashes, and the user's code going wrong."""

import time

SABOTAGE = {1: "raise 85", 2: "hang 20", 4: "nan 20", 5: "explode 20"}


def killed_in_training(stage):
    """Without gossip, a site that is killed five times freezes the same bits as in an undisturbed twin run."""
    settings = {"sites": 4, "gossip": "none", "precision": "lossless", "budget": "14 models", "duration_s": 184}
    twin = stage.fleet("twin", steps=400, **settings)
    twin.start()
    fleet = stage.fleet(steps=400, **settings)
    fleet.start()
    victim = stage.random.choice(fleet.sites)
    for _ in range(5):
        fleet.until_event(victim, "checkpoint")
        time.sleep(stage.random.uniform(0, 3))
        victim.restart()
    ours, theirs = fleet.until_event(victim, "frozen"), twin.until_event(twin.named(victim.name), "frozen")
    fleet.claim("it takes all of its steps", ours["steps"] == theirs["steps"] == 400, (ours, theirs))
    fleet.claim("its weights equal those of an uninterrupted run", ours["digest"] == theirs["digest"], (ours, theirs))


def wiped_in_training(stage):
    """A site loses its disk halfway through training, and goes on from a model that it fetches from its peers."""
    fleet = stage.fleet(sites=4, budget="20 models", duration_s=150)
    victim = stage.random.choice(fleet.sites)
    fleet.start()
    fleet.at(0.5)
    victim.restart_without_disk()
    fleet.until_event(victim, "up_to_date")
    fleet.until_event(victim, "frozen")


def bad_user_code(stage):
    """At four of six sites the user's code raises, hangs, makes NaN or explodes. All go on keeping and voting."""
    fleet = stage.fleet(sites=6, sabotage=SABOTAGE, duration_s=100, steps=100)
    victims = [fleet.sites[index] for index in SABOTAGE]
    raises, hangs, *unsound = victims
    fleet.note("sabotage", *victims)
    fleet.start()
    fleet.at(1, plus_s=-1)
    said = {site: site.status()["trainer"] for site in fleet.sites}
    fleet.claim("status shows the exception", "gearbox log" in str(said[raises]["problem"]), said[raises])
    fleet.claim("status shows the hang", said[hangs]["state"] == "stalled", said[hangs])
    for site in unsound:
        fleet.claim("status shows the rollback", said[site]["rollbacks"], said[site])
    for site in fleet.others(victims):
        fleet.claim("nothing bad spreads", not said[site]["rollbacks"] and said[site]["loss"] < 1.3, said[site])
    fleet.until_finished(fleet.sites)
    for site in victims:
        fleet.claim("it keeps for its peers", site.events("holding"), site)
        frozen, last = site.events("frozen"), int(SABOTAGE[fleet.sites.index(site)].split()[1])
        if site is hangs:
            reasons = [event["reason"] for event in site.events("excluded")]
            fleet.claim("it has hardly trained, and gives way", not frozen and "training" in str(reasons), reasons)
        else:
            is_sound = frozen and 0 < frozen[0]["steps"] <= last
            fleet.claim("it contributes its last sound checkpoint", is_sound, (site, frozen))


SCENARIOS = [killed_in_training, wiped_in_training, bad_user_code]
