import asyncio
from types import SimpleNamespace

import pytest

from skerry.fleet.bundle import Bundle
from skerry.net.transport import Unreachable
from skerry.ops.fetch import _await_merge
from tests.ops.test_pinning import pass_time  # noqa: F401
from tests.trainer.sites import PATIENCE_S


@pytest.mark.parametrize("down", [(), (0, 1)])
def test_a_run_that_another_observer_has_finished_is_not_waited_for(project, pass_time, down):  # noqa: F811
    project.set(duration="72 h")
    project.provision()
    bundle = Bundle.open(project.observer)
    pass_time(7200)

    async def ask(site, *_):
        if site in down:
            raise Unreachable
        return SimpleNamespace(sealed=True)

    asyncio.run(asyncio.wait_for(_await_merge(bundle, SimpleNamespace(plan=bundle.plan, ask=ask)), PATIENCE_S))
