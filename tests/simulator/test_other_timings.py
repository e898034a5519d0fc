"""Stories with greetings of one more byte, which changes who does what, and when. The README lists those that fail."""

from functools import partial

import pytest

from skerry.cell import order_log
from skerry.formats.orders import mark_of
from tests.simulator import test_churn, test_holding, test_hubs, test_latecomers, test_stories
from tests.simulator.telling import story
from tests.simulator.test_holding import own_classes  # noqa: F401
from tests.simulator.test_known_issues import known


@pytest.fixture(autouse=True)
def longer_greetings(monkeypatch):
    monkeypatch.setattr(order_log, "mark_of", lambda ids: mark_of(ids) ^ 128)


def test_a_standby_that_has_begun_late_catches_up_before_its_owner_dies():
    test_hubs.test_a_hub_that_dies_at_any_moment_loses_no_step_and_no_gradient("visit_calling")


@pytest.mark.usefixtures("own_classes")
def test_the_first_pass_waits_a_moment_for_a_member_with_a_class_of_its_own(monkeypatch):
    test_holding.test_trainers_are_told_which_classes_the_passes_go_on_without(monkeypatch, None, True, 2)


@known("a site that is back repeats whole passes at the others' pace, so it stays behind and they wait for it")
def test_a_site_that_is_a_pass_behind_does_not_delay_the_others(monkeypatch):
    test_churn.test_under_churn_a_root_that_leaves_costs_its_slice_and_no_timeout(monkeypatch, True)


@known("the last visit's owner sends its state to a new standby and to the writer, and has kept the bytes for one")
def test_an_owner_in_the_last_visit_keeps_the_bytes_for_a_latecomer(monkeypatch):
    for seed in range(1, 9):  # about half of all timings show it
        monkeypatch.setattr(test_latecomers, "story", partial(story, seed=seed))
        test_latecomers.test_after_whole_passes_the_poorest_neighbour_alone_gives_a_latecomer_both_files(True)


@known("it is 4.02 copies")
def test_no_mate_of_a_dead_keeper_sends_four_copies():
    assert test_stories.copies_that_a_dead_keepers_mates_send(None, 5) < 4.0
