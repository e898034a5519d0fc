import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from skerry.budget.ledger import Ledger
from skerry.budget.meter import Purpose
from skerry.formats.plan import BudgetPlan

BUDGET = 100_000
PLAN = BudgetPlan(
    margin_bytes=2000, last_reserve_bytes=4000, merge_bytes=50_000, observer_bytes=1000, tranche_bytes=5000
)


def spend_all(ledger, purpose, bulk):
    while ledger.affords(10, purpose, bulk=bulk):
        ledger.charge(10, purpose)


def test_gossip_strangers_and_the_observer_cannot_touch_the_merge():
    ledger = Ledger(PLAN, BUDGET)
    for purpose in (Purpose.STRANGERS, Purpose.GOSSIP, Purpose.OBSERVER):
        spend_all(ledger, purpose, bulk=False)
    ledger.start_merge()
    assert ledger.affords(1, Purpose.OBSERVER, bulk=False)
    spend_all(ledger, Purpose.OBSERVER, bulk=False)
    assert ledger.this_incarnation[Purpose.OBSERVER] == PLAN.observer_bytes
    assert ledger.affords(PLAN.merge_bytes, Purpose.SUM, bulk=True)


def test_redials_cost_gossip_nothing_until_they_have_taken_a_little_from_aligning():
    def room_bytes(upkeep_bytes):
        ledger = Ledger(replace(PLAN, align_bytes=20_000), BUDGET)
        ledger.charge(upkeep_bytes, Purpose.UPKEEP)
        spend_all(ledger, Purpose.GOSSIP, bulk=True)
        return ledger.this_incarnation[Purpose.GOSSIP], ledger.align_room

    assert [room_bytes(amount) for amount in (0, 1000, 5000)] == [(23_000, 20_000), (23_000, 19_000), (19_200, 18_800)]


def test_a_site_out_of_bulk_bytes_can_still_vote():
    ledger = Ledger(PLAN, BUDGET)
    spend_all(ledger, Purpose.SPREAD, bulk=True)
    assert ledger.affords(PLAN.last_reserve_bytes, Purpose.DECIDE, bulk=False)
    assert not ledger.affords(PLAN.last_reserve_bytes + 1, Purpose.DECIDE, bulk=False)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.one_of(st.integers(1, 9000), st.sampled_from(["intact", "empty", "old"])), max_size=80))
def test_no_history_of_restarts_forgets_bulk_bytes(history):
    ledger, disks, cell, sent = Ledger(PLAN, BUDGET), [0], 0, 0
    for step in history:
        if isinstance(step, str):
            ledger = Ledger(PLAN, BUDGET)
            ledger.open({"intact": disks[-1], "empty": 0, "old": disks[len(disks) // 2]}[step], {})
            ledger.catch_up(cell)
        elif ledger.affords(step, Purpose.SUM, bulk=True):
            if mark := ledger.next_reservation(0):
                ledger.reserved = mark
                disks.append(mark)
            if mark := ledger.next_tranche(step):
                cell = ledger.witnessed = mark
            assert ledger.covers(step, bulk=True)
            ledger.charge(step, Purpose.SUM)
            sent += step
        assert sent <= ledger.spent <= BUDGET - PLAN.margin_bytes


def test_the_allowance_for_a_lost_disk_does_not_make_the_next_tranche_larger():
    def first_tranche_bytes(ledger):
        ledger.catch_up(20_000)
        return ledger.next_tranche(0) - ledger.spent

    intact = Ledger(PLAN, BUDGET)
    intact.open(20_000, {})
    assert first_tranche_bytes(Ledger(PLAN, BUDGET)) == first_tranche_bytes(intact)


def test_spare_bytes_end_where_those_of_aligning_latecomers_and_fetch_begin():
    def take_spare(purpose):
        while ledger.spares(10, purpose):
            ledger.charge(10, purpose)

    plan = replace(PLAN, align_bytes=20_000, seal_bytes=3000)
    ledger = Ledger(plan, BUDGET)
    for purpose in (Purpose.UPKEEP, Purpose.OBSERVER):
        take_spare(purpose)
    assert ledger.align_room >= 0.94 * plan.align_bytes
    ledger.start_aligning()
    assert not ledger.spares(10, Purpose.OBSERVER) and ledger.affords(4000, Purpose.OBSERVER, bulk=False)
    ledger.finish()
    ledger.prepay(30_000)
    take_spare(Purpose.OBSERVER)
    assert ledger.bulk_room >= 30_000 + plan.seal_bytes + plan.merge_bytes // 4


@pytest.mark.parametrize("seal_bytes", [0, 30_000])
def test_an_earlier_runs_model_leaves_a_finished_site_one_download_of_its_own(seal_bytes):
    ledger = Ledger(replace(PLAN, seal_bytes=seal_bytes), BUDGET)
    ledger.finish()
    ledger.prepay(ledger.bulk_room // 2)
    while ledger.affords(10, Purpose.EARLIER_RUN, bulk=True):
        ledger.charge(10, Purpose.EARLIER_RUN)
    assert ledger.bulk_room == pytest.approx(max(seal_bytes, PLAN.merge_bytes // 4), abs=10)


def test_repeated_downloads_by_the_observer_leave_the_bytes_of_aligning_and_of_a_latecomer():
    def download_all():
        before_bytes = ledger.spent
        while ledger.affords(10, Purpose.OBSERVER, bulk=True):
            ledger.charge(10, Purpose.OBSERVER)
        return ledger.spent - before_bytes

    plan = replace(PLAN, merge_bytes=20_000, seal_bytes=8000)
    ledger = Ledger(plan, BUDGET)
    ledger.start_aligning()
    assert download_all() == plan.observer_bytes + plan.seal_bytes
    ledger.charge(ledger.align_room - 12_000, Purpose.PASSES)
    ledger.finish()
    assert download_all() == 12_000 and ledger.bulk_room == plan.seal_bytes


def test_a_site_that_the_seal_has_left_without_bulk_bytes_still_sends_its_summary():
    ledger = Ledger(replace(PLAN, merge_bytes=20_000, seal_bytes=8000), BUDGET)
    ledger.start_aligning()
    spend_all(ledger, Purpose.SEAL, bulk=True)
    ledger.finish()
    spend_all(ledger, Purpose.OBSERVER, bulk=False)
    assert ledger.this_incarnation[Purpose.OBSERVER] == PLAN.observer_bytes
    assert ledger.affords(PLAN.last_reserve_bytes // 2, Purpose.DECIDE, bulk=False)


def test_the_observers_first_download_of_the_final_model_may_take_a_sites_last_bytes():
    ledger = Ledger(plan := replace(PLAN, merge_bytes=20_000, seal_bytes=8000), BUDGET)
    ledger.start_aligning()
    ledger.charge(plan.observer_bytes + plan.seal_bytes, Purpose.OBSERVER)
    ledger.charge(ledger.align_room, Purpose.PASSES)
    ledger.finish()
    assert ledger.affords(plan.seal_bytes, Purpose.OBSERVER, bulk=True)


@pytest.mark.parametrize(("stage", "left_bytes"), [(Ledger.start_aligning, 20_000), (Ledger.finish, 8000)])
def test_looks_do_not_use_up_the_observers_first_download_and_it_gets_only_one(stage, left_bytes):
    ledger = Ledger(plan := replace(PLAN, merge_bytes=20_000, seal_bytes=8000), BUDGET)
    stage(ledger)
    ledger.charge(plan.observer_bytes + 2 * plan.seal_bytes, Purpose.OBSERVER)
    ledger.charge(ledger.bulk_room - left_bytes, Purpose.PASSES)
    assert not ledger.affords(1, Purpose.OBSERVER, bulk=True)
    ledger.begin_download()
    assert ledger.affords(plan.seal_bytes, Purpose.OBSERVER, bulk=True)
    ledger.charge(plan.seal_bytes // 2, Purpose.OBSERVER)
    ledger.begin_download()
    assert not ledger.affords(plan.seal_bytes // 2 + 1, Purpose.OBSERVER, bulk=True)


@pytest.mark.parametrize(("spent", "is_short"), [(60_000, False), (85_000, True)])
def test_a_site_that_restarts_in_the_passes_does_not_count_its_commit_twice(spent, is_short):
    ledger = Ledger(replace(PLAN, align_bytes=30_000), BUDGET)
    ledger.open(spent, {Purpose.STORE: 50_000, Purpose.PASSES: spent - 50_000})
    assert ledger.is_short == is_short
