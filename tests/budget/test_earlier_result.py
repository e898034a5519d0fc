"""What last month's result may cost this month's run."""

import asyncio

import msgspec
from msgspec.structs import replace

from skerry.budget.ledger import Ledger
from skerry.budget.meter import Purpose
from skerry.daemon import earlier_runs
from skerry.formats.messages import Pull
from skerry.formats.plan import OBSERVER
from skerry.formats.series import TOTALS_PREFIX
from tests.budget.test_ledger import BUDGET, PLAN, spend_all


def test_downloads_of_an_earlier_result_leave_aligning_its_bytes():
    ledger = Ledger(replace(PLAN, align_bytes=20_000), BUDGET)
    spend_all(ledger, Purpose.EARLIER_OBSERVER, bulk=True)
    assert ledger.align_room >= 20_000
    assert ledger.affords(PLAN.merge_bytes // 4, Purpose.EARLIER_RUN, bulk=True)


def test_the_first_of_them_is_served_even_once_gossips_bytes_are_spent():
    ledger = Ledger(replace(PLAN, align_bytes=20_000), BUDGET)
    spend_all(ledger, Purpose.GOSSIP, bulk=True)
    spend_all(ledger, Purpose.EARLIER_OBSERVER, bulk=True)
    assert ledger.by_purpose()[Purpose.EARLIER_OBSERVER] == PLAN.merge_bytes // 4


def test_a_site_charges_the_observers_pulls_to_that_allowance_and_a_latecomers_not(tmp_path, monkeypatch):
    monkeypatch.setattr(earlier_runs, "read_values", lambda *_: [b"piece"])
    pull = msgspec.msgpack.encode(Pull(TOTALS_PREFIX, [0], hold_s=0))
    for caller, purpose in (OBSERVER, Purpose.EARLIER_OBSERVER), (0, Purpose.EARLIER_RUN):
        answer = asyncio.run(earlier_runs._receive(tmp_path, "", tmp_path, caller, pull))
        assert (answer.purpose, answer.bulk) == (purpose, True)
