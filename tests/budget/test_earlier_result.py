"""What last month's result may cost this month's run."""

import pytest
from msgspec.structs import replace

from skerry.budget.ledger import Ledger
from skerry.budget.meter import Purpose
from tests.budget.test_ledger import BUDGET, PLAN, spend_all


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="last month's observer has no allowance of its own")
def test_downloads_of_an_earlier_result_leave_aligning_its_bytes():
    ledger = Ledger(replace(PLAN, align_bytes=20_000), BUDGET)
    spend_all(ledger, Purpose.EARLIER_RUN, bulk=True)
    assert ledger.align_room >= 20_000
