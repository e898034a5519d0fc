"""What stories of aligning are told with."""

from simulator.plans import HOUR_S
from skerry.fleet.cells import Topology
from skerry.merge.align.turns.tree import Tree
from tests.simulator.telling import DAY_S, contributors, story

PASSES = 32


def aligning(sites=12, **setting):
    return story(sites, **{"passes": PASSES, **setting})


def leave_no_spare_time(monkeypatch):
    """So the passes go on at once without a heavy site."""
    monkeypatch.setattr("skerry.merge.align.holding.Holding.left_s", lambda _: 0)


def align_of(fleet, site):
    return fleet.machines[site].incarnation.site.align


def log_of(fleet, site):
    return align_of(fleet, site).rounds.log


def heard(fleet, site):
    """For each pass that the site's trainer has applied, the fewest sites in any slice."""
    return fleet.machines[site].incarnation.learner.heard


def run_to_turn(fleet, number):
    """Returns the members of its first cell."""

    def begun():
        return [event for event in fleet.events("turn") if event.fields["number"] == number]

    assert fleet.run_until(begun, within_s=DAY_S)
    return fleet.topology.cells[begun()[0].fields["cells"][0]]


def run_to_pass(fleet, passes, site=0):
    """Of the site's present turn, or else of its first."""
    assert fleet.run_until(lambda: fleet.events("turn", site), within_s=DAY_S)
    deadline_s = fleet.now_s + DAY_S
    while log_of(fleet, site).end.passes < passes:
        fleet.run_for(0.01)
        assert fleet.now_s < deadline_s


def root_of(fleet, site=0):
    """Of the first slice of the round that the site is at."""
    size, turn = fleet.plan.align.sums.each_pass, align_of(fleet, site).rounds.turn
    topology = Topology(tuple(fleet.plan.cells[cell] for cell in turn.cells))
    tree = Tree(topology, (), (), len(log_of(fleet, site)), 0, size.slices, size.fan_in)
    return next(each for cell in topology.cells for each in cell if not list(tree.ancestors(each)))


def sealed(fleet):
    """The correction, once every running site has it."""
    contributors(fleet)
    (correction,) = fleet.finals[0].manifest.corrections
    return correction


def planned_passes(fleet):
    return fleet.plan.align.sums.passes(len(fleet.plan.cells))


def has_all_passes(fleet, but=3):
    return sealed(fleet).passes >= planned_passes(fleet) - but and not fleet.finals[0].manifest.cut_short


def duration_s(fleet):
    return fleet.events("aligned")[0].time_s - fleet.events("averaged")[0].time_s


def run_until_absent(fleet, sites):
    """In the log of site 0."""
    deadline_s = fleet.now_s + HOUR_S
    while log_of(fleet, 0).end.absent != set(sites):
        fleet.run_for(0.1)
        assert fleet.now_s < deadline_s
