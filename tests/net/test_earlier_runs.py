import pytest
from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.net.transport import Parcel, Unreachable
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
