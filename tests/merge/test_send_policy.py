import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.merge.keeping.send_policy import Claim, Debts, held_back_bytes

COPY = 1000  # the bytes of one contribution
AMOUNTS = st.integers(0, 4 * COPY)
DEBTS = st.builds(Debts, last_copies=AMOUNTS, own=AMOUNTS, rescues=AMOUNTS, share=AMOUNTS)


def allowed(room_bytes, debts, cell_is_short=False):
    return {claim for claim in Claim if held_back_bytes(claim, debts, COPY, cell_is_short=cell_is_short) < room_bytes}


@pytest.mark.parametrize(
    ("room_bytes", "refused"),
    [
        (6000, set()),
        (5000, {Claim.RESTORE, Claim.RELAY}),
        (3000, {Claim.RESTORE, Claim.RELAY, Claim.STAND_IN}),
        (1500, {Claim.RESTORE, Claim.RELAY, Claim.STAND_IN, Claim.SHARE, Claim.RESCUE}),
    ],
)
def test_as_bytes_run_out_the_own_contribution_is_sent_to_the_last(room_bytes, refused):
    assert allowed(room_bytes, Debts(own=2000, share=2200)) == set(Claim) - refused


def test_when_most_members_are_short_the_sum_comes_before_the_own_copies():
    assert Claim.OWN not in allowed(2000, Debts(own=2000, share=2200), cell_is_short=True)


def test_likely_restarts_put_off_only_the_copies_that_the_merge_can_do_without():
    assert allowed(6000, Debts(own=2000, share=2200, restarts=1000)) == set(Claim) - {Claim.RELAY, Claim.RESTORE}


def test_the_last_copy_of_a_decided_contribution_comes_before_all_else():
    assert allowed(900, Debts(last_copies=1000, own=2000, share=2200)) == {Claim.LAST_COPY}


def test_a_rescue_is_begun_only_with_room_for_all_of_it_and_for_the_own_copies():
    debts = Debts(own=1000, rescues=1000, share=2200)
    assert Claim.RESCUE not in allowed(2400, debts)
    assert Claim.RESCUE in allowed(2600, debts)


@settings(derandomize=True)
@given(DEBTS, st.booleans(), st.sampled_from(Claim))
def test_no_lesser_claim_touches_the_bytes_for_last_copies_or_the_own_contribution(debts, cell_is_short, claim):
    owed_bytes = {Claim.LAST_COPY: 0, Claim.OWN: debts.last_copies}.get(claim, debts.last_copies + debts.own)
    assert held_back_bytes(claim, debts, COPY, cell_is_short=cell_is_short) >= owed_bytes
