"""The checkers can fail. Each bug is patched into the shipped code, and random seeds or a story must catch it."""

import asyncio
from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace

from simulator.broken import Broken
from simulator.scenario import draw_setting, run_seed
from simulator.stand_ins import SIGNATURE, StandInLearner
from skerry.budget.ledger import Ledger
from skerry.cell.clock import RunClock
from skerry.cell.memory import CellMemory
from skerry.cell.tally import Tally
from skerry.cell.voter import Voter
from skerry.formats.manifest import Exclusion, Seal
from skerry.merge.average import decide
from skerry.merge.average.commit import Commit
from skerry.merge.average.sum import Sum
from skerry.merge.keeping import placement
from skerry.merge.pieces import routes
from skerry.merge.pieces.piece_store import PieceStore
from skerry.merge.seal import canvass, proposer, ranking
from skerry.merge.seal.assessor import Assessor
from skerry.merge.seal.proposer import Proposer
from skerry.merge.seal.stage import Sealing
from tests.simulator import test_latecomers as late
from tests.simulator import test_sealing as sealing
from tests.simulator import test_stories as stories

SMALL_SEEDS = [seed for seed in range(400) if draw_setting(Random(seed)).sites <= 7]


def wrap(patch, owner, name, bug):
    """`bug` takes the original function, and then its arguments."""
    original = getattr(owner, name)
    patch.setattr(owner, name, lambda *args, **options: bug(original, *args, **options))


def acknowledge_before_fsync(patch):
    cache = {}

    async def put(original, piece_store, series, pieces):
        if not series.startswith("copy/") or series.startswith(f"copy/{piece_store._context.me}/"):
            return await original(piece_store, series, pieces)
        cache.setdefault((piece_store, series), {}).update(pieces)
        piece_store.held[series].update(pieces)
        piece_store.changed[series].fire()
        asyncio.get_running_loop().call_later(
            30, lambda: piece_store._context.tasks.spawn(original(piece_store, series, pieces))
        )

    async def get(original, piece_store, series, pieces):
        if cached := cache.get((piece_store, series)):
            return {piece: cached[piece] for piece in pieces if piece in cached}
        return await original(piece_store, series, pieces)

    wrap(patch, PieceStore, "put", put)
    wrap(patch, PieceStore, "get", get)


def acknowledge_without_the_decision(patch):
    def about(original, memory, site):
        part = original(memory, site)
        return replace(part, slots={site: replace(slot, decided=None) for site, slot in part.slots.items()})

    wrap(patch, CellMemory, "about", about)


def count_two_keepers_as_saved(patch):
    patch.setattr(placement, "KEEPERS", 2)


def count_a_retry_twice(patch):
    def add(original, sums, records, pieces):
        retried = [r for r in records if set(r.keepers) != set(sums._context.topology.keepers(r.site)[:3])]
        return original(sums, [*records, *retried], pieces)

    wrap(patch, Sum, "_add_contributions", add)


def leave_out_a_dead_sites_contribution(patch):
    def add(original, sums, records, pieces):
        return original(sums, [record for record in records if sums._context.peers.is_up(record.site)], pieces)

    wrap(patch, Sum, "_add_contributions", add)


def list_contributors_in_each_sites_own_order(patch):
    async def run(original, commit):
        decisions, totals = await original(commit)
        return sorted(decisions, key=lambda decision: decision.site != commit._context.me), totals

    wrap(patch, Commit, "run", run)


def contribute_some_of_a_neighbours_model(patch):
    """The frozen bytes still add up exactly."""

    async def freeze(original, learner):
        trained = await original(learner)
        trained.state["weight"][learner._site + 1] = SIGNATURE / 8
        return trained

    wrap(patch, StandInLearner, "freeze", freeze)


def take_the_average_as_final_on_a_timeout(patch):
    async def run(original, sealing, *args):
        with suppress(TimeoutError):
            return await asyncio.wait_for(original(sealing, *args), 6 * 3600)  # the others seal at the deadline
        return Seal(None, "it timed out")

    wrap(patch, Sealing, "run", run)


def propose_and_vote_without_the_bytes(patch):
    patch.setattr(Assessor, "holds", lambda *_: True)
    patch.setattr(Assessor, "take_up", lambda *_: None)

    async def choose(_, outcomes):
        return Seal(outcomes[0].candidates[0])

    patch.setattr(Proposer, "_choose", choose)


def seal_on_one_cells_word(patch):
    for module in (canvass, proposer):
        wrap(patch, module, "majority", lambda original, count: 1 if count == 3 else original(count))


def ship_what_lost(patch):
    patch.setattr(ranking, "_gains", lambda *_: (True, True))


def name_no_reason(patch):
    wrap(patch, Proposer, "_seal", lambda original, *args: replace(original(*args), cut_short=None))


def let_an_empty_disk_reset_the_meter(patch):
    patch.setattr(Ledger, "catch_up", lambda *_, **__: None)


def ignore_the_budget(patch):
    def doubled(original, ledger, plan, cap, lead, **options):
        original(ledger, plan, 2 * cap, lead, **options)

    wrap(patch, Ledger, "__init__", doubled)


def never_redo_a_dead_members_work(patch):
    wrap(patch, routes, "workers", lambda original, *args, **options: original(*args, **options)[:1])
    patch.setattr(Sum, "own_pieces", lambda _: [])


def leave_a_latecomer_untold(patch):
    def learn(original, voter, decision):
        is_own = isinstance(decision, Exclusion) and decision.site == voter._context.me
        if not (is_own and voter._context.peers.averaged):
            original(voter, decision)

    wrap(patch, Voter, "learn", learn)


def trust_the_own_clock(patch):
    patch.setattr(RunClock, "set", lambda *_: None)


def vote_with_an_empty_disk(patch):
    wrap(patch, Tally, "_blocking", lambda original, tally: original(tally) - 1)  # so it may hear from nobody who knows


def exclude_on_one_members_word(patch):
    patch.setattr(decide, "majority", lambda _: 1)


@pytest.mark.parametrize(
    ("bug", "promise"),
    [
        (acknowledge_before_fsync, "saved: .* without its bytes"),
        (acknowledge_without_the_decision, "saved: .* without the decision"),
        (count_two_keepers_as_saved, "saved: .* as three peers"),
        (count_a_retry_twice, "average"),
        (leave_out_a_dead_sites_contribution, "average|one model"),
        (contribute_some_of_a_neighbours_model, "average: it holds"),
        (list_contributors_in_each_sites_own_order, "one model"),
        (ship_what_lost, "judged"),
        (let_an_empty_disk_reset_the_meter, "budget: .* has forgotten"),
        (never_redo_a_dead_members_work, "progress"),
    ],
)
def test_random_seeds_catch(bug, promise, monkeypatch):
    bug(monkeypatch)
    with pytest.raises(Broken, match=promise):
        for seed in SMALL_SEEDS:
            if broken := run_seed(seed)[0].broken:
                raise broken


@pytest.mark.parametrize(
    ("bug", "story", "promise"),
    [
        (vote_with_an_empty_disk, stories.test_an_empty_disk_cannot_tip_a_second_majority, "one decision"),
        (ignore_the_budget, stories.test_lost_disks_do_not_refill_a_greedy_sites_budget, "budget: .* sent"),
        (trust_the_own_clock, lambda: stories.test_a_wrong_clock_excludes_nobody(600), "the run's clock"),
        (
            exclude_on_one_members_word,
            lambda: stories.test_one_sites_one_way_link_excludes_nobody_else(outgoing=True, firewall=False),
            "fairness",
        ),
        (
            leave_a_latecomer_untold,
            lambda: late.test_one_finished_peer_is_enough_even_after_reboots("counterpart", 0, "empty"),
            "told",
        ),
        (take_the_average_as_final_on_a_timeout, sealing.test_a_dark_cell_waits_with_only_the_average, "one model"),
        (seal_on_one_cells_word, sealing.test_a_dark_cell_waits_with_only_the_average, "seal: only|one seal"),
        (propose_and_vote_without_the_bytes, sealing.test_a_correction_of_one_cell_costs_each_site_one_copy, "held"),
        (name_no_reason, lambda: sealing.test_bytes_that_no_trainer_scores_do_not_ship(quick=False), "no reason"),
    ],
)
def test_a_story_catches(bug, story, promise, monkeypatch):
    bug(monkeypatch)
    with pytest.raises(Broken, match=promise):
        story()
