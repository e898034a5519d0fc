"""The seal waits for a slow site whether or not the others like the correction, and still ends under churn."""

import asyncio
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from simulator.stand_ins import StandInLearner
from skerry.budget.meter import Purpose
from skerry.formats.tally import Tally
from skerry.formats.withheld import Paired, Scored
from skerry.merge.seal.proposer import LEAST_TRAINERS_S, UNHEARD
from tests.simulator.given import sealing
from tests.simulator.telling import DAY_S, contributors, run_to

SLOW = 1


def slow_to_score(monkeypatch, seconds, others_loss):
    """The correction saves nine tenths of the slow site's loss."""

    async def score(self, correction, *, adjusts, original=StandInLearner.score):
        sums = await original(self, correction, adjusts=adjusts)
        await asyncio.sleep(seconds * (self._site == SLOW))
        weight, loss = sums.weight, (0.1 if self._site == SLOW else others_loss) if correction else 1
        return replace(sums, final=Scored(loss * weight), lead=Paired(weight * (1 - loss), weight * (1 - loss) ** 2))

    monkeypatch.setattr(StandInLearner, "score", score)
    monkeypatch.setattr("simulator.seal_checks.SealChecks._was_judged", lambda *_: None)  # it knows one loss for all


@pytest.mark.parametrize(("sites", "others_loss"), [(4, 1.02), (4, 0.5), (24, 0.5)])
def test_a_site_that_takes_minutes_to_score_is_heard(monkeypatch, sites, others_loss):
    slow_to_score(monkeypatch, LEAST_TRAINERS_S / 2, others_loss)
    with sealing(sites, 4) as (fleet, _):
        contributors(fleet)
    manifest = fleet.finals[0].manifest
    assert manifest.corrections and len(manifest.scorecard.sites) + manifest.scorecard.left_out == sites


def test_a_site_that_never_ends_its_scoring_is_named_and_nobody_says_that_there_was_no_gain(monkeypatch):
    slow_to_score(monkeypatch, 10 * DAY_S, 1.02)
    with sealing(4, 4) as (fleet, _):
        fleet.record(fleet.machines[SLOW], "FAULT slow")
        contributors(fleet)
    manifest = fleet.finals[0].manifest
    assert (manifest.cut_short, manifest.scorecard.unjudged.sites) == (UNHEARD, (f"site-{SLOW}",))


def churn(fleet, trouble, random, spell_s, within_s):
    """Each site is offline 15% of the time, until a model is final."""
    offline, step_s = {}, spell_s / 10
    for step in range(round(within_s / step_s)):
        for site in range(len(fleet.machines)):
            if site in offline and step >= offline[site][0]:
                offline.pop(site)[1]()
            elif site not in offline and random.random() < 0.15 / 0.85 / 10:
                offline[site] = step + 10, trouble.isolate([site])
        if fleet.run_until(lambda: fleet.finals, within_s=step_s):
            break
    for _, heal in offline.values():
        heal()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("scoring_s", "others_loss", "ships"), [(0, 0.9, True), (10 * DAY_S, 1.02, False)])
def test_the_seal_ends_while_sites_keep_going_offline(monkeypatch, scoring_s, others_loss, ships, seed):
    slow_to_score(monkeypatch, scoring_s, others_loss)
    with sealing(12, 4) as (fleet, trouble):
        run_to(fleet, "sealing")
        patience_s = max(LEAST_TRAINERS_S, fleet.plan.align.duration_s)
        churn(fleet, trouble, Random(seed), spell_s=patience_s / 20, within_s=4 * patience_s)
        assert fleet.finals and bool(fleet.finals[0].manifest.corrections) is ships
        contributors(fleet)


def test_a_long_wait_does_not_send_the_sums_of_many_classes_again_and_again(monkeypatch):
    tally = Tally("classes", [[0.5] * 256] * 2)

    async def score(self, correction, *, adjusts):
        sums = await slow(self, correction, adjusts=adjusts)
        return replace(sums, final=replace(sums.final, tally=tally), average=replace(sums.average, tally=tally))

    def most_sent_bytes():
        with sealing(12, 4) as (fleet, _):
            fleet.record(fleet.machines[SLOW], "FAULT slow")
            contributors(fleet)
        return max(sent[Purpose.SEAL] for sent in fleet.network.sent_bytes)

    slow_to_score(monkeypatch, 10 * DAY_S, 1.02)
    slow, plain_bytes = StandInLearner.score, most_sent_bytes()
    monkeypatch.setattr(StandInLearner, "score", score)
    assert most_sent_bytes() - plain_bytes < 4 * 2 * len(msgspec.msgpack.encode(tally))


def test_the_seal_ends_although_no_proposer_lasts_for_the_whole_wait(monkeypatch):
    slow_to_score(monkeypatch, 10 * DAY_S, 1.02)
    with sealing(12, 4) as (fleet, trouble):
        run_to(fleet, "proposing")
        patience_s = max(LEAST_TRAINERS_S, fleet.plan.align.duration_s)
        for _ in range(6):
            if not fleet.run_until(lambda: fleet.finals, within_s=patience_s / 2):
                trouble.crash(fleet.events("proposing")[-1].site)()
        assert fleet.finals and len(fleet.events("proposing")) > 1
        contributors(fleet)
