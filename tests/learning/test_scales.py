"""The fleet decides its scales, its outliers and its loss once, whenever sites join and whatever they read."""

import copy
import itertools

import numpy as np
import pytest
import torch
from torch import nn

from skerry.data.batches import as_data
from skerry.learning.coding import decode
from skerry.learning.gossip.mixer import Greeting
from skerry.learning.statistics import panel
from skerry.learning.statistics.panel import Profile
from skerry.ops.readings import profile_of
from skerry.tasks.conversion import convert, readings_of, scalers_of
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tasks.tracing.layout import traced
from skerry.trainer.tree import flatten, unflatten
from tests.contracts import OTHER
from tests.learning.fleet import Site, exchange, plan_for, play_round

ROUNDS = 100


def readings(mean=1000, spread=10):
    x = mean + spread * torch.randn(64, 2)
    return x, 2 * x[:, :1]


def fleet(*sources, first=lambda: [nn.Linear(2, 16)], **votes):
    torch.manual_seed(0)
    model = nn.Sequential(*first(), nn.ReLU(), nn.Linear(16, 1))
    convert(model, traced(layout_of(model), model))
    sites = [Site(model, plan_for(model, ROUNDS)) for _ in sources]
    for index, (site, source) in enumerate(zip(sites, sources, strict=True)):
        site.source = source
        site.mixer.scales.vote(Profile(index, 0, {}, **{name: each[index] for name, each in votes.items()}))
    return sites


def train(site, round):
    site.mixer.resume(round / ROUNDS)
    for _ in range(0 if site.mixer.behind else 8):
        site.optimizer.zero_grad()
        readings_of(site.model).see(batch := site.source())
        x, *_, y = batch
        nn.functional.mse_loss(site.model(x), y).mul(0.1).backward()
        nn.utils.clip_grad_norm_(site.model.parameters(), 1e6)  # or a wild cell would overflow Adam's squares
        site.optimizer.step()
        site.mixer.after_step(round / ROUNDS)


def play(sites, rounds):
    for round in rounds:
        for site in sites:
            train(site, round)
        play_round([site.mixer for site in sites], round)


def scales(site):
    return np.hstack([scaler.values.numpy() for scaler in scalers_of(site.model)])


def error(site):
    x, y = readings()
    return float(nn.functional.mse_loss(site.model.eval()(x), y).detach() / y.var())


def spoiled(features=lambda x: x, target=lambda y: y):
    def source():
        x, y = readings()
        return features(x), target(y)

    return source


def test_sites_of_any_number_reach_the_very_same_scales(monkeypatch):
    monkeypatch.setattr(panel, "MOST_JUDGES", 9)
    means = np.linspace(1000, 1100, 14)
    sites = fleet(*(lambda mean=mean: readings(mean) for mean in means))
    play(sites, range(24))
    spread = np.sqrt(100 + means.var())
    assert np.abs(scales(sites[0]) / [1, 1, 2] - [[means.mean()], [spread]]).max() < 0.3 * spread
    assert all(np.array_equal(scales(site), scales(sites[0])) and not site.mixer.scales.refusal for site in sites)


@pytest.mark.parametrize(
    ("source", "named"),
    [
        (spoiled(target=lambda y: 1000 * y), "the target is"),
        (spoiled(features=lambda x: x + torch.tensor([0, 273.0])), "feature 1 is 27 of the fleet's spreads away"),
        (spoiled(features=lambda x: x * torch.tensor([0, 1]) - torch.tensor([9999, 0])), "feature 0"),
    ],
)
def test_a_site_far_from_the_fleet_is_named_and_moves_neither_scales_nor_weights(source, named):
    *sites, bad = everyone = fleet(readings, readings, readings, source)
    play(everyone, range(30))
    assert named in bad.mixer.scales.refusal
    assert not bad.mixer.may_contribute and bad.mixer.report().exchanges == 0
    for site in sites:
        assert site.mixer.scales.refusal is None and error(site) < 0.03
        assert np.allclose(scales(site), [[1000, 1000, 2000], [10, 10, 20]], rtol=0.05)


def coded(code, share=0.7):
    return spoiled(features=lambda x: x.masked_fill((torch.rand(64, 1) < share) & torch.tensor([False, True]), code))


def unexplained(site, source):
    """The share of the targets' variance, on rows as they are."""
    x, y = map(torch.cat, zip(*(source() for _ in range(32)), strict=True))
    return float(nn.functional.mse_loss(site.model.eval()(x), y).detach() / y.var())


def trained(*sources, rounds=range(30), **options):
    """With Adam, since plain SGD has no guard against a huge gradient."""
    sites = fleet(*sources, **options)
    for site in sites:
        site.optimizer = torch.optim.Adam(site.model.parameters(), 0.01)
    play(sites, rounds)
    return sites


@pytest.mark.parametrize(("cut_off", "share"), [(0, 0.7), (40, 0.7), (0, 0.1), (0, 0.5), (0, 0.98)])
def test_a_site_whose_sensor_is_dead_in_many_rows_trains_with_the_others(cut_off, share):
    sites = trained(readings, readings, readings, coded(-9999, share), rounds=())
    for round in range(cut_off):
        play(sites[:3], [round])
        train(sites[3], round)
    play(sites, range(cut_off, cut_off + 30))
    assert all(site.mixer.may_contribute and site.mixer.report().exchanges and error(site) < 0.03 for site in sites)
    assert scales(sites[0])[1, 1] < 200 and all(np.array_equal(scales(site), scales(sites[0])) for site in sites)


@pytest.mark.parametrize("dead", [2, 3, 4])
def test_a_code_in_most_rows_moves_no_mean_and_widens_a_spread_32_times_at_most(dead):
    sites = trained(*[readings] * (4 - dead), *[coded(-9999)] * dead)
    assert all(site.mixer.may_contribute for site in sites) and error(sites[0]) < 0.03
    assert scales(sites[0])[0, 1] == pytest.approx(1000, abs=2) and scales(sites[0])[1, 1] < 330


@pytest.mark.parametrize("first", [lambda x: 1000 + (x - 1000) / 20, lambda x: x.masked_fill(x > 1000, -9999)])
def test_a_quiet_or_dead_sensor_beside_a_column_with_a_code_excludes_no_site(first):
    def odd_one():
        x, y = coded(-9999)()
        return torch.stack([first(x[:, 0]), x[:, 1]], 1), y

    assert all(site.mixer.may_contribute for site in trained(*[coded(-9999)] * 3, odd_one, rounds=range(20)))


def test_a_site_that_has_a_code_more_rarely_than_the_others_is_not_far_from_them():
    sites = trained(*[coded(-9999, 0.1)] * 3, coded(-9999, 0.01), rounds=range(12))
    assert all(site.mixer.may_contribute for site in sites)


def test_the_model_reads_a_code_that_all_sites_have_in_a_tenth_of_their_rows_and_the_readings_beside_it():
    def source():
        x, _ = readings()
        is_coded = torch.rand(64, 1) < 0.1
        return x.masked_fill(is_coded & torch.tensor([False, True]), -999), 2 * x[:, 1:].masked_fill(is_coded, 1000)

    sites = fleet(*[source] * 4)
    for site in sites:
        site.optimizer = torch.optim.Adam(site.model.parameters(), 0.01)
    play(sites, range(60))
    x, y = map(torch.cat, zip(*(source() for _ in range(16)), strict=True))
    assert nn.functional.mse_loss(sites[0].model.eval()(x), y) < 0.1 * y.var()


def wind(code, share):
    """Two features of which the second has the code, and alone explains the target."""

    def source(share=share):
        x = 8 + 3 * torch.randn(64, 2)
        return x.masked_fill((torch.rand(64, 1) < share) & torch.tensor([False, True]), code), 100 * x[:, 1:]

    return source


def test_a_far_code_is_named_and_trains_as_the_final_model_will_meet_it_and_its_feature_stays_of_use():
    for site in trained(*[wind(-9999, 0.2)] * 4, rounds=range(60)):
        assert unexplained(site, wind(-9999, 0)) < 0.25 and unexplained(site, site.source) < 0.5
        [note] = site.mixer.scales.notes()
        assert note.startswith("feature 1 is far from its usual values") and "9999" not in note


def test_a_convolutions_far_code_is_named_once_by_its_channel():
    def source():
        x = 8 + 3 * torch.randn(64, 2, 6)
        return x.masked_fill((torch.rand(x.shape) < 0.2) & torch.tensor([[False], [True]]), -9999), x[:, 1, -1:]

    first = [nn.Conv1d(2, 16, 3), nn.AdaptiveAvgPool1d(1), nn.Flatten()]
    for site in trained(*[source] * 4, first=lambda: first, rounds=range(12)):
        [note] = site.mixer.scales.notes()
        assert note.startswith("feature 1 is far") and scales(site)[1, 1] < 100


def test_a_code_in_most_rows_leaves_the_readings_beside_it_of_use():
    assert unexplained(trained(*[wind(999, 0.8)] * 4, rounds=range(60))[0], wind(999, 0)) < 0.25


def meeting_in(first, others, lone, end=100):
    sites = trained(*[others] * 3, lone, rounds=())
    for round in range(first):
        play(sites[:3], [round])
        train(sites[3], round)
    play(sites, range(first, end))
    for site in sites:
        site.mixer.scales.stop()
    return sites


def test_a_site_with_a_dead_sensor_that_first_meets_a_peer_in_the_last_quarter_contributes():
    for site in meeting_in(80, wind(999, 0), wind(999, 0.4)):
        assert site.mixer.may_contribute and unexplained(site, wind(999, 0)) < 0.1


@pytest.mark.parametrize("first", [52, 60, 80, 88])
def test_a_very_far_code_that_the_fleet_first_hears_of_late_is_named_and_moves_no_scale(first):
    *others, lone = meeting_in(first, wind(-9999, 0), wind(-9999, 0.4))
    assert all(site.mixer.may_contribute and unexplained(site, wind(-9999, 0)) < 0.01 for site in others)
    assert "feature 1 is far from its usual values in many rows" in lone.mixer.scales.refusal


@pytest.mark.parametrize("first", [45, 49])
def test_a_dead_sensor_that_the_fleet_first_hears_of_in_mid_run_costs_the_others_little(first):
    *others, _ = meeting_in(first, wind(-9999, 0), wind(-9999, 0.4))
    assert all(unexplained(site, wind(-9999, 0)) < 0.1 for site in others)


@pytest.mark.parametrize("first", [55, 80])
def test_a_fleet_in_which_all_were_cut_off_makes_room_for_a_code(first):
    sites = trained(*[wind(-9999, 0.4)] * 3, wind(-9999, 0), rounds=())
    for round, site in itertools.product(range(first), sites):
        train(site, round)
    play(sites, range(first, 100))
    assert all(site.mixer.may_contribute and unexplained(site, wind(-9999, 0)) < 0.1 for site in sites)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two that have met keep their scales")
def test_most_of_a_fleet_is_not_refused_for_a_code_that_two_early_sites_lack():
    sites = trained(*[wind(-9999, 0)] * 2, *[wind(-9999, 0.4)] * 4, rounds=())
    for round in range(55):
        play(sites[:2], [round])
        for site in sites[2:]:
            train(site, round)
    play(sites, range(55, 100))
    assert all(site.mixer.may_contribute and unexplained(site, wind(-9999, 0)) < 0.1 for site in sites)


def test_sites_that_had_stopped_asking_soon_follow_scales_that_move_in_mid_run():
    sites = meeting_in(45, wind(-9999, 0), wind(-9999, 0.4), end=57)
    assert all(np.array_equal(scales(site), scales(sites[3])) for site in sites)


@pytest.mark.parametrize(("others", "own"), [(0.4, 0.4), (0, 0.01)], ids=["all have the code", "it is rare"])
def test_a_site_that_was_cut_off_is_not_refused_for_a_code_that_needs_no_more_room(others, own):
    assert all(site.mixer.may_contribute for site in meeting_in(80, wind(-9999, others), wind(-9999, own)))


def test_stray_cells_at_other_sites_do_not_let_a_far_code_blind_the_fleet():
    sites = trained(*[wind(65535, 0.1)] * 2, *[wind(65535, 0.005)] * 2, rounds=range(60))
    assert all(site.mixer.may_contribute and unexplained(site, wind(65535, 0)) < 0.25 for site in sites)


def padded():
    is_real = torch.arange(12) < torch.randint(6, 13, (64, 1))
    return torch.where(is_real[..., None], x := 1000 + torch.randn(64, 12, 2), -9999), x[..., :1]


def test_far_padding_in_most_of_the_last_steps_moves_no_mean():
    for site in trained(*[padded] * 4, rounds=range(12)):
        assert site.mixer.may_contribute and scales(site)[0, :2] == pytest.approx([1000, 1000], abs=0.2)
        assert scales(site)[1, :2].max() < 34


@pytest.mark.parametrize("first", [30, 80])
def test_a_fleet_that_first_measures_late_in_the_run_makes_room_for_its_code(first):
    for site in trained(*[wind(999, 0.2)] * 4, rounds=range(first, first + 12)):
        assert site.mixer.may_contribute and scales(site)[1, 1] > 20


def test_a_late_site_with_a_dead_sensor_is_named_and_moves_no_scale():
    sites = trained(*[wind(999, 0)] * 3, wind(999, 0.2), rounds=())
    play(sites[:3], range(80))
    play_round([site.mixer for site in sites], 80)
    play(sites, range(81, 95))
    assert all(site.mixer.may_contribute and scales(site)[1, 1] < 4 for site in sites[:3])
    assert "feature 1 is far from its usual values in many rows" in sites[3].mixer.scales.refusal


def test_a_smaller_unit_is_told_from_an_idle_turbine():
    def power(scale):
        return lambda: (readings()[0], scale * readings(1500, 700)[0][:, :1])

    sites = fleet(power(1), power(1), power(1), power(1), power(0), power(0.001))
    play(sites, range(16))
    assert [bool(site.mixer.scales.refusal) for site in sites] == [False] * 5 + [True]
    assert "times smaller" in sites[-1].mixer.scales.refusal


def test_a_kept_outlier_trains_with_the_others_and_the_scales_make_room_for_it():
    sites = fleet(readings, readings, readings, lambda: readings(1400), kept=[False, False, False, True])
    play(sites, range(12))
    assert all(site.mixer.may_contribute and site.mixer.report().exchanges for site in sites)
    assert np.allclose(scales(sites[0])[:, 0], [1100, 173], rtol=0.02)


@pytest.mark.parametrize("unit", [1, 1e-6])
def test_a_stuck_sensor_and_rare_wild_cells_leave_the_scales_alone(unit):
    def stuck():
        x, y = readings(1000 * unit, 10 * unit)
        return x.index_fill(1, torch.tensor(1), 1000 * unit), y

    def wild():
        x, y = readings(1000 * unit, 10 * unit)
        if next(batches) % 32 == 0:
            x[3, 0], y[5] = 999999, -9999
        return x, y

    batches = itertools.count()
    sites = trained(*[lambda: readings(1000 * unit, 10 * unit)] * 2, stuck, wild, rounds=range(12))
    assert not any(site.mixer.scales.refusal for site in sites)
    assert np.allclose(scales(sites[0]) / unit, [[1000, 1000, 2000], [10, 8.7, 20]], rtol=0.3)


def test_most_sites_decide_whether_to_standardise_at_all():
    sites = fleet(*[lambda: readings(0, 8)] * 4, unscaled=[True, True, True, False])
    for site in sites:
        site.optimizer.param_groups[0]["lr"] = 0
    play(sites, range(12))
    assert all(np.array_equal(scales(site), [[0] * 3, [1] * 3]) for site in sites)


@pytest.mark.parametrize("trained_alone", [False, True])
def test_a_late_or_cut_off_site_takes_the_fleets_scales(trained_alone):
    *sites, late = fleet(readings, readings, readings, readings, lambda: readings(1020))
    play(sites, range(40))
    for round in range(40) if trained_alone else ():
        train(late, round)
    settled = scales(sites[0])
    late.mixer.resume(0.4)
    for _ in range(12):
        exchange(late.mixer, sites[0].mixer, 40)
    assert not late.mixer.behind and np.array_equal(scales(late), scales(sites[0]))
    play([sites[0], late], range(41, 48))
    assert np.array_equal(scales(late), scales(sites[0]))
    assert trained_alone or np.array_equal(scales(late), settled)


@pytest.mark.parametrize(("rounds", "source"), [(1, readings), (12, readings), (1, coded(-9999, 0.2))])
def test_a_restarted_site_goes_on_from_its_checkpoint(rounds, source):
    *sites, restarted = fleet(*[source] * 5)
    play(sites, range(rounds))
    load_state(restarted.model, state_of(sites[0].model))
    restarted.mixer.load_state_dict(copy.deepcopy(unflatten(flatten(sites[0].mixer.state_dict()))))
    for each in (sites[0], restarted):
        torch.manual_seed(1)
        train(each, rounds)
    assert np.array_equal(scales(sites[0]), scales(restarted))


def test_a_site_that_nobody_has_judged_stays_out_of_the_average():
    *sites, alone, last = fleet(*[readings] * 5, spoiled(target=lambda y: 1000 * y))
    play(sites, range(40))
    for round in range(40):
        train(alone, round)
    last.mixer.resume(0.95)
    for _ in range(12):
        exchange(last.mixer, sites[0].mixer, 95)
    train(last, 96)
    for site in (*sites, alone, last):
        site.mixer.scales.stop()
    assert [site.mixer.may_contribute for site in (*sites, alone, last)] == [True] * 4 + [False] * 2
    assert "never compared" in alone.mixer.scales.refusal and "the target" in last.mixer.scales.refusal


def test_a_timestamp_that_nothing_reads_excludes_no_site():
    sites = fleet(*[readings] * 5)
    for round in range(40):
        for site, weeks_ago in zip(sites, [100, 0, 0, 0, 0], strict=True):
            site.mixer.resume(round / ROUNDS)
            for _ in range(8):
                times = 1.8e9 - 604_800 * (weeks_ago + 4 * torch.rand(64, 1))
                x, y = readings()
                readings_of(site.model).see((times, x, y))
                nn.functional.mse_loss(site.model(x), y).backward()
                site.mixer.after_step(round / ROUNDS)
        play_round([site.mixer for site in sites], round)
    assert [site.mixer.scales.refusal for site in sites] == [None] * 5


def test_a_settled_fleet_spends_few_bytes_on_its_scales():
    sites = fleet(*[readings] * 4)
    play(sites, range(30))
    assert sum(len(sites[0].mixer.scales.offer()) for _ in range(8)) < 40


def test_a_rated_cap_with_readings_on_the_way_to_it_is_learned():
    def heater():
        draws, x = torch.rand(64), 5 + 1.5 * torch.randn(64, 2)
        x[:, 1] = torch.where(draws < 0.02, 2000 * torch.rand(64), torch.where(draws < 0.37, 2000, x[:, 1]))
        return x, x[:, :1] + x[:, 1:] / 500

    assert unexplained(trained(*[heater] * 4)[0], heater) < 0.05


def test_a_log_that_begins_in_unusual_weather_joins_the_fleet_once_it_has_seen_the_usual():
    """Its weather is so far off that it is refused until well after the first tenth of training."""
    batches = itertools.count()
    sites = trained(*[readings] * 4, lambda: readings(1000 + 200 * (next(batches) < 96)), rounds=range(14))
    assert "far from the fleet's" in sites[-1].mixer.scales.refusal
    play(sites, range(14, 70))
    assert all(site.mixer.may_contribute and error(site) < 0.03 for site in sites)


def test_sites_mix_only_while_their_scales_are_the_same():
    sites, are_alike = trained(*[wind(-9999, 0)] * 3, *[wind(-9999, 0.4)] * 4, rounds=()), []
    for index, site in enumerate(sites):
        site.mixer._site = index
        site.mixer.on_mix = lambda _, peer, own=site: are_alike.append((scales(own) == scales(sites[peer.site])).all())
    for round in range(75):
        play(sites[:3], [round])
        for site in sites[3:]:
            train(site, round)
    play(sites, range(75, 100))
    assert len(are_alike) > 100 and all(are_alike)
    assert all(unexplained(site, wind(-9999, 0)) < 0.01 for site in sites[:3])


@pytest.mark.parametrize("count", [2, 6])
def test_a_late_site_fetches_a_model_only_along_with_its_scales(monkeypatch, count):
    *sites, late = fleet(*(lambda mean=mean: readings(mean) for mean in np.linspace(1000, 1050, count + 1)))
    play(sites, range(40))
    monkeypatch.setattr(Profile, "size_bytes", 10**4)  # so that few fit in one answer
    sites[0].mixer._catch_up.age = 0.4
    late.mixer.resume(0.4)
    for _ in range(20):
        was_alike = np.array_equal(scales(late), scales(sites[0]))
        if late.mixer.behind:
            assert bool(decode(exchange(late.mixer, sites[0].mixer, 40)[1], Greeting).body) == was_alike
    assert late.mixer.has_fetched


@pytest.mark.parametrize("count", [1, 2])
def test_a_site_that_waits_for_the_model_since_the_first_quarter_gets_it_from_so_few_and_trains(count):
    *sites, late = fleet(*[readings] * (count + 1))
    play(sites, range(30))
    sites[0].mixer._catch_up.age = 0.3
    late.mixer.resume(0.14)
    assert late.mixer.lacks_model
    late.mixer.scales.wait(0.3)
    for _ in range(20):
        if late.mixer.behind:
            exchange(late.mixer, sites[0].mixer, 14)
    assert late.mixer.has_fetched and np.array_equal(scales(late), scales(sites[0]))
    play([*sites, late], range(30, 40))
    assert late.mixer.may_contribute and late.mixer.scales.own.batches == 32


def test_a_site_that_measures_anew_after_losing_its_disk_leaves_the_fleet_with_one_set_of_scales():
    sites = fleet(*[readings] * 10)
    running, blanks = sites[:5], sites[5:]
    play(running, range(8))
    for index, blank in enumerate(blanks[:3]):
        blank.mixer.scales.vote(Profile(index, 0, {}))
        running[index] = blank
    play(running, range(8, 24))
    assert all(np.array_equal(scales(site), scales(running[0])) for site in running)


@pytest.mark.parametrize("rounds", [1, 3])
def test_a_fleet_that_is_told_to_finish_before_any_site_has_a_profile_contributes(rounds):
    play(sites := fleet(*[readings] * 4), range(rounds))
    assert all(site.mixer.scales.is_unjudged for site in sites)
    for site, progress in zip(sites, [rounds / ROUNDS] * 3 + [0.5], strict=True):  # the last was frozen meanwhile
        site.mixer.scales.stop(progress)
    assert [site.mixer.may_contribute for site in sites] == [True] * 3 + [False]


@pytest.mark.parametrize(("decimals", "share"), [(1, 0.005), (2, 0.01), (1, 0.03), (2, 0.03)])
def test_spikes_among_rounded_readings_exclude_no_site(decimals, share):
    def source(share=0.0):
        x, y = readings(5, 0.5)
        return torch.where(torch.rand(64, 2) < share, 100 + 900 * torch.rand(64, 2), x).round(decimals=decimals), y

    sites = trained(source, source, source, lambda: source(share), rounds=range(10))
    assert all(site.mixer.may_contribute for site in sites)


@pytest.mark.parametrize("mean", [300, 2200])
def test_a_smaller_unit_is_found_in_other_weather_too(mean):
    def power(mean, scale=1):
        return lambda: (readings()[0], scale * readings(mean, 800)[0][:, :1])

    play(sites := fleet(*[power(800)] * 3, power(mean, 0.001)), range(10))
    assert [bool(site.mixer.scales.refusal) for site in sites] == [False] * 3 + [True]


def test_a_smaller_unit_is_found_in_a_column_whose_mean_is_near_zero():
    def swing(mean, scale=1):
        return lambda: (readings()[0], scale * readings(mean, 800)[0][:, :1])

    play(sites := fleet(*[swing(80)] * 3, swing(-80, 0.001)), range(10))
    assert sites[-1].mixer.scales.refusal


def test_a_site_whose_features_are_as_quiet_trains_and_is_named():
    def swing(scale=1):
        return lambda: tuple(scale * each for each in readings(-80 if scale < 1 else 80, 800))

    play(sites := fleet(*[swing()] * 3, swing(0.001)), range(10))
    assert all(site.mixer.may_contribute for site in sites)
    assert ["Check its unit" in str(site.mixer.scales.notes()) for site in sites] == [False] * 3 + [True]


def test_one_quiet_target_of_two_excludes_no_site():
    def profile(site, spread):
        tables = {"-2": [[5], [2]], "-1": [[900, 0.1 * spread], [400, spread]]}
        tables["-1"][0][1] *= -1 if spread < 1 else 1
        return Profile(site, 32, {part: np.float32(table).tobytes() for part, table in tables.items()})

    (judges := panel.Panel()).add([*(profile(site, 800) for site in range(3)), quiet := profile(3, 0.8)])
    assert not judges.far_column(quiet) and judges.dwarfed_column(quiet)


@pytest.mark.parametrize(
    ("kinds", "is_sound"),
    [
        ([[0], [0], [0], [1]], True),
        ([[0, 2], [0, 2], [0, 2], [1]], True),
        ([[0], [0], [0], [0], [1], [1]], True),
        ([[0], [1], [1], [1]], False),
        ([range(24)] * 4, False),
    ],
)
def test_a_lone_quiet_target_excludes_no_site_whose_integer_input_may_explain_it(kinds, is_sound):
    def swing(kinds, is_quiet):
        mean, spread = (-0.08, 0.8) if is_quiet else (80, 800)
        return lambda: (
            readings()[0],
            torch.tensor(kinds)[torch.randint(len(kinds), [64])],
            readings(mean, spread)[0][:, :1],
        )

    play(sites := fleet(*(swing(each, 3 * at >= 2 * len(kinds)) for at, each in enumerate(kinds))), range(14))
    assert sites[-1].mixer.may_contribute == is_sound == ("Check its unit" in str(sites[-1].mixer.scales.notes()))


def test_doctor_sees_those_integers_too():
    def rows(kind):
        swings = torch.randn(200, 1) * (1 if kind else 800)
        parts = torch.randn(400, 2), torch.full([400], kind), torch.cat([swings, -swings]) + (-0.1 if kind else 80)
        return as_data(torch.utils.data.TensorDataset(*parts), "its rows")

    torch.manual_seed(0)
    (judges := panel.Panel()).add(profiles := [profile_of(site, rows(site // 3), OTHER)[1] for site in range(4)])
    assert not judges.far_column(profiles[-1]) and judges.dwarfed_column(profiles[-1])


WIDENED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the scale makes room for the far values")


@WIDENED
@pytest.mark.parametrize("dead", [1, 3])
def test_a_dead_sensor_leaves_its_feature_sharp_at_the_other_sites(dead):
    sites = trained(*[readings] * (4 - dead), *[coded(-9999)] * dead, rounds=range(12))
    assert scales(sites[0])[1, 1] < 50


@WIDENED
def test_so_does_a_wild_cell_in_each_batch():
    def wild():
        x, y = readings()
        x[3, 0] = 999999
        return x, y

    assert scales(trained(*[readings] * 3, wild, rounds=range(12))[0])[1, 0] == pytest.approx(10, rel=0.3)


@WIDENED
def test_a_code_that_all_sites_have_widens_no_scale():
    assert scales(trained(*[wind(-9999, 0.2)] * 4, rounds=range(12))[0])[1, 1] < 12


@WIDENED
def test_far_padding_widens_no_scale():
    assert scales(trained(*[padded] * 4, rounds=range(12))[0])[1, :2].max() < 4
