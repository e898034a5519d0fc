"""Calls in both directions over one stream whose peer has proved who it is.

    caller                         answerer
    REQUEST ...  ------------->
                 <-------------    ANSWER ...  or  REFUSAL

    PULL         ------------->
                 <-------------    OFFER                       (see `skerry.net.flow.downlink`)
    GRANT ...    <------------>    ANSWER ...

Either may end early with the caller's CANCEL. Frames of a call that has ended are ignored.
"""

import asyncio
import time
from collections.abc import Iterable

import msgspec

from skerry.budget.meter import Purpose
from skerry.formats.plan import OBSERVER
from skerry.net.frames import Frame, Kind, Malformed
from skerry.net.rpc.answers import Answers
from skerry.net.rpc.calls import Calls, Rerouted
from skerry.net.rpc.channel import CallSettings, Channel
from skerry.net.tls.handshake import PeerInfo
from skerry.net.tls.stream import Stream
from skerry.net.transport import Unreachable
from skerry.waiting import until


class Connection:
    def __init__(self, stream: Stream, peer: int, name: str, info: PeerInfo, settings: CallSettings) -> None:
        self.stream, self.peer, self.name, self._downlink = stream, peer, name, settings.downlink
        self.process, self.generation = info.process, info.generation
        self.retired = False  # we make no new calls here
        self.is_suspect = False  # the path may have stopped carrying it, so its calls deserve another try
        self._channel = Channel(stream, peer, settings)
        self.calls, self._answers = Calls(self._channel, name), Answers(self._channel)

    @property
    def is_idle(self) -> bool:
        return not self.calls and not self._answers

    async def run(self, first_frames: Iterable[Frame]) -> None:
        """Serve the connection until it fails. Raises `OSError` or `Malformed`; the caller must then `close` it."""
        frames = first_frames
        while True:
            for frame in frames:
                self._receive(frame)
            frames = await self.stream.receive()

    def close(self, reason: str) -> None:
        self.retired = True
        self.stream.close(reason)
        self.calls.fail(reason, Rerouted if self.is_suspect else Unreachable)
        for task in self._channel.tasks:
            task.cancel()

    def probe(self) -> None:
        self._channel.notify(Kind.PROBE)

    def tell_of_keys(self, generations: dict[int, int]) -> None:
        self._channel.notify(Kind.REPLACED, body=msgspec.msgpack.encode(generations))

    async def confirm(self) -> None:
        """Probe a quiet connection, and wait until the peer's kernel has answered or the connection is closed."""
        self.probe()
        began_s, patience_s = time.monotonic(), self._channel.settings.patience.with_s(self.peer)
        while self.stream.is_quiet:
            if (waited_s := time.monotonic() - began_s) > patience_s:
                raise Unreachable(f"{self.name}: it sent nothing for {patience_s:.3g} s")
            await asyncio.sleep(0.01 + waited_s / 4)

    async def is_prompt(self) -> bool:
        """Whether the peer's kernel acknowledges a probe as soon as a working path would let it."""
        self.probe()
        return await self.stream.is_acknowledged()

    def retire(self) -> None:
        """Once our calls here have ended, tell the peer. It closes the connection when its own have too."""
        self.retired = True
        self._channel.tasks.spawn(self._send_retirement())

    def _receive(self, frame: Frame) -> None:
        if self.peer == OBSERVER:
            frame = frame._replace(purpose=Purpose.OBSERVER)
        self.stream.meter.acknowledge(len(frame.body) + 1, frame.purpose)
        if not (frame.kind == Kind.ANSWER and self.calls.is_granted(frame.call)):
            self._downlink.received_unasked(self.stream.part_cost_bytes(len(frame.body)))
        match frame.kind:
            case Kind.REQUEST | Kind.PULL:
                self._answers.receive_request(frame)
            case Kind.ANSWER | Kind.OFFER | Kind.REFUSAL:
                self.calls.receive(frame)
            case Kind.GRANT:
                self._answers.receive_grant(frame)
            case Kind.CANCEL:
                self._answers.cancel(frame.call)
            case Kind.RETIRE:
                if not self.retired:
                    self.retired = True
                    self._channel.tasks.spawn(self._close_when_idle())
            case Kind.REPLACED if self.process is not None:
                try:
                    self._channel.settings.hear_of_keys(msgspec.msgpack.decode(frame.body, type=dict[int, int]))
                except msgspec.DecodeError as error:
                    raise Malformed(f"generations that cannot be read ({error})") from None
            case Kind.GREETING:
                raise Malformed("a second greeting")

    async def _send_retirement(self) -> None:
        await until(lambda: not self.calls, self._channel.call_ended)
        self._channel.notify(Kind.RETIRE)

    async def _close_when_idle(self) -> None:
        await until(lambda: self.is_idle, self._channel.call_ended)
        await self.stream.delivered()
        self.stream.close("a newer connection took over")
