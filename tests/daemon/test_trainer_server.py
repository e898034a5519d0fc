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


@pytest.mark.parametrize(
    ("last_state", "is_there", "silent_s", "is_lost"),
    [
        ("training", True, 30, False),
        ("training", True, 90, True),
        ("waiting", True, 90, False),
        ("aligning", True, 30, False),
        ("aligning", True, 300, True),
        ("aligning", False, 30, False),
        ("aligning", False, 300, True),
        ("stopped", False, 30, False),
        ("stopped", False, 300, True),
        ("failed", False, 30, False),
        ("failed", False, 300, True),
        ("done", False, 0, True),
    ],
)
def test_a_trainer_is_lost_once_it_has_left_hung_or_stayed_away(last_state, is_there, silent_s, is_lost, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 1000.0)
    monkeypatch.setattr("skerry.daemon.trainer_server.time", clock)

    async def ask():
        server = TrainerServer(PLAN, lambda *_, **__: None, TrainerStatus(state="stopped"), lambda: None)
        assert not server.is_lost
        ours, trainers = socket.socketpair()
        serving = asyncio.create_task(server.serve(*await asyncio.open_unix_connection(sock=ours)))
        with trainers:
            for message in (messages.Attach(PLAN.digest), messages.Report(TrainerStatus(state=last_state, steps=1))):
                trainers.sendall(messages.frame(message))
            await server.wait_for(lambda: server.status.steps == 1, None)
            if not is_there:
                trainers.close()
                await serving
            clock.monotonic = lambda: 1000.0 + silent_s
            return server.is_lost

    assert asyncio.run(ask()) is is_lost


@pytest.mark.parametrize("is_idle", [False, True])
def test_the_successor_of_a_failed_trainer_is_not_lost_while_it_is_busy_starting(is_idle, monkeypatch):
    monkeypatch.setattr("skerry.daemon.trainer_server.time", clock := SimpleNamespace(monotonic=lambda: 1000.0))
    server = TrainerServer(PLAN, lambda *_, **__: None, TrainerStatus(), lambda: None)
    server.record_failure("the trainer was killed")
    server.has_process, server.is_idle, clock.monotonic = True, is_idle, lambda: 1300.0
    assert server.is_lost == is_idle


def test_a_trainer_is_not_lost_for_having_slept_with_its_machine(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 1000.0)
    monkeypatch.setattr("skerry.daemon.trainer_server.time", clock)

    async def wake():
        server = TrainerServer(PLAN, lambda *_, **__: None, TrainerStatus(), lambda: None)
        ours, trainers = socket.socketpair()
        work = server.awake_s.run(), server.serve(*await asyncio.open_unix_connection(sock=ours))
        ticking, serving = map(asyncio.create_task, work)
        with trainers:
            for message in (messages.Attach(PLAN.digest), messages.Report(TrainerStatus(state="aligning"))):
                trainers.sendall(messages.frame(message))
            await server.wait_for(lambda: server.status.state == "aligning", None)
            clock.monotonic = lambda: 1000.0 + 3600
            seen = server.status.state, server.is_lost
        await serving
        ticking.cancel()
        return seen

    assert asyncio.run(wake()) == ("aligning", False)


def test_a_trainer_that_starts_after_the_cutoff_leaves_the_figures_of_training():
    figures = {"steps": 9, "exchanges": 64, "loss": 0.5, "drift": 0.1, "accuracy": 97.0, "rollbacks": 1}

    async def restart():
        server = TrainerServer(PLAN, lambda *_, **__: None, TrainerStatus(state="stopped", **figures), lambda: None)
        ours, trainers = socket.socketpair()
        serving = asyncio.create_task(server.serve(*await asyncio.open_unix_connection(sock=ours)))
        with trainers:
            for message in (messages.Attach(PLAN.digest), messages.Report(TrainerStatus(state="aligning", steps=9))):
                trainers.sendall(messages.frame(message))
            await server.wait_for(lambda: server.status.state == "aligning", None)
            status = server.status
        await serving
        return status

    assert asyncio.run(restart()) == TrainerStatus(state="aligning", **figures)
