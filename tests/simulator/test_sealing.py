"""Hard cases of the seal. Every story also passes all the checkers."""

from unittest import mock

import pytest
from msgspec.structs import replace

from simulator.healing import FAULTS
from simulator.orders import give_order
from simulator.plans import HOUR_S
from simulator.stand_ins import weight_of
from skerry.budget.meter import Purpose
from skerry.formats.align import Candidate
from skerry.formats.withheld import Withheld
from skerry.merge.seal.proposer import LEAST_TRAINERS_S, OUT_OF_REACH
from skerry.merge.seal.verdict import UNSCORED
from skerry.tensors.correction import correction_bytes
from tests.simulator.given import ALIGNING_S, sealing
from tests.simulator.telling import DAY_S, contributors, run_to, status


def final(fleet):
    contributors(fleet)
    return fleet.finals[0].manifest


def sealed_passes(fleet):
    return [correction.best_pass for correction in final(fleet).corrections]


def until_all(fleet, event):
    assert fleet.run_until(lambda: len(fleet.events(event)) >= len(fleet.running()), within_s=DAY_S)


def sealing_s(fleet):
    return fleet.events("finished")[-1].time_s - fleet.events("sealing")[0].time_s


def restart(trouble, sites, **how):
    for start in [trouble.crash(site, **how) for site in sites]:
        start()


@pytest.mark.parametrize(("sites", "cell_size"), [(4, 4), (12, 4), (40, 8)])
def test_one_site_proposes_and_all_sites_judge(sites, cell_size):
    with sealing(sites, cell_size) as (fleet, _):
        manifest = final(fleet)
        assert len(fleet.events("proposing")) == 1 and sealing_s(fleet) < fleet.plan.link.patience_s
        assert (manifest.withheld.sites, manifest.corrections[0].shaped_by) == (sites, ("site-0", "site-2"))


def test_a_correction_of_one_cell_costs_each_site_one_copy():
    with sealing(40, 8, makers=lambda _: (2,)) as (fleet, _):
        assert sealed_passes(fleet) == [1000]
        copy_bytes = correction_bytes(fleet.plan.layout, fleet.plan.align.sums.correction_bits)
        assert copy_bytes < max(sent[Purpose.SEAL] for sent in fleet.network.sent_bytes) < 1.15 * copy_bytes


@pytest.mark.parametrize(("turning", "sealed"), [(1000, [900]), (900, [])])
def test_a_model_that_loses_gives_way_to_the_best_earlier_one_and_that_to_none(turning, sealed):
    with sealing(passes=lambda _: (1000, 900)) as (fleet, _):
        fleet.loss = lambda passes: 0.5 if passes < turning else 1.01
        assert sealed_passes(fleet) == sealed
        assert final(fleet).cut_short is None and final(fleet).withheld.final == (0.5 if sealed else 1)


@pytest.mark.parametrize("better", [900, 1000])
def test_of_two_models_from_a_split_the_better_is_sealed(better):
    def passes(site):
        return (900,) if fleet.topology.cell_of(site) else (1000,)

    with sealing(passes=passes, makers=lambda count: (1, 2) if count == 900 else (0,)) as (fleet, _):
        fleet.loss = lambda passes: 0.4 if passes == better else 0.5
        assert sealed_passes(fleet) == [better]


def test_one_site_that_gives_up_early_ends_nobody_elses_aligning():
    with sealing(passes=lambda site: (1000,) if site else ()) as (fleet, trouble):
        trouble.shift_clock(0, 0)
        fleet.aligning_s = lambda site: HOUR_S if site else 0
        assert sealed_passes(fleet) == [1000]
        assert fleet.events("sealing")[1].time_s > fleet.plan.cutoff_s + HOUR_S
        assert len(fleet.events("proposing", 0)) < 20


def test_a_site_that_never_hears_that_aligning_has_ended_judges_and_finishes_with_the_rest():
    with sealing() as (fleet, _):
        fleet.aligning_s = lambda site: ALIGNING_S if site != 2 else 10 * DAY_S
        assert final(fleet).withheld.sites == len(contributors(fleet)) == 12 and sealing_s(fleet) < 60


@pytest.mark.parametrize("moment", ["first average", "averaged", "sealing"])
@pytest.mark.parametrize("cell", range(3))
def test_a_cell_that_is_lost_for_good_does_not_block_it(moment, cell):
    with sealing() as (fleet, trouble):
        if moment == "first average":
            fleet.run_until(lambda: any(fleet.events("averaged", site) for site in fleet.plan.cells[cell]), DAY_S)
        else:
            until_all(fleet, moment)
        for site in fleet.plan.cells[cell]:
            trouble.crash(site, power_loss=True)
        assert sealed_passes(fleet) == [1000] and len(contributors(fleet)) == 12


def test_a_lost_cell_that_alone_held_the_last_model_leaves_the_earlier_one_and_that_is_named():
    with sealing(passes=lambda _: (1000, 900), makers=lambda count: (0,) if count == 1000 else (1,)) as (
        fleet,
        trouble,
    ):
        until_all(fleet, "averaged")
        for site in fleet.plan.cells[0]:
            trouble.crash(site, power_loss=True)
        assert sealed_passes(fleet) == [900] and final(fleet).cut_short == OUT_OF_REACH


def test_a_dark_cell_waits_with_only_the_average():
    with sealing(makers=lambda _: (1,)) as (fleet, trouble):
        until_all(fleet, "averaged")
        heal = trouble.isolate(dark := fleet.plan.cells[0])
        fleet.run_for(DAY_S)
        assert {each.site for each in fleet.finals}.isdisjoint(dark) and len(fleet.finals) == 8
        assert status(fleet, dark[0]).phase == "sealing" and status(fleet, dark[0]).waiting
        heal()
        assert sealed_passes(fleet) == [1000]


@pytest.mark.parametrize("cell_size", [4, 16])
def test_an_even_split_for_a_day_costs_only_time_and_few_bytes(cell_size):
    with sealing(16, cell_size) as (fleet, trouble):
        until_all(fleet, "averaged")
        fleet.run_for(ALIGNING_S - 5)
        heal = trouble.isolate([site for cell in fleet.plan.cells[:2] for site in cell][:8])
        fleet.run_for(DAY_S)
        assert not fleet.finals
        assert max(sent[Purpose.SEAL] for sent in fleet.network.sent_bytes) < fleet.plan.budget.last_reserve_bytes / 2
        heal()
        assert sealed_passes(fleet) == [1000] and final(fleet).cut_short is None


@pytest.mark.parametrize("operations", range(0, 60, 4))
def test_a_proposer_may_die_at_any_step(operations):
    with sealing(finishers=range(12)) as (fleet, trouble):
        run_to(fleet, "proposing")
        proposer = fleet.events("proposing")[0].site
        trouble.at_operation(proposer, operations, lambda: trouble.crash(proposer, power_loss=True))
        assert sealed_passes(fleet) == [1000] and sealing_s(fleet) < 12 * fleet.plan.link.patience_s


def test_processors_that_are_a_thousand_times_slower_cost_time_and_few_attempts():
    with sealing(24, 8, makers=lambda _: (1,)) as (fleet, trouble):
        until_all(fleet, "averaged")
        trouble.slow_processors(range(24), call_s=0.03)
        assert sealed_passes(fleet) == [1000] and final(fleet).cut_short is None
        assert len(fleet.events("proposing")) <= 4


def test_trainers_that_take_minutes_to_restart_after_a_power_cut_forfeit_nothing():
    with sealing() as (fleet, trouble):
        run_to(fleet, "sealing")
        for machine in fleet.machines:
            machine.trainer_start_s = 500
        restart(trouble, range(12), power_loss=True)
        fleet.run_for(400)
        assert not fleet.finals
        assert sealed_passes(fleet) == [1000] and final(fleet).withheld.sites == 12


@pytest.mark.parametrize("cause", ["trainers", "aligning"])
def test_while_the_seal_waits_for_sites_that_are_up_every_site_names_whom_it_waits_for(cause):
    with sealing() as (fleet, trouble):
        late = [*fleet.plan.cells[0][1:], *fleet.plan.cells[1][1:], *fleet.plan.cells[2][1:]]
        fleet.aligning_s = lambda site: ALIGNING_S + 500 * (cause == "aligning" and site in late)
        until_all(fleet, "averaged")
        for site in late:
            fleet.record(fleet.machines[site], "FAULT late")
            fleet.machines[site].trainer_start_s = 500
        restart(trouble, late if cause == "trainers" else ())
        fleet.run_for(300)
        waits = [wait for site in range(12) if site not in late for wait in status(fleet, site).waiting]
        assert len(waits) == 3 and all(wait.sites for wait in waits)
        assert {name for wait in waits for name in wait.sites} & {f"site-{site}" for site in late}
        assert sealed_passes(fleet) == [1000]


@pytest.mark.parametrize("quick", [False, True])
def test_bytes_that_no_trainer_scores_do_not_ship(quick):
    with sealing() as (fleet, trouble):
        until_all(fleet, "averaged")
        for site in range(12):
            trouble.break_trainer(site)
        restart(trouble, range(12))
        fleet.run_for(60)
        if quick:
            give_order(fleet, 0, fleet.cutoff_s, quick=True, gives_up=True)
        assert sealed_passes(fleet) == [] and final(fleet).cut_short == UNSCORED
        assert (sealing_s(fleet) < 300) == quick


@pytest.mark.parametrize(("start_s", "sealed"), [(300, [1000]), (1500, [1000]), (DAY_S, [])])
def test_an_order_that_came_in_aligning_leaves_trainers_time_to_start_and_score(start_s, sealed):
    with sealing(4, duration_s=4 * HOUR_S) as (fleet, trouble):
        until_all(fleet, "averaged")
        give_order(fleet, 0, fleet.cutoff_s, quick=True)
        until_all(fleet, "sealing")
        for machine in fleet.machines:
            machine.trainer_start_s = start_s
        restart(trouble, range(4))
        if not sealed:
            fleet.run_for(LEAST_TRAINERS_S)
            give_order(fleet, 0, fleet.cutoff_s, quick=True, gives_up=True)
        assert sealed_passes(fleet) == sealed
        assert (
            sealing_s(fleet) < 2 * LEAST_TRAINERS_S + start_s * (start_s == 1500) and fleet.plan.align.duration_s > 1500
        )


@pytest.mark.parametrize("gives_up", [False, True])
def test_a_quick_order_without_trainers_ends_by_itself_or_sooner_after_giving_up(gives_up):
    with sealing(4, duration_s=20 * HOUR_S) as (fleet, trouble):
        until_all(fleet, "averaged")
        for site in range(4):
            trouble.break_trainer(site)
        restart(trouble, range(4))
        fleet.run_for(60)
        give_order(fleet, 0, fleet.cutoff_s, quick=True)
        assert not fleet.run_until(lambda: fleet.finals, (planned_s := fleet.plan.align.duration_s) / 2)
        if gives_up:
            give_order(fleet, 0, fleet.cutoff_s, quick=True, gives_up=True)
        assert fleet.run_until(lambda: fleet.finals, planned_s * (0.25 if gives_up else 0.75))
        assert sealed_passes(fleet) == [] and final(fleet).cut_short == UNSCORED


def test_giving_up_ends_the_wait_for_trainers_that_keep_starting():
    with sealing(4, duration_s=4 * HOUR_S) as (fleet, trouble):
        until_all(fleet, "averaged")
        give_order(fleet, 0, fleet.cutoff_s, quick=True)
        until_all(fleet, "sealing")
        for machine in fleet.machines:
            machine.trainer_start_s = DAY_S
        restart(trouble, range(4))
        fleet.run_for(60)
        give_order(fleet, 0, fleet.cutoff_s, quick=True, gives_up=True)
        assert fleet.run_until(lambda: fleet.finals, 120)


@pytest.mark.parametrize("after_s", [1300, 1520])
def test_giving_up_is_noticed_at_once_however_long_the_seal_has_waited(after_s):
    with sealing(4, duration_s=20 * HOUR_S) as (fleet, trouble):
        until_all(fleet, "averaged")
        for site in range(4):
            trouble.break_trainer(site)
        restart(trouble, range(4))
        fleet.run_for(60)
        give_order(fleet, 0, fleet.cutoff_s, quick=True)
        assert not fleet.run_until(lambda: fleet.finals, after_s)
        give_order(fleet, 0, fleet.cutoff_s, quick=True, gives_up=True)
        assert fleet.run_until(lambda: fleet.finals, 120)


@pytest.mark.parametrize("fault", ["trainers fail", "trainers hang", "full disks"])
def test_a_quick_order_leaves_time_to_mend_running_sites_by_a_restart(fault):
    with sealing(5, 5, duration_s=4 * HOUR_S) as (fleet, trouble):
        until_all(fleet, "averaged")
        heal = FAULTS[fault](trouble, giants := sorted(range(5), key=weight_of)[-2:])
        run_to(fleet, "sealing")
        give_order(fleet, 0, fleet.cutoff_s, quick=True)
        fleet.run_for(900)
        assert not fleet.finals and status(fleet, min(range(5), key=weight_of)).waiting
        starts = [trouble.crash(site) for site in giants]
        heal()
        fleet.run_for(150)
        for start in starts:
            start()
        assert sealed_passes(fleet) == [1000]


def test_after_an_order_to_give_up_the_seal_does_not_wait_long_for_sites_that_are_down():
    with sealing(5, 5) as (fleet, trouble):
        until_all(fleet, "averaged")
        weights = {int(each.site[5:]): each.weight for each in fleet.averages[0].manifest.contributors}
        giants = sorted(weights, key=weights.get)[-2:]
        assert 2 * sum(map(weights.get, giants)) > sum(weights.values())
        for site in giants:
            trouble.crash(site)
        give_order(fleet, min(weights, key=weights.get), fleet.cutoff_s, quick=True, gives_up=True)
        assert final(fleet).cut_short == UNSCORED and sealing_s(fleet) < LEAST_TRAINERS_S / 2


@pytest.mark.parametrize(("lost", "sealed", "reason"), [(1, [1000], None), (9, [], UNSCORED), (12, [], UNSCORED)])
def test_lost_trainers_are_awaited_only_if_they_matter_and_only_until_the_deadline(lost, sealed, reason):
    with sealing() as (fleet, _):
        until_all(fleet, "averaged")
        for machine in fleet.machines[:lost]:
            machine.incarnation.learner.has_trainer.clear()
            machine.incarnation.learner.is_trainer_lost = True
            fleet.record(machine, "FAULT lost trainer")
        assert (sealed_passes(fleet), final(fleet).cut_short) == (sealed, reason)
        patience_s, late_s = fleet.plan.link.patience_s, fleet.events("sealed")[0].time_s - fleet.plan.duration_s
        assert sealing_s(fleet) < patience_s / 2 if sealed else 0 < late_s < patience_s / 2


def test_scores_count_although_their_cell_has_no_majority():
    with sealing() as (fleet, trouble):
        until_all(fleet, "averaged")
        weights = {int(each.site[5:]): each.weight for each in fleet.averages[0].manifest.contributors}
        light, middle, heavy = sorted(
            (sorted(cell, key=weights.get) for cell in fleet.plan.cells), key=lambda cell: sum(map(weights.get, cell))
        )
        dead = [*heavy[:2], middle[-1]]
        for site in dead:
            trouble.crash(site, power_loss=True)
        assert 2 * sum(map(weights.get, [*light, *middle[:-1]])) < sum(weights.values())
        assert sealed_passes(fleet) == [1000] and final(fleet).withheld.sites == 9


def test_sites_without_rows_to_judge_by_do_not_count_as_having_judged():
    with sealing() as (fleet, _):
        for machine in fleet.machines:
            machine.incarnation.learner.score = mock.AsyncMock(return_value=Withheld(100, 1))
            fleet.record(machine, "FAULT unreadable rows")
        assert (sealed_passes(fleet), final(fleet).cut_short, final(fleet).judged_weight) == ([], UNSCORED, 0)


@pytest.mark.parametrize(("standing_in", "sealed"), [(11, []), (12, [1000])])
def test_sites_that_score_on_training_rows_have_judged_only_if_all_do(standing_in, sealed):
    def on_training_rows(score):
        async def scored(*arguments, **options):
            return replace(await score(*arguments, **options), stands_in=True)

        return scored

    with mock.patch.object(Candidate, "finishers", range(12)), sealing() as (fleet, _):
        for machine in fleet.machines[:standing_in]:
            machine.incarnation.learner.score = on_training_rows(machine.incarnation.learner.score)
            fleet.record(machine, "FAULT no withheld rows")
        assert sealed_passes(fleet) == sealed


def test_a_slow_trainer_is_asked_about_one_candidate_after_the_other():
    with sealing(passes=lambda _: (1000, 900)) as (fleet, trouble):
        fleet.loss = lambda passes: 0.5 if passes < 1000 else 2
        run_to(fleet, "cutoff")
        fleet.machines[3].trainer_start_s = HOUR_S
        restart(trouble, [3])
        assert sealed_passes(fleet) == [900] and final(fleet).withheld.sites == 11


@pytest.mark.parametrize("returns", [True, False])
def test_a_correction_ships_only_if_sites_with_most_of_the_weight_come_to_judge_it(returns):
    with sealing(5, 5) as (fleet, trouble):
        until_all(fleet, "averaged")
        fleet.run_for(ALIGNING_S - 5)
        weights = {int(each.site[5:]): each.weight for each in fleet.averages[0].manifest.contributors}
        giants = sorted(weights, key=weights.get)[-2:]
        assert 2 * sum(map(weights.get, giants)) > sum(weights.values())
        heal = trouble.isolate(giants)
        fleet.run_for(LEAST_TRAINERS_S)
        assert not fleet.finals and 4 * fleet.plan.merge.grace_s < LEAST_TRAINERS_S
        assert returns or fleet.run_until(lambda: fleet.finals, within_s=HOUR_S)
        heal()
        assert (sealed_passes(fleet), final(fleet).cut_short) == (([1000], None) if returns else ([], UNSCORED))


@pytest.mark.parametrize("disk", ["intact", "empty"])
@pytest.mark.parametrize("last", ["member", "counterpart"])
def test_one_rebooted_neighbour_without_a_quorum_gives_a_latecomer_both_files(last, disk):
    with sealing(18, 6, linger_s=None) as (fleet, trouble):
        run_to(fleet, "cutoff")
        start = trouble.crash(0, disk=disk)
        contributors(fleet)
        fleet.run_for(5)
        peer = fleet.topology.neighbours(0)[2 if last == "member" else -1]
        for site in set(range(1, 18)) - {peer}:
            trouble.crash(site, power_loss=True)
        restart(trouble, [peer], power_loss=True)
        fleet.run_for(HOUR_S)
        start()
        run_to(fleet, "finished", site=0)
        assert fleet.averages[-1].site == fleet.finals[-1].site == 0 and sealed_passes(fleet) == [1000]
