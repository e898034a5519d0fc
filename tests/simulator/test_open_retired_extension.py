"""An open bug: a site without its disk learns what it has spent from one member, and its budget only from several."""

import pytest

from simulator.orders import give
from skerry.cell.order_log import OrderLog
from tests.simulator.telling import DAY_S, status
from tests.simulator.test_extending import KINDS, at_progress, raised

SILENCED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="over its first cap, it can call nobody else")


@pytest.mark.parametrize("is_retired", [False, pytest.param(True, marks=SILENCED)])
def test_a_site_that_loses_its_disk_learns_an_extension_whose_key_was_retired(monkeypatch, is_retired):
    def with_the_key_retired(log, context, control_db, _, is_for_this_run, original=OrderLog.__init__):
        original(log, context, control_db, lambda _: False, is_for_this_run)

    with at_progress(0.5, **KINDS["whole"]) as (fleet, trouble):
        give(fleet, 3, order := raised(fleet, 2))
        assert fleet.run_until(lambda: status(fleet, 2).bytes_spent > 1.2 * fleet.plan.sites[2].budget_bytes, DAY_S)
        with monkeypatch.context() as patches:
            if is_retired:
                patches.setattr(OrderLog, "__init__", with_the_key_retired)
            trouble.crash(2, power_loss=True, disk="empty")()
            fleet.run_for(1800)
        found = status(fleet, 2)
        trouble.crash(2, power_loss=True, disk="empty")()  # so that the story can end
    assert found.budget_bytes == order.budget_bytes
