from itertools import combinations

import pytest

from skerry.cell.memory import CellMemory
from skerry.cell.tally import Tally
from skerry.errors import RunFailed
from skerry.fleet.cells import failures_survived, lost_disks_survived, majority
from skerry.formats.manifest import Exclusion, Record
from skerry.formats.messages import Ballot, Incarnation, Vote

RECORD = Record(2, b"x" * 32, 10, 5, (0, 1, 3))


def tally_of(size, sound, doubtful=()):
    tally = Tally(range(size))
    for member in (*sound, *doubtful):
        tally.add(member, Vote(True, int(member in sound), {}))
    return tally


@pytest.mark.parametrize("size", range(4, 20))
def test_a_catch_up_quorum_always_holds_a_member_that_remembers(size):
    for sound in range(size + 1):
        for doubtful in range(size + 1 - sound):
            tally = tally_of(size, range(sound), range(sound, sound + doubtful))
            outside_a_majority = size - majority(size)
            remembering = sound + doubtful - min(doubtful, lost_disks_survived(size))
            assert tally.meets_every_majority() == (sound > outside_a_majority)
            assert tally.likely_meets_every_majority() == (remembering > outside_a_majority)


@pytest.mark.parametrize("size", range(4, 65))
def test_a_whole_cell_can_restart_with_one_member_missing(size):
    assert tally_of(size, (), range(size - 1)).likely_meets_every_majority()


@pytest.mark.parametrize("size", range(4, 65))
def test_the_failures_that_a_cell_survives_are_the_most_that_allow_any_restarts(size):
    def can_all_catch_up(up):
        return all(tally_of(size, range(sound), range(sound, up)).likely_meets_every_majority() for sound in range(up))

    up = size - failures_survived(size)
    assert up >= majority(size) and can_all_catch_up(up) and not can_all_catch_up(up - 1)


def test_a_vote_is_void_once_another_voter_knows_a_newer_life():
    tally = tally_of(5, [0, 1])
    tally.add(2, Vote(True, 1, {0: 2}))
    assert not tally.has_majority()
    tally.add(0, Vote(True, 2, {0: 2}))
    assert tally.has_majority()


def test_a_life_number_goes_to_one_life():
    memory = CellMemory()
    assert memory.join(1, Incarnation(2, 111))
    assert memory.join(1, Incarnation(2, 111))
    assert not memory.join(1, Incarnation(2, 222))
    assert not memory.join(1, Incarnation(1, 333))


def test_catching_up_from_any_two_of_three_keeps_the_promise_and_the_value():
    members = [CellMemory() for _ in range(3)]
    for member in members[:2]:
        assert member.accept(Ballot(1, 2, 1), RECORD)
    for member in members[1:]:
        assert member.prepare(2, Ballot(4, 0, 1))
    for pair in combinations(members, 2):
        wiped = CellMemory()
        for member in pair:
            wiped.merge(member.snapshot())
        assert wiped.slot(2).accepted == (Ballot(1, 2, 1), RECORD)
        assert not wiped.accept(Ballot(3, 1, 1), Exclusion(2, "silent"))


def test_two_decisions_for_one_slot_stop_the_site():
    memory = CellMemory()
    memory.learn(RECORD)
    with pytest.raises(RunFailed, match="twice"):
        memory.learn(Exclusion(2, "silent"))
