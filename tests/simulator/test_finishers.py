"""Which sites the seal takes to have shaped the last passes."""

import pytest

from skerry.formats.align_messages import Total
from skerry.merge.align.turns.log import Log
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


def finishers_after(passes):
    """Of five sites. Each pass is the sites that add to it, and what else its total says."""
    log = Log(None, 0, frozenset(range(5)), frozenset())
    log.append([Total(b"", b"", 99, toggled=tuple(range(5)))])
    for adders, news in passes:
        log.append([Total(b"x", log.end.lineage, 99, toggled=tuple(sorted(log.end.adders ^ adders)), **news)])
    return set(log.end.finishers)


ALL, OTHERS = set(range(5)), {0, 1, 2}


@pytest.mark.parametrize("reason", ["saving", "slow"])
@pytest.mark.parametrize("since", [1, 6, 16])
def test_sites_that_gathered_their_gradients_stay_finishers_when_they_add_to_every_pass_again(reason, since):
    toggle = {reason: (3,) if reason == "slow" else (3, 4)}  # over a quarter of the links are never slow
    rest = ALL - set(toggle[reason])
    gathering = [(ALL, toggle), *[(rest, {})] * 7, (ALL, {}), *[(rest, {})] * 7, (ALL, toggle)]
    assert finishers_after(gathering + [(ALL, {})] * (since - 1)) == ALL


@pytest.mark.parametrize(
    "first",
    [[(OTHERS, {"slow": (3,)})], [(ALL, {"slow": (3,)}), (OTHERS, {"missing": (3,)}), (OTHERS, {"back": (3,)})]],
    ids=["it was still fetching", "it was away"],
)
def test_a_slow_site_that_took_no_gradients_does_not_become_a_finisher_by_one_addend(first):
    assert finishers_after([*first, *[(OTHERS, {})] * 14, (ALL, {"slow": (3,)})]) == OTHERS
