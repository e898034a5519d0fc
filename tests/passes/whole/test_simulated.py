import dataclasses

import pytest

from skerry.formats.visit_messages import Lot
from skerry.lab.simulate.run import run, run_stages
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.lab.simulate.trial import set_up
from skerry.lab.simulate.whole.ledger import Ledger

FLEET = "task=tiny sites=24 seed=1 method=none train=false align.models=3 turns=whole cell_size=8"


def figures(line=""):
    return {name: value for name, value in run(trial_of(next(grid(f"{FLEET} {line}")))).items() if name != "s"}


def test_whole_passes_learn_on_most_of_their_bytes_whatever_the_number_of_workers():
    found = figures()
    assert found["candidate"] == 0 and found["accuracy"] > found["plain_accuracy"] + 35
    assert 0.8 * found["allowed_models"] < found["whole_models"] < found["most_models"] < found["allowed_models"] < 3
    assert figures("workers=2") == pytest.approx(found, rel=1e-3)


def test_with_many_laps_whole_passes_use_nine_tenths_of_their_bytes():
    found = figures("align.models=6")
    assert 0.9 * found["allowed_models"] < found["whole_models"] < found["most_models"] < found["allowed_models"]


@pytest.mark.parametrize(("lost", "least"), [(0.01, 1), (0.03, 4)])
def test_deaths_missing_members_and_lost_states_cost_no_site_its_budget(lost, least):
    found = figures(f"align.dead=0.2 align.late=0.15 whole.lost={lost}")
    assert found["lost_states"] >= least and found["accuracy"] > found["plain_accuracy"] + 35
    assert found["most_models"] < found["allowed_models"] and found["progress"] > 0.9


def test_they_improve_on_a_gossiped_average():
    found = figures("method=sketch train=true steps=32 gossip=0.3")
    assert found["accuracy"] > found["plain_accuracy"] + 5


def test_a_balanced_metric_finds_rare_faults_in_raw_units(tmp_path):
    (tmp_path / "task.py").write_text(
        "from skerry.workloads import pumps\n"
        "from skerry.workloads.pumps import heldout, site_data\n"
        "class Station(pumps.Station):\n"
        "    def draw_site(self, rng):\n"
        "        super().draw_site(rng)\n"
        "        self.size, self._makes = 3000, self._makes * 0\n"
        "site_data, _, heldout = pumps.data_hooks(Station, 0, 20_000)\n"
        "def build_model():\n"
        "    return pumps.build_model(64, 1)\n"
    )
    line = f"task={tmp_path}/task.py align.models=4"
    plain, balanced = figures(line), figures(f"{line} metric=balanced_accuracy")
    assert 100 - balanced["balanced_accuracy"] < (100 - plain["balanced_accuracy"]) / 2


def test_a_stopped_trial_goes_on_from_its_cache_with_any_number_of_workers(tmp_path):
    class Stopped(Exception):
        pass

    def taken(line, stop_at=2.0):
        def tell(stage, progress):
            seen.append(progress)
            if progress > stop_at:
                raise Stopped

        setup = set_up(trial_of(next(grid(f"{FLEET} cache={tmp_path} align.dead=0.1 {line}"))))
        return run_stages(dataclasses.replace(setup, tell=tell))

    seen = []
    whole = taken("")
    with pytest.raises(Stopped):
        taken("", 0.9)
    with pytest.raises(Stopped):
        taken("whole.settings.step.rate=0.05", 0.0)
    assert seen[-1] < 0.1, "another trial must not go on from there"
    seen.clear()
    resumed = taken("workers=2")
    assert seen[0] > 0.85 and not [*tmp_path.glob("*.passes")]
    assert resumed["accuracy"] == pytest.approx(whole["accuracy"], abs=1)
    assert resumed["whole_passes"] == pytest.approx(whole["whole_passes"], abs=2)
    assert resumed["whole_models"] == pytest.approx(whole["whole_models"], rel=0.03)


def test_a_site_that_holds_a_state_is_never_charged_more_than_it_has():
    ledger, lot = Ledger(set_up(trial_of(next(grid(FLEET)))).costs, 1e6), Lot((0,), (1, 2), {})
    ledger.keep_state(lot, (1, 2), 100_000, 0)
    ledger.spread(Lot((1,), (5,), dict.fromkeys(range(6, 24), 2)), range(5, 24), 60_000)  # the standby relays
    ledger.send("up", 1, 9, 900_000)  # and the owner has run out
    ledger.keep_state(lot, (2, 3), 100_000, 0)
    assert 0 < ledger.left(1) < 100_000 and 0 < ledger.left(2) < 100_000
