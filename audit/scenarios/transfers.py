"""Connections that break in the middle of a piece, again and again."""

import time

# Pieces of 80 kB, or some 55 packets, so that nearly every break falls inside one.
LARGE_PIECES = {"width": 768, "precision": "lossless", "budget": "14 models", "kbit_s": 8000, "duration_s": 120}


def claim_breaks(fleet, count, least):
    fleet.claim(f"at least {least} transfers were broken", count >= least, count)


def resets(stage):
    """From the start, one full packet in 150 draws a reset. All contribute, and the average is exact."""
    fleet = stage.fleet(sites=8, cell_size=4, **LARGE_PIECES)
    stage.network.reset_transfers(one_in=150)
    fleet.start()
    fleet.at(1)
    before = stage.network.broken_transfers()
    fleet.until_finished(fleet.sites)
    claim_breaks(fleet, stage.network.broken_transfers() - before, least=200)


def black_holes(stage):
    """In the merge, one full packet in 1,000 is the last that its connection carries, and neither end is told."""
    fleet = stage.fleet(sites=6, **LARGE_PIECES)
    fleet.start()
    fleet.at(1)
    stage.network.forget_transfers(one_in=1000)
    fleet.until_finished(fleet.sites)
    claim_breaks(fleet, stage.network.broken_transfers(), least=20)


def aborts_and_crashes(stage):
    """On 5 models, some site's connections are all aborted twice a second. Two sites crash while they serve pieces."""
    fleet = stage.fleet(sites=8, width=1024, budget="5 models", kbit_s=4000, duration_s=120)
    crashes = dict(zip(stage.random.sample(fleet.sites, 2), ("holding", "manifest"), strict=True))
    fleet.start()
    fleet.at(1)
    aborted = 0

    def strike():
        nonlocal aborted
        aborted += stage.random.choice(fleet.sites).host.abort_connections()
        for site in [site for site, kind in crashes.items() if site.events(kind)]:
            site.restart()
            del crashes[site]
        time.sleep(0.5)
        return all(site.finished for site in fleet.sites)

    fleet.until("all finish", strike)
    claim_breaks(fleet, aborted, least=50)


def running_dry(stage):
    """On the least budget, packets of 36 bytes make the merge cost too much. The cap holds on bytes really sent."""
    fleet = stage.fleet(sites=6, width=768, budget="2.5 models", precision="6 bits", kbit_s=4000, gossip="none")
    fleet.note("drained", *fleet.sites)
    fleet.start()
    fleet.at(1, plus_s=-2)
    stage.network.clamp_segments(size_bytes=48)
    for site in fleet.sites:
        site.host.abort_connections()
    fleet.at_planned_seal(plus_s=120)
    shares = [site.host.sent_bytes() / fleet.plan["sites"][0]["budget_bytes"] for site in fleet.sites]
    fleet.claim("the cap bit", max(shares) > 0.9, shares)
    for site in fleet.sites:
        if not site.finished:
            status = site.status()["site"]
            fleet.claim("a site without the model says what it waits for", status["waiting"], status)
            site.kill()


SCENARIOS = [black_holes, running_dry, resets, aborts_and_crashes]
