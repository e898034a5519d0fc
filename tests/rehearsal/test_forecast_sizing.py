"""What a forecast scales down, what it blames for a gap, and the time that it says is left."""

from dataclasses import replace

import msgspec
import pytest
import torch
from torch.utils.data import Dataset, IterableDataset

from skerry.data.batches import as_data, in_order
from skerry.data.sampling import sample_of
from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.formats.layout import Layout, TensorSpec
from skerry.lab.forecast.census import Census, Device
from skerry.lab.forecast.limits import limits
from skerry.lab.forecast.progress import Countdown
from skerry.lab.forecast.sizing import Machine, Sizing
from skerry.lab.forecast.smaller import Smaller
from skerry.lab.simulate.fleet import Fleet
from skerry.lab.simulate.real import RealRun
from skerry.lab.simulate.training import train
from skerry.lab.simulate.trial import following, set_up
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe_run

FLEET = """
run = {{name = "ahead", task = "skerry.tasks.tiny", duration = "{duration}", budget = "5 models"}}
training = {{{training}}}
link = {{up = "2 Mbit/s", down = "2 Mbit/s", round_trip = "1.2 s"}}
merge = {{turns = "{turns}"}}
sites = {{count = {sites}}}
"""


@pytest.fixture
def fleet_of(tmp_path):
    def load(sites=600, duration="72 h", turns="whole", training=""):
        (tmp_path / "fleet.toml").write_text(
            FLEET.format(sites=sites, duration=duration, turns=turns, training=training)
        )
        return load_fleet(tmp_path)

    return load


def planner(millions):
    layout = Layout(tuple(TensorSpec(f"{n}.weight", (1000, 1000), "float32", True, ()) for n in range(millions)))
    return lambda fleet: make_plan(fleet, layout, "", None)


def sizing(fleet, millions, rows, memory_bytes):
    machine = Machine(32, memory_bytes, Device("cpu"), 0.003 * millions)
    return Sizing(fleet, planner(millions)(fleet), Census((rows,) * len(fleet.sites), 500), machine)


def test_a_large_machine_scales_nothing_down(fleet_of):
    found = sizing(fleet_of(turns="sketch"), 1, 2000, 100e9)
    assert (found.trial.trained, found.trial.workers, found.real.row_share) == (600, 32, 1)
    assert not list(found.scaled_down())


@pytest.mark.parametrize(("duration", "trained"), [("72 h", 128), ("4 h", 600)])
def test_fewer_sites_train_only_if_many_whole_passes_follow(fleet_of, duration, trained):
    found = sizing(fleet_of(duration=duration), 1, 2000, 100e9)
    assert (found.trial.trained, len(list(found.scaled_down()))) == (trained, trained < 600)


def test_a_small_machine_samples_rows_and_sites_and_says_so(fleet_of):
    found = sizing(fleet_of(), 1, 13_000_000, 12e9)
    rows, sites, batches = found.scaled_down()
    assert found.real.row_share * 600 * 13e6 * 500 < 12e9 / 4
    assert "of the 7,800,000,000 rows" in rows
    assert f"{found.trial.trained} of the 600 sites train" in sites
    assert "of the batches" in batches


def test_a_model_that_cannot_fit_is_refused_with_the_sites_that_do(fleet_of):
    with pytest.raises(BadInput, match=r"600 sites with a model of 200 MB.* there is 32 GB") as refusal:
        assert sizing(fleet_of(), 50, 2000, 32e9).trial
    sites = int(str(refusal.value).split("--sites ")[1].split(",")[0])
    assert sizing(fleet_of(sites, turns="auto"), 50, 2000, 32e9).trial.trained == sites


@pytest.mark.parametrize("duration", ["72 h", "40 h"])
def test_a_smaller_copy_gets_the_real_plans_share_of_bytes_passes_and_rows(fleet_of, tmp_path, duration):
    real = planner(50)(fleet := fleet_of(duration=duration))
    small_fleet, small = Smaller(tmp_path / "small.py", 1 / 25, planner(2)).following(fleet, real)
    ours, theirs = small.align.visits, real.align.visits
    assert (small_fleet.run.task, small.cells) == (str(tmp_path / "small.py"), real.cells)
    assert small.sites[0].budget_bytes == real.sites[0].budget_bytes / 25
    assert ours.rows == round(theirs.rows / 25)
    assert 0.85 * theirs.laps < ours.laps <= theirs.laps
    assert ours.duration_s / ours.visit_s <= 1.001 * theirs.duration_s / theirs.visit_s


def test_a_smaller_copy_needs_whole_passes_and_fewer_weights(fleet_of, tmp_path):
    with pytest.raises(BadInput, match="needs a plan with whole passes"):
        Smaller(tmp_path, 0.5, planner(1)).following(fleet := fleet_of(turns="sketch"), planner(2)(fleet))
    with pytest.raises(BadInput, match="is no smaller"):
        Smaller(tmp_path, 1.0, planner(2)).following(fleet := fleet_of(), planner(2)(fleet))


@pytest.mark.parametrize(("duration", "limit"), [("72 h", "bytes"), ("4 h", "time")])
def test_the_limit_is_what_would_buy_more_passes(fleet_of, duration, limit):
    fleet = fleet_of(duration=duration)
    assert list(limits(fleet, planner(1)(fleet), planner(1), [2000] * 600, keeps_average=False)) == [limit]


def test_a_sample_of_the_sites_trains_on_a_sample_of_its_rows(fleet_of):
    fleet, told = fleet_of(12, turns="auto", training="steps = 16"), []
    real = RealRun(fleet, make_plan(fleet, *describe_run(fleet)), row_share=1e-9)
    setup = set_up(msgspec.structs.replace(following(real), trained=4), real)
    with Fleet(replace(setup, tell=lambda _, share: told.append(share))) as sites:
        train(sites)
        names, rows, sent = zip(*sites.each_site(lambda at: (at.info.name, at.rows, at.sent_bytes)), strict=True)
    assert names == ("site-00", "site-03", "site-06", "site-09")
    assert max(rows) == 512
    assert all(sent)
    assert told == sorted(told)
    assert told[-1] == 1


NUMBERS = torch.arange(4000)


class Own(Dataset):
    def __len__(self):
        return len(NUMBERS)

    def __getitem__(self, index):
        return NUMBERS[index : index + 1], NUMBERS[index] % 4


class Stream(Own, IterableDataset):
    def __iter__(self):
        return (self[index] for index in range(len(self)))


@pytest.mark.parametrize("given", [(NUMBERS, NUMBERS), (NUMBERS,) * 3, Own(), Stream()])
def test_sampled_rows_keep_their_order_and_every_phase_and_free_the_rest(given):
    sample = sample_of(as_data(given, "rows"), 0.25)
    kept = torch.cat([batch[0] for batch in in_order(sample, 64)]).flatten()
    assert len(kept) == 1000
    assert (kept.diff() > 0).all()
    assert min((kept % 4).bincount().min(), (kept // 1000).bincount(minlength=4).min()) > 200
    assert sample[0][0].untyped_storage().nbytes() <= NUMBERS.nbytes / 4


def test_the_time_left_follows_the_pace_and_not_the_guess():
    lines, now_s = [], 0
    countdown = Countdown({"Training": 10, "Aligning": 20}, lines.append, lambda: now_s)
    countdown.tell("Training", 0)
    now_s = 50
    countdown.tell("Training", 0.5)
    assert [line.split("about ")[1].split(" left")[0] for line in lines] == ["30 s", "67 s"]
