import msgspec
import pytest

from skerry.errors import BadInput
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import SitePlan
from skerry.lab.rehearsal.faults import Faults
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest
from tests.rehearsal.rehearsals import write_faults

T_S = 4.0
PLAN = plan_for(
    PlanRequest(
        name="test",
        sites=tuple(SitePlan(f"s{i}", "north" if i < 25 else "south", 10**8, 1e6, 1e6) for i in range(100)),
        layout=Layout((TensorSpec("weight", (1000, 1000), "float32"),)),
        initial_digest="",
        duration_s=1000,
        round_trip_s=0.1,
    )
)
KILL = {"kind": "kill", "sites": [3], "at": "saved"}


def injections(folder, *faults, plan=PLAN):
    return Faults.read(write_faults(folder, *faults)).injections(plan)


@pytest.mark.parametrize(
    ("at", "event", "delay_s"),
    [
        ("cutoff+0.5T", None, PLAN.cutoff_s + T_S / 2),
        (" Cutoff - 1 min ", None, PLAN.cutoff_s - 60),
        ("start+40s", None, 40),
        ("start", None, 0),
        ("saved", "saved", 0),
        ("frozen + 2 t", "frozen", 2 * T_S),
    ],
)
def test_moments(tmp_path, at, event, delay_s):
    (injection,) = injections(tmp_path, KILL | {"at": at, "lasts": "2T"})
    assert (injection.site, injection.event, injection.delay_s, injection.lasts_s) == (3, event, delay_s, 2 * T_S)


def test_shares_strike_different_sites_and_follow_the_seed(tmp_path):
    def victims(plan):
        return [
            injection.site
            for injection in injections(tmp_path, KILL | {"sites": "5%"}, KILL | {"sites": "5 %"}, plan=plan)
        ]

    assert len(set(victims(PLAN))) == 10
    assert victims(PLAN) == victims(PLAN) != victims(msgspec.structs.replace(PLAN, seed=1))


def test_a_tiny_share_still_strikes_somebody(tmp_path):
    assert len(injections(tmp_path, KILL | {"sites": "0.1%"})) == 1


def test_regions_and_names(tmp_path):
    north = {"kind": "cut-off", "region": "north", "at": "start"}
    assert [injection.site for injection in injections(tmp_path, north)] == list(range(25))
    assert [injection.site < 25 for injection in injections(tmp_path, north | {"sites": "20%"})] == [True] * 5
    assert [injection.site for injection in injections(tmp_path, KILL | {"sites": ["s7", 2]})] == [2, 7]


def test_spread_gives_each_victim_its_own_moment(tmp_path):
    fault = KILL | {"sites": "20%", "at": "start+10s", "spread": "2T"}
    delays_s = {injection.delay_s for injection in injections(tmp_path, fault)}
    assert len(delays_s) == 20
    assert 10 <= min(delays_s) < 10 + T_S < max(delays_s) <= 10 + 2 * T_S


def test_a_fault_recurs_at_each_site_with_gaps_of_its_own_around_the_mean(tmp_path):
    found = injections(tmp_path, KILL | {"sites": [3, 4], "lasts": "5min", "every": "30min"})
    assert found[0].event == "saved"
    assert found[0].delay_s != found[1].delay_s
    spells = [found[0].next()]
    while len(spells) < 2000:
        spells.append(spells[-1].next())
    assert {(spell.site, spell.event, spell.lasts_s) for spell in spells} == {(3, None, 300)}
    assert sum(spell.delay_s for spell in spells) / len(spells) == pytest.approx(1800, rel=0.1)
    assert injections(tmp_path, KILL | {"lasts": "5min"})[0].next() is None


def test_a_squeezed_run_shortens_times_given_in_seconds(tmp_path):
    faults = Faults.read(write_faults(tmp_path, KILL | {"at": "start+1h", "lasts": "1T"}))
    (injection,) = Faults(faults=faults.faults, speedup=100).injections(PLAN)
    assert (injection.delay_s, injection.lasts_s) == (36, T_S)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"kind": "explode"}, "kind.*'kill'"),
        ({"at": "savd"}, 'did you mean "saved"'),
        ({"at": "saved-1s"}, "cannot be foreseen"),
        ({"at": "cutoff+5"}, "has no unit"),
        ({"sites": 3}, "neither a share"),
        ({"sites": [100]}, "from 0 to 99"),
        ({"sites": "120%"}, "not a share"),
        ({"sites": "5%", "region": "nort"}, 'did you mean "north"'),
        ({"every": "1min"}, "must end each time; add lasts"),
        ({"kind": "partition", "every": "1min", "lasts": "1s"}, "cannot recur"),
        ({"last": "2T"}, 'did you mean "lasts"'),
        ({"kind": "pause", "disk": "empty"}, 'disk goes only with kind = "kill"'),
    ],
)
def test_mistakes_name_their_place(tmp_path, change, message):
    with pytest.raises(BadInput, match=f"faults.toml: fault.#2.*{message}"):
        injections(tmp_path, KILL, KILL | change)


def test_on_unequal_links_t_is_that_of_the_slowest_as_in_the_plan(tmp_path):
    slow = msgspec.structs.replace(PLAN.sites[0], up_bytes_s=1e5)
    plan = msgspec.structs.replace(PLAN, sites=(slow, *PLAN.sites[1:]))
    (injection,) = injections(tmp_path, KILL | {"lasts": "1T"}, plan=plan)
    assert injection.lasts_s == 10 * T_S


def test_a_partition_of_a_region_has_the_other_sites_as_its_second_side(tmp_path):
    found = injections(tmp_path, {"kind": "partition", "region": "north", "at": "frozen"})
    assert len(found) == 100
    assert {injection.sides for injection in found} == {(frozenset(range(25)), frozenset(range(25, 100)))}


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"sides": [[0, 1]]}, "two or more lists"),
        ({"sides": [[0, 1], [1, 2]]}, "s1 is on 2 sides"),
        ({"sides": [[0], [100]]}, "sides: there is no site 100"),
        ({"sides": [[0], [1]], "sites": [2]}, "keep one"),
        ({"sides": [[0], [1]], "one_way": True}, 'only with kind = "cut_off"'),
        ({"sites": "100%"}, "all sites are on one side"),
    ],
)
def test_a_bad_partition_is_refused(tmp_path, keys, message):
    with pytest.raises(BadInput, match=message):
        injections(tmp_path, {"kind": "partition", "at": "cutoff", **keys})
