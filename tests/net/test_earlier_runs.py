import pytest
from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.errors import BadInput
from skerry.formats.plan import OBSERVER
from skerry.net.transport import Parcel, Replaced, Unreachable
from tests.net.harness import fleet_of, on_loop


@on_loop
async def test_a_site_of_an_earlier_run_reaches_only_that_runs_handler(tmp_path):
    async def answer_latecomer(_, request):
        return Parcel(b"earlier " + request, Purpose.EARLIER_RUN)

    async with fleet_of(tmp_path, sites=3) as fleet:
        present = replace(fleet.plan, name="next", initial_digest="1")
        moved_on = await fleet.start(1, plan=present, earlier_runs={fleet.plan.digest: answer_latecomer})
        latecomer, unknown = await fleet.start(0), await fleet.start(2, plan=replace(present, seed=9))
        assert await latecomer.ask(1) == b"earlier ping"
        with pytest.raises(Unreachable, match="another plan"):
            await unknown.ask(1)
        with pytest.raises(Unreachable, match="another model"):
            await moved_on.ask(0)
        assert not moved_on.callers and not latecomer.callers


@on_loop
async def test_a_site_that_has_left_the_roster_gets_nothing_with_its_key(tmp_path):
    async def answer_latecomer(_, request):
        return Parcel(b"earlier " + request, Purpose.EARLIER_RUN)

    async with fleet_of(tmp_path, sites=3) as fleet:
        present = replace(fleet.plan, name="next", sites=fleet.plan.sites[:2], cells=((0, 1),))
        await fleet.start(1, plan=present, earlier_runs={fleet.plan.digest: answer_latecomer})
        assert await (await fleet.start(0)).ask(1) == b"earlier ping"
        with pytest.raises((Unreachable, BadInput), match="left the roster"):
            await (await fleet.start(2)).ask(1)


@on_loop
async def test_a_new_site_is_not_told_to_retire_by_one_that_is_still_in_the_earlier_run(tmp_path):
    """Bundles arrive one by one, and a site that hears that its key is retired exits."""
    async with fleet_of(tmp_path, sites=3) as fleet:
        earlier = replace(fleet.plan, name="last", sites=fleet.plan.sites[:2], cells=((0, 1),))
        lingering, new = await fleet.start(1, plan=earlier), await fleet.start(2)
        with pytest.raises(Unreachable, match="another plan") as refusal:
            await new.ask(1)
        assert not isinstance(refusal.value, Replaced) and not lingering.callers


@on_loop
async def test_an_earlier_runs_handler_can_tell_its_observer_from_its_sites(tmp_path):
    async def name_caller(caller, _):
        return Parcel(b"%d" % caller, Purpose.EARLIER_OBSERVER)

    async with fleet_of(tmp_path) as fleet:
        await fleet.start(1, plan=replace(fleet.plan, name="next"), earlier_runs={fleet.plan.digest: name_caller})
        for index in 0, OBSERVER:
            assert int(await (await fleet.start(index)).ask(1)) == index


@pytest.mark.parametrize("replaced", [0, OBSERVER])
@on_loop
async def test_a_retirement_ends_the_old_keys_connection_to_an_earlier_run_and_no_other(tmp_path, replaced):
    async def answer_latecomer(_, request):
        return Parcel(request, Purpose.EARLIER_RUN)

    async with fleet_of(tmp_path, sites=3) as fleet:
        present = replace(fleet.plan, name="next")
        await fleet.start(1, plan=present, earlier_runs={fleet.plan.digest: answer_latecomer})
        old, other = await fleet.start(replaced), await fleet.start(2)
        assert await old.ask(1) and await other.ask(1)
        fleet.authority.replace(fleet.identity(replaced).name)
        await (await fleet.start(replaced, plan=present, listen=False)).ask(1)
        with pytest.raises(Unreachable):
            await old.ask(1)
        assert other.connections
        assert await (await fleet.start(replaced, listen=False)).ask(1)
