"""The fleets whose aligning is struck, their fault-free twins, and what those stories share."""

LONG_STAGE = {"budget": "12 models", "kbit_s": 600, "round_trip_s": 0.01, "duration_s": 130, "align_s": 60}
LONG_STAGE |= {"skewed": True, "lead_s": 30}
ONE_CELL = LONG_STAGE | {"sites": 8}
TWO_CELLS = LONG_STAGE | {"sites": 12, "cell_size": 6}
TURNS = LONG_STAGE | {"sites": 12, "cell_size": 4, "laps": 2}
VISITS = LONG_STAGE | {"sites": 12, "cell_size": 4, "whole": True, "kbit_s": 2000, "duration_s": 200, "align_s": 140}


def in_passes(stage, fleet, sites=None, more=8):
    """Wait until these sites have seen some more passes, and return how many they then have."""
    sites = sites or fleet.sites
    fleet.at(1)
    passes = max(site.passes() for site in sites) + stage.random.randint(more, 2 * more)
    fleet.until(f"pass {passes}", lambda: any(site.passes() >= passes or site.events("aligned") for site in sites))
    fleet.claim("the fleet is still aligning", not any(site.events("aligned") for site in sites), passes)
    return max(site.passes() for site in sites)


def claim_goes_on(fleet, sites, passes):
    """These sites went on well past that many passes, and the fleet sealed a correction that they all shaped."""
    fleet.until_finished(sites)
    corrections = sites[0].manifest().get("corrections") if sites[0].finished else None
    fleet.claim("a correction is sealed", corrections)
    for entry in corrections or ():
        fleet.claim(f"the passes go on after pass {passes}", entry["passes"] > passes + 5, entry)
        fleet.claim(f"{sites} shaped it", {site.name for site in sites} <= set(entry["shaped_by"]), entry)


def claim_whole(fleet, sites, passes):
    """A fault that heals costs time, and nothing else."""
    claim_goes_on(fleet, sites, passes)
    manifest = sites[0].manifest() if sites[0].finished else {}
    fleet.claim("aligning is not cut short", not manifest.get("cut_short"), manifest.get("cut_short"))
    fleet.claim("nobody is excluded", not manifest.get("excluded"), manifest.get("excluded"))


def calm(stage, settings):
    fleet = stage.fleet(**settings)
    fleet.start()
    fleet.at(1)
    before = {site: site.sent_bytes() for site in fleet.sites}
    claim_whole(fleet, fleet.sites, passes=0)
    for site, sent in before.items():
        fleet.claim("the merge gets over half of the bytes", site.sent_bytes() > 2 * sent, (site, sent))


def calm_cell(stage):
    """One cell aligns without faults. Others with its settings must end within 2 points of it."""
    calm(stage, ONE_CELL)


def calm_cells(stage):
    """The same for two cells."""
    calm(stage, TWO_CELLS)


def calm_turns(stage):
    """The same for three cells that take turns."""
    calm(stage, TURNS)


def calm_visits(stage):
    """The same for three cells that make whole passes."""
    calm(stage, VISITS)


SCENARIOS = [calm_visits, calm_turns, calm_cells, calm_cell]
