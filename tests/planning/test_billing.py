import pytest

from skerry.budget.ledger import Ledger
from skerry.budget.meter import Purpose
from skerry.daemon.rounded_model import affordable_bits
from skerry.fleet.config import load_fleet
from skerry.net.transport import Refusal
from skerry.ops.pinning import pinned
from tests.fleets import write_fleet
from tests.ops.projects import skerry, skerry_json

BUDGET_BYTES = 8_000_000


def fleet(folder, budget="8 MB", **tables):
    return write_fleet(folder, 8, "1h", run={"budget": budget}, **tables)


def test_the_plan_shows_the_bill_for_one_direction_and_for_both(tmp_path):
    path = fleet(tmp_path, link={"price": "$1000/GB"})
    bill = skerry_json("plan", path)["bill"]
    assert (bill["at_most"], bill["sent"]["at_most"], bill["both"]["at_most"]) == pytest.approx((64, 64, 128))
    assert "for both directions, and at most 128.00" in " ".join(skerry("plan", path).split())


def test_billing_both_ways_fits_both_in_the_budget(tmp_path):
    plan = skerry_json("plan", fleet(tmp_path, link={"price": "$1000/GB", "billing": "both"}))
    assert plan["sent_bytes"] + plan["received_bytes"] < 2 * plan["send_limit_bytes"] == plan["budget_bytes"]
    assert (plan["budget_bytes"], plan["bill"]["at_most"]) == (BUDGET_BYTES, pytest.approx(64))


def test_a_refusal_names_a_budget_that_pays_for_both_directions(tmp_path):
    refusal = skerry("plan", fleet(tmp_path, "300 kB", link={"billing": "both"}), status=2)
    least = refusal.split("at least ")[1].split(" (")[0]
    skerry("plan", fleet(tmp_path, least, link={"billing": "both"}))


def test_an_overlays_own_bytes_come_off_what_a_site_may_send(tmp_path):
    plan = skerry_json("plan", fleet(tmp_path, overlay={"relays": ["192.0.2.1:4242"]}))
    assert plan["overlay_bytes"] > 3600 / 25 * 135
    assert plan["send_limit_bytes"] + plan["overlay_bytes"] == plan["budget_bytes"] == BUDGET_BYTES


@pytest.mark.parametrize("core", [True, False])
def test_the_observers_allowance_pays_for_a_snapshot(tmp_path, core):
    tables = {"run": {"task": "skerry.tasks.turbine", "budget": "5 models"}, "link": {"packet_overhead": "80 B"}}
    plan = pinned(load_fleet(write_fleet(tmp_path, 96, "6h", gossip={"core": core}, **tables)), tmp_path).plan
    assert affordable_bits(plan, Ledger(plan.budget, plan.sites[0].budget_bytes)) >= 1.75


def test_snapshots_stay_within_the_allowance_once_the_site_has_the_average(tmp_path):
    plan = pinned(load_fleet(fleet(tmp_path)), tmp_path).plan
    ledger = Ledger(plan.budget, BUDGET_BYTES)
    ledger.start_aligning()
    assert affordable_bits(plan, ledger)
    ledger.charge(plan.budget.observer_bytes, Purpose.OBSERVER)
    with pytest.raises(Refusal, match="allowance"):
        affordable_bits(plan, ledger)
