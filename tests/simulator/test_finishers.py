"""Which sites the seal takes to have shaped the last passes."""

from skerry.merge.seal.verdict import UNCOVERED
from tests.simulator.telling import run_to
from tests.simulator.turns import aligning, leave_no_spare_time, log_of, run_to_pass


def test_a_site_that_adds_to_one_late_pass_and_does_not_score_counts_as_unseen(monkeypatch):
    leave_no_spare_time(monkeypatch)
    with aligning(4, passes=48) as (fleet, trouble):
        fleet.loss = lambda passes: 0.9
        run_to_pass(fleet, 2)
        heal = trouble.isolate([3])
        run_to_pass(fleet, 24)
        heal()
        fleet.machines[3].incarnation.ask(lambda site: site.peers.probe_again())
        while 3 not in log_of(fleet, 0).end.adders:
            fleet.run_for(0.1)
            assert not fleet.events("aligned")
        heal, last = trouble.isolate([3]), log_of(fleet, 0).end.passes
        run_to(fleet, "finished", site=0)
        heal()
        assert last > 48 - 16 and fleet.finals[0].manifest.cut_short == UNCOVERED
