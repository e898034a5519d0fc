"""Sites that die, freeze, restart together, or run twice."""

import time


def one_crash(stage):
    """One of four sites is killed just after saved, and returns with an empty disk."""
    fleet = stage.fleet(sites=4, grace_s=120, duration_s=215, gossip="none", skewed=True)
    fleet.start()
    fleet.at(1)
    fleet.named(fleet.first_event("saved")["site"]).restart_without_disk()


def death_after_saved(stage):
    """A site and two of its keepers die for good, without a reset, just after saved."""
    fleet = stage.fleet(sites=8, precision="lossless", budget="14 models", duration_s=100)
    fleet.start()
    fleet.at(1)
    saved = fleet.first_event("saved")
    dead = [fleet.named(name) for name in [saved["site"], *stage.random.sample(saved["keepers"], 2)]]
    fleet.cut_off(dead)
    for site in dead:
        site.kill()
    fleet.claim("the deaths came before the average", not any(site.averaged for site in fleet.sites))


def plain_merge(stage):
    """Without aligning, lossless contributions all differ. Transfers are reset, and a site dies just after saved."""
    fleet = stage.fleet(sites=8, cell_size=4, align=False, precision="lossless", budget="14 models")
    stage.network.reset_transfers(one_in=150)
    fleet.start()
    fleet.at(1)
    dead = fleet.named(fleet.first_event("saved")["site"])
    fleet.cut_off([dead])
    dead.kill()
    fleet.until_finished(fleet.sites)
    digests = {entry["digest"] for entry in fleet.others([dead])[0].manifest()["contributors"]}
    fleet.claim("the model is an average of eight different ones", len(digests) == 8, digests)


def fleet_restart(stage):
    """All sites are killed at once: in training, in the merge with a lost disk in each cell, and at the end."""
    fleet = stage.fleet(sites=8, cell_size=4, budget="10 models")

    def restart_all(losing_disks=()):
        fleet.power_cut(fleet.sites, dict.fromkeys(losing_disks))
        fleet.start()

    fleet.start()
    fleet.at(0.3)
    restart_all()
    fleet.at(1)
    fleet.first_event("saved")
    restart_all([stage.random.choice(cell) for cell in fleet.cells])
    fleet.until_finished(fleet.sites)
    restart_all()
    fetch = fleet.ashore("fetch", "--out", fleet.folder / "fetched", "--wait")
    fleet.claim("a restarted fleet serves the model", fetch.returncode == 0, fetch.stderr)
    for site in fleet.sites:
        fleet.until_event(site, "caught_up")


def blackout(stage):
    """On 5 models and the planner's own precision, all sites are killed at once, just as the manifest is known."""
    fleet = stage.fleet(sites=8, width=512, budget="5 models", precision=None, duration_s=100)
    fleet.start()
    fleet.at(1)
    fleet.first_event("manifest")
    fleet.power_cut(fleet.sites)
    fleet.claim("the blackout came before the average", not any(site.averaged for site in fleet.sites))
    fleet.start()


def later_blackout(stage):
    """The same, up to a second later: in the sum, as the average is written, or in the first pass."""
    fleet = stage.fleet(sites=8, width=512, budget="5 models", precision=None, duration_s=100)
    fleet.start()
    fleet.at(1)
    fleet.first_event("manifest")
    time.sleep(stage.random.uniform(0, 1))
    fleet.power_cut(fleet.sites)
    fleet.claim("the blackout came before anyone finished", not any(site.finished for site in fleet.sites))
    fleet.start()


def pauses_and_clocks(stage):
    """Sites freeze in training, across the cutoff and while storing. Others have clocks that are hours off."""
    fleet = stage.fleet(sites=10, cell_size=5)
    (brief, long, fast, *_), (storing, slow, *_) = (stage.random.sample(cell, 5) for cell in fleet.cells)
    fast.set_clock(3 * 3600)
    slow.set_clock(-5 * 3600)
    fleet.start()
    fleet.at(0.2)
    brief.pause()
    fleet.at(0.6)
    brief.resume()
    fleet.at(0.9)
    long.pause()
    fleet.until_event(storing, "frozen")
    time.sleep(stage.random.uniform(0, 2))
    storing.pause()
    fleet.until_finished(fleet.others([long, storing]))
    long.resume()
    storing.resume()
    for site in (fast, slow):
        error_s = site.status()["site"]["clock_error_s"]
        fleet.claim("a site knows that its clock is wrong", abs(error_s) > 3600, error_s)


def two_copies(stage):
    """A copy of a site's disk is started on a second machine: for one site in training, for another while storing."""
    fleet = stage.fleet(sites=8, cell_size=4, budget="10 models")
    early, late = (stage.random.choice(cell) for cell in fleet.cells)
    fleet.start()
    fleet.at(0.4)
    clones = [fleet.clone(early), fleet.clone(late)]
    clones[0].start()
    fleet.until_event(late, "frozen")
    clones[1].start()
    fleet.until_finished(fleet.sites + clones)
    for pair in zip((early, late), clones, strict=True):
        fleet.claim("one of two copies ends with the model", any(site.finished for site in pair), pair)


SCENARIOS = [
    fleet_restart,
    blackout,
    later_blackout,
    death_after_saved,
    pauses_and_clocks,
    two_copies,
    plain_merge,
    one_crash,
]
