"""Sites that are cut off, and links that lose packets."""

import time


def holders_cut_off(stage):
    """All four holders of a saved contribution are cut off. The merge waits and names them, until one returns."""
    fleet = stage.fleet(sites=12, precision="lossless", budget="14 models", duration_s=100)
    fleet.start()
    fleet.at(1)
    saved = fleet.first_event("saved")
    names = [saved["site"], *saved["keepers"]]
    holders = [fleet.named(name) for name in names]
    fleet.cut_off(holders)
    rest = fleet.others(holders)

    def names_them(site):
        return any(set(names) <= set(wait["sites"]) for wait in site.status()["site"]["waiting"])

    fleet.until("a site names all four holders", lambda: any(map(names_them, rest)))
    time.sleep(fleet.settings.grace_s)
    fleet.claim("nobody has the average without the holders", not any(site.averaged for site in fleet.sites))
    shown = [line for line in fleet.ashore("status").stdout.split("No answer")[:1] if "Waiting" in line]
    fleet.claim("the observer is told who is needed", shown and all(name in shown[0] for name in names), shown)
    back = holders.pop(stage.random.randrange(1, 4))
    fleet.cut_off(holders)
    fleet.until_finished([*rest, back])
    fleet.heal()


def minority_cut_off(stage):
    """A minority of each cell is cut off before the cutoff. The rest finish, and it returns to exit with 3."""
    fleet = stage.fleet(sites=10, cell_size=5, linger_s=45)
    minority = stage.random.sample(fleet.cells[0], 2) + stage.random.sample(fleet.cells[1], 1)
    fleet.start()
    fleet.at(0.7)
    fleet.partition(fleet.others(minority), minority)
    fleet.until_finished(fleet.others(minority))
    for site in minority:
        outcome = site.status()["site"]["outcome"]
        fleet.claim("a cut-off site does not guess", outcome == "unknown" and not site.averaged, outcome)
    fleet.heal()
    fleet.until("the nodes exit by themselves", lambda: not any(site.running for site in fleet.sites))
    for site in minority:
        fleet.claim("a site that was cut off exits with 3", site.process.returncode == 3, site)


def even_split(stage):
    """A cell is split in half from training until long after the run should have ended. Nobody finishes meanwhile."""
    fleet = stage.fleet(sites=6)
    half = stage.random.sample(fleet.sites, 3)
    fleet.start()
    fleet.at(0.8)
    fleet.partition(fleet.others(half), half)
    fleet.at_planned_seal(plus_s=3 * fleet.settings.grace_s)
    fleet.claim("nobody decides without a quorum", not any(site.events("decided") for site in fleet.sites))
    fleet.claim("nobody has the average without a quorum", not any(site.averaged for site in fleet.sites))
    fleet.heal()


def broken_links(stage):
    """From before the cutoff, one site cannot hear two others, and a pair cannot talk. No one else is excluded."""
    fleet = stage.fleet(sites=7)
    deaf, one, two, left, right = stage.random.sample(fleet.sites, 5)
    fleet.start()
    fleet.at(0.8)
    links = [(one, deaf), (two, deaf), (left, right), (right, left)]
    stage.network.cut([(a.host, b.host) for a, b in links])
    fleet.note("deaf", deaf)
    fleet.until_finished(fleet.sites)


def loss_and_outage(stage):
    """With 5% of packets lost and 5 models of budget, every link goes down mid-merge for a minute and a half."""
    fleet = stage.fleet(sites=8, cell_size=4, budget="5 models", precision="6 bits")
    stage.network.lose(5)
    fleet.start()
    fleet.at(1)
    fleet.first_event("holding")
    fleet.cut_off(fleet.sites)
    before = [site.host.sent_bytes() for site in fleet.sites]
    time.sleep(90)
    cost = max(site.host.sent_bytes() - sent for site, sent in zip(fleet.sites, before, strict=True))
    fleet.claim("waiting is nearly free", cost < 0.1 * fleet.plan["sites"][0]["budget_bytes"], f"{cost} bytes")
    fleet.heal()


def flapping(stage):
    """On the least budget, with 10% of packets lost, a site's link goes up and down. Budgets hold, and all finish."""
    fleet = stage.fleet(sites=6, budget="3 models", precision="6 bits")
    stage.network.lose(10)
    victim = stage.random.choice(fleet.sites)
    fleet.start()
    fleet.at(0.2)
    while fleet.elapsed_s() < fleet.planned_seal_s() + 30:
        fleet.cut_off([victim])
        time.sleep(stage.random.uniform(1, 9))
        fleet.heal()
        time.sleep(stage.random.uniform(1, 3))


def trickle(stage):
    """From before the cutoff, one site's link has 1% of its speed. The others contribute, and finish without it."""
    fleet = stage.fleet(sites=6)
    slow = stage.random.choice(fleet.sites)
    fleet.start()
    fleet.at(0.8)
    fleet.note("slow", slow)
    stage.network.shape(slow.host, fleet.settings.kbit_s // 100)
    fleet.until_finished(fleet.others([slow]))
    stage.network.shape(slow.host, fleet.settings.kbit_s)


SCENARIOS = [trickle, flapping, loss_and_outage, holders_cut_off, minority_cut_off, even_split, broken_links]
