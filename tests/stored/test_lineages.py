"""A copied round must get the lineage that it has in the peer's log, whichever release wrote it."""

import asyncio

from skerry.formats.align_messages import Baton, Handover, Total
from skerry.merge.align.turns.log import Log


def test_copied_rounds_have_the_lineage_that_release_0_5_0_gave_them():
    log = Log(None, 0, frozenset(range(4)), frozenset())
    log.append([Total(b"", b"", 3, toggled=(0, 1, 2), missing=(3,))])
    log.append([Total(b"x", log.end.lineage, 1), Total(b"y", log.end.lineage, 1, back=(3,))])
    log.append([Total(b"", log.end.lineage, 0, baton=Baton(1, Handover(), None))])
    assert log.end.lineage.hex() == "ae607a8388c151a9"


def test_rounds_are_read_back_with_their_links():
    log = Log(None, 0, frozenset(range(4)), frozenset())
    log.append(first := [Total(b"x", b"", 9), Total(b"y", b"", 9, links=((0, 1),))])
    for left in range(8, 0, -1):  # until the first is no longer in memory
        log.append([Total(b"x", log.end.lineage, left)])
    assert asyncio.run(log.totals(0)) == first


def test_a_turn_that_release_0_7_0_logged_under_churn_keeps_its_roll_calls():
    """That release called the roll whenever many had left, which a churning turn no longer does."""
    log = Log(None, 0, frozenset(range(12)), frozenset())
    log.append([Total(b"", b"", 9, toggled=tuple(range(12)))])
    for site in range(4):
        log.append([Total(b"x", log.end.lineage, 9 - site, missing=(site,))] * 2)
    assert log.end.is_roll_call
    assert log.end.lineage.hex() == "dc1171fdd8b8a500"
