"""No row that a site has trained on is taken for unseen later, whatever becomes of its place."""

from base64 import b64encode

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, Dataset, TensorDataset

from skerry.storage.records import Record
from skerry.validation.marks import stride_of
from skerry.validation.split import MOVED, UNKNOWN
from tests.validation.logs import as_file, cut_of, lines_of, log_of, states_of, trained, withholding

READINGS = torch.randn(60_000, 8, generator=torch.Generator().manual_seed(0))
LABELS = READINGS[:, :3].argmax(1)


class Site:
    """Is given the numbers of the rows that it has, and says which steer, judge and train."""

    def __init__(self, folder, form=lambda rows: rows):
        self._folder, self._form, self._runs = folder, form, 0
        self.settings = {"record": Record(folder / "rows.json", "a")}

    def next_run(self):
        self._runs += 1
        (folder := self._folder / str(self._runs)).mkdir()
        earlier = [self.settings["record"]]
        self.settings = {"record": Record(folder / "rows.json", "a"), "earlier": earlier, "has_trained_parent": True}

    def cut(self, data, **settings):
        cut = cut_of(data, **self.settings, **settings)
        self.settings["has_trained"] = True
        self.doubt, self.parent_has_seen = cut.doubt, withholding(**self.settings).parent_has_seen
        return cut

    def start(self, numbers, scale=1.0, **settings):
        numbers = np.array(numbers)
        cut = self.cut(self._form(TensorDataset(scale * READINGS[numbers], LABELS[numbers])), **settings)
        return set(numbers[cut.steering]), set(numbers[cut.judging]), set(np.delete(numbers, cut.untrained))


@pytest.fixture(params=[lambda rows: rows, lambda rows: ConcatDataset([rows])])
def site(tmp_path, request):
    return Site(tmp_path, request.param)


@pytest.mark.parametrize("is_next_run", [False, True])
@pytest.mark.parametrize("scale", [1.0, 1.7])
@pytest.mark.parametrize(
    "later", [[2999, *range(1000)], range(13, 1000), range(501, 1700), range(1001), range(1077), range(10_000)]
)
def test_no_row_that_has_trained_is_withheld_once_others_are_added_or_pruned(site, later, scale, is_next_run):
    steered, _, had_trained = site.start(range(1000))
    if is_next_run:
        site.next_run()
    steering, judging, training = found = site.start(later, scale)
    assert had_trained.isdisjoint(steering | judging) and steered.isdisjoint(judging)
    assert len(steering) > 30 and len(judging) > 50 and len(training) > 0.8 * len(later)
    assert not (site.doubt or site.parent_has_seen)
    assert site.start(later, scale) == found


def test_nor_one_that_was_gone_for_a_while(site):
    _, _, had_trained = site.start(range(1000))
    site.start(range(500, 1000))
    assert had_trained.isdisjoint(site.start(range(3, 1000))[1])


@pytest.mark.parametrize("scale", [1.0, 2.0])
def test_a_new_roster_changes_nothing_even_if_the_rows_are_in_new_units(site, scale):
    before = site.start(range(3000), sites=600)
    site.next_run()
    assert site.start(range(3000), scale, site=2) == before


MOVES = {
    "reversed": range(29_999, -1, -1),
    "shuffled with as many new": np.random.default_rng(0).permutation(60_000),
    "each of two turbines has grown": [*range(15_000), *range(30_000, 31_000), *range(15_000, 30_000)],
}


@pytest.mark.parametrize("move", MOVES)
def test_nothing_is_claimed_once_rows_have_moved(tmp_path, move):
    (site := Site(tmp_path)).start(range(30_000))
    assert site.start(MOVES[move])[1] and site.doubt == MOVED
    assert site.start(MOVES[move])[1] and site.doubt == MOVED


@pytest.mark.parametrize("move", MOVES)
def test_the_parent_is_not_scored_once_rows_have_moved_until_there_are_new_ones(tmp_path, move):
    (site := Site(tmp_path)).start(range(30_000))
    for _ in range(2):
        site.next_run()
        assert site.start(MOVES[move])[1] and site.parent_has_seen and not site.doubt
    site.next_run()
    if len(MOVES[move]) < 40_000:
        assert min(site.start([*MOVES[move], *range(50_000, 60_000)])[1]) >= 50_000 and not site.parent_has_seen


def test_a_month_of_new_rows_scores_the_parent(site):
    site.start(range(3000))
    site.next_run()
    assert len(site.start(range(3000, 5500))[1]) == 100 and not site.parent_has_seen


def test_rows_that_are_noised_as_they_are_read_keep_their_cut(tmp_path):
    class Noised(Dataset):
        def __len__(self):
            return 1000

        def __getitem__(self, index):
            return np.random.default_rng().normal(size=8) + READINGS[index].numpy(), LABELS[index]

    site = Site(tmp_path)
    assert np.array_equal(site.cut(Noised()).untrained, site.cut(Noised()).untrained) and not site.doubt


@pytest.mark.parametrize("turbines", [1, 6, 40])
def test_a_log_with_times_keeps_its_cut_from_month_to_month(tmp_path, turbines):
    log, site, had_trained = log_of(24_000, turbines), Site(tmp_path), set()
    log["x"][:, 0], month = np.arange(len(log["x"])), 4 * log["time"] // (log["time"].max() + 1)
    for first in range(3):
        lines = np.flatnonzero((month >= first) & (month <= first + 1))
        data = as_file(lines_of(log, lines[::-1] if first else lines), tmp_path)
        cut = site.cut(data)
        judging = states_of(data, cut.judging)
        assert len(judging) > 400 and judging.isdisjoint(had_trained) and not site.parent_has_seen
        assert max(judging) > lines[len(lines) // 2] and len(cut.untrained) < 0.15 * len(data)
        had_trained |= states_of(data, trained(data, cut))
        site.next_run()


def test_turbines_that_were_renamed_do_not_score_the_parent(tmp_path):
    log, site = log_of(turbines=40), Site(tmp_path)
    site.cut(as_file(log, tmp_path))
    site.next_run()
    site.cut(as_file(log | {"turbine": log["turbine"] + 100 * (log["turbine"] > 3)}, tmp_path))
    assert site.parent_has_seen


@pytest.mark.parametrize("turbines", [1, 3])
def test_the_rows_of_rotated_logs_keep_their_uses(tmp_path, turbines):
    log, site = log_of(8000, turbines), Site(tmp_path)
    log["x"][:, 0], is_old = np.arange(len(log["x"])), log["time"] < 0.75 * log["time"].max()
    cut = site.cut(data := as_file(lines_of(log, is_old), tmp_path))
    had_trained, had_judged = states_of(data, trained(data, cut)), states_of(data, cut.judging)
    site.next_run()
    cut = site.cut(data := as_file(log | {"turbine": log["turbine"] + 100 * is_old}, tmp_path))
    judging = states_of(data, cut.judging)
    assert judging > had_judged and judging.isdisjoint(had_trained) and not site.parent_has_seen


def test_a_damaged_record_gives_the_same_cut_and_claims_nothing(site):
    found = site.start(range(1000))
    site.settings["record"].path.write_text("{")
    assert site.start(range(1000)) == found and site.doubt == UNKNOWN


def test_a_later_run_whose_cut_was_never_stored_claims_nothing(site):
    site.start(range(1000))
    site.next_run()
    site.start(range(2000))
    site.settings["record"].path.unlink()
    assert site.start(range(2500)) and site.doubt == UNKNOWN


def test_a_site_that_shaped_the_parent_and_has_lost_its_record_does_not_score_it(site):
    site.next_run()
    assert site.start(range(1000))[1] and site.parent_has_seen and not site.doubt


def test_the_cut_that_an_earlier_release_stored_is_kept(site):
    """It listed each row's use by a key of its values."""
    factors = np.random.default_rng(0).integers(2**63, size=9, dtype=np.uint64) * np.uint64(2) + np.uint64(1)
    rows = np.zeros(1000, [("key", "<u8"), ("use", "u1"), ("listed", "u1")])
    rows["key"] = torch.cat([READINGS, LABELS[:, None]], 1)[:1000].numpy().view(np.uint32).astype(np.uint64) @ factors
    rows["use"], rows["use"][3::25], rows["use"][9::25] = 4, 3, 2
    fields = {"seed": [0, 0], "uses": b64encode(rows).decode(), "is_of_old": False, "parent_knows_twins": False}
    site.settings["record"].write(fields)
    site.settings["has_trained"] = True
    for _ in range(2):
        assert site.start(range(1000))[:2] == (set(range(3, 1000, 25)), set(range(9, 1000, 25))) and not site.doubt


def test_a_site_whose_rows_have_grown_restarts_in_a_later_run(tmp_path):
    site = Site(tmp_path)
    site.start(range(2000))
    site.next_run()
    _, judging, trained = site.start(range(3000))
    _, later, _ = site.start(range(4000))
    assert judging <= later and not later & trained and site.parent_has_seen is False


def test_rows_that_replaced_all_others_in_mid_run_are_known_in_the_next(tmp_path):
    site = Site(tmp_path)
    site.start(range(2000))
    site.start(range(3000))
    _, _, trained = site.start(range(3000, 6000))
    site.next_run()
    _, judging, _ = site.start(range(3000, 6000))
    assert judging and not judging & trained and not site.parent_has_seen


class Ragged(Dataset):
    def __init__(self, rows):
        self.rows = rows

    def __len__(self):
        return len(self.rows)

    def __getitem__(self, index):
        readings, label = self.rows[index]
        return readings[: 2 + int(1000 * readings[0].abs()) % 7], label


def test_rows_of_many_lengths_are_known_again_whichever_comes_first(tmp_path):
    site = Site(tmp_path, Ragged)
    _, _, trained = site.start(range(3000))
    for first in range(500, 504):
        site.next_run()
        _, judging, training = site.start(range(first, 3000))
        assert judging and not judging & trained and not site.parent_has_seen
        trained |= training


def test_a_month_of_new_rows_is_unseen_although_the_last_row_before_was_marked(site):
    """No row follows that one, so it rises and falls as any last row does."""
    site.start(range(1 + 62 * stride_of(993)))
    site.next_run()
    site.start(range(2000, 3000))
    assert not (site.doubt or site.parent_has_seen)
