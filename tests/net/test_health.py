from skerry.net.health import CellState, Health, Pace

GRACE_S = 10


def cell_of_nine(slow=()):
    """Two of its members may be behind or absent."""
    return Health(range(9), neighbours=8, slow=slow, grace_s=GRACE_S)


def test_a_site_works_only_while_it_is_up_and_at_full_pace():
    health = cell_of_nine(slow=[2])
    health.mark_down(1, since_s=5)
    assert [health.is_working(site) for site in (0, 1, 2)] == [True, False, False]
    assert health.mark_up(1, now_s=12) == 7
    assert health.is_working(1)
    assert health.full_pace_first([2, 1, 0]) == [1, 0, 2]


def test_a_site_cannot_take_back_the_work_that_it_handed_off():
    health = cell_of_nine()
    assert health.note_pace(1, Pace.LATE)
    assert not health.note_pace(1, Pace.LATE)
    assert not health.note_pace(1, Pace.FULL)
    assert health.pace(1) is Pace.LATE


def test_many_restarts_count_as_full_pace_but_hide_no_slow_link():
    health = cell_of_nine(slow=[0])
    for site in (1, 2):
        health.note_pace(site, Pace.LATE)
    assert [health.pace(site) for site in (0, 1, 2)] == [Pace.SLOW, Pace.FULL, Pace.FULL]


def test_slow_links_count_as_full_pace_only_once_they_are_half_of_the_cell():
    assert not cell_of_nine(slow=[0, 1, 2, 3, 20, 21]).is_working(0)
    assert all(map(cell_of_nine(slow=[0, 1, 2, 3, 4]).is_working, range(9)))


def test_a_cell_is_degraded_while_more_than_a_quarter_are_down_or_late():
    health = cell_of_nine()
    health.mark_down(1, since_s=0)
    health.note_pace(2, Pace.LATE)
    assert health.cell_state(1) is CellState.STEADY
    health.mark_down(3, since_s=1)
    assert health.cell_state(2) is CellState.DEGRADED


def test_a_cell_flaps_for_a_while_after_three_returns_of_its_members():
    health = cell_of_nine()
    for now_s, site in enumerate([1, 20, 21, 1, 2]):  # 20 and 21 are in other cells
        assert health.cell_state(now_s) is CellState.STEADY
        health.mark_down(site, now_s)
        health.mark_up(site, now_s)
    assert health.cell_state(5) is CellState.FLAPPING
    assert health.cell_state(4 * GRACE_S) is CellState.STEADY
