import asyncio
import socket
from types import SimpleNamespace

import pytest

from skerry.daemon import trainer_messages as messages
from skerry.daemon.snapshot import TrainerStatus
from skerry.daemon.trainer_server import TrainerServer

PLAN = SimpleNamespace(digest="plan", cutoff_s=60.0, link=SimpleNamespace(patience_s=1.0))


@pytest.mark.parametrize(
    ("has_finished", "state", "problem"), [(False, "failed", "the trainer was killed"), (True, "done", None)]
)
def test_a_trainer_that_vanishes_has_failed_only_if_the_site_still_needs_it(has_finished, state, problem):
    async def vanish():
        server = TrainerServer(PLAN, lambda *_, **__: None, TrainerStatus(), lambda: None)
        ours, trainers = socket.socketpair()
        serving = asyncio.create_task(server.serve(*await asyncio.open_unix_connection(sock=ours)))
        for message in (messages.Attach(PLAN.digest), messages.Report(TrainerStatus(state="aligning"))):
            trainers.sendall(messages.frame(message))
        await server.wait_for(lambda: server.status.state == "aligning", None)
        if has_finished:
            server.announce(messages.Finished())
        trainers.close()
        await serving
        return server.status

    status = asyncio.run(vanish())
    assert (status.state, status.problem) == (state, problem)
