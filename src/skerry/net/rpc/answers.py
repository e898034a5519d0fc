"""A peer's calls on one connection: gathering each request, and sending the answer as far as it is granted."""

import asyncio
from dataclasses import dataclass, field

from skerry.budget.meter import OverBudget
from skerry.formats.plan import OBSERVER
from skerry.net.frames import Frame, Kind, Malformed, pack_sizes, unpack_sizes
from skerry.net.rpc.channel import MOST_REASON_BYTES, Channel, cut
from skerry.net.transport import Parcel, Refusal

_MOST_CALLS = 4096  # that one connection may have us answer at a time
_MOST_OBSERVER_BYTES = 2**20  # the observer only asks questions


@dataclass(slots=True)
class _Answer:
    """One of the peer's calls, from the first frame of its request."""

    request: bytearray = field(default_factory=bytearray)
    task: asyncio.Task[None] | None = None
    granted_bytes: int = 0
    sent_bytes: int = 0
    granted: asyncio.Event | None = None


class Answers:
    def __init__(self, channel: Channel) -> None:
        self._channel, self._stream, self._settings = channel, channel.stream, channel.settings
        self._answers: dict[int, _Answer] = {}
        self._unfinished_bytes = 0  # of requests
        self._most_request_bytes = (
            _MOST_OBSERVER_BYTES if channel.peer == OBSERVER else self._settings.most_payload_bytes
        )

    def __len__(self) -> int:
        return len(self._answers)

    def receive_request(self, frame: Frame) -> None:
        answer = self._answers.setdefault(frame.call, _Answer())
        answer.request += frame.body
        self._unfinished_bytes += len(frame.body)
        if answer.task:
            raise Malformed("two calls with one number")
        if len(self._answers) > _MOST_CALLS or self._unfinished_bytes > self._most_request_bytes:
            raise Malformed(f"{len(self._answers)} calls at once, with {self._unfinished_bytes} bytes of requests")
        if not frame.more:
            request, answer.request = bytes(answer.request), bytearray()
            self._unfinished_bytes -= len(request)
            answer.task = self._channel.tasks.spawn(self._answer(frame, request, answer))

    def receive_grant(self, frame: Frame) -> None:
        (amount,) = unpack_sizes(frame, 1)
        if (answer := self._answers.get(frame.call)) and answer.granted:
            answer.granted_bytes = max(answer.granted_bytes, amount)
            self._stream.pace_debt(sum(max(0, each.granted_bytes - each.sent_bytes) for each in self._answers.values()))
            answer.granted.set()

    def cancel(self, number: int) -> None:
        if answer := self._answers.pop(number, None):
            self._unfinished_bytes -= len(answer.request)
            if answer.task:
                answer.task.cancel()
            self._channel.call_ended.fire()

    async def _answer(self, last: Frame, request: bytes, answer: _Answer) -> None:
        try:
            await self._send_answer(last, await self._settings.handler(self._channel.peer, request), answer)
        except Refusal as refusal:
            self._refuse(last.call, str(refusal))
        except OverBudget:
            self._refuse(last.call, "its budget has no room for the answer")
        except ConnectionError:
            pass
        except Exception as error:
            asyncio.get_running_loop().call_exception_handler({"message": "A handler failed", "exception": error})
            self._refuse(last.call, f"it failed to answer ({type(error).__name__})")
        self._answers.pop(last.call, None)
        self._channel.call_ended.fire()

    def _refuse(self, number: int, reason: str) -> None:
        self._channel.notify(Kind.REFUSAL, number, reason.encode(errors="replace")[:MOST_REASON_BYTES])

    async def _send_answer(self, last: Frame, parcel: Parcel, answer: _Answer) -> None:
        part_bytes, size_bytes = self._stream.part_bytes, len(parcel.payload)
        if last.kind == Kind.PULL and parcel.bulk and size_bytes > self._stream.meter.packets.segment_bytes:
            answer.granted = asyncio.Event()
            await self._stream.send(Frame(Kind.OFFER, parcel.purpose, last.call, pack_sizes(size_bytes, part_bytes)))
        priority = self._channel.priority(parcel, granted=answer.granted is not None)
        for part, frame in enumerate(cut(Kind.ANSWER, last.call, parcel, part_bytes)):
            while answer.granted and answer.granted_bytes <= part * part_bytes:
                answer.granted.clear()
                await answer.granted.wait()
            await self._stream.send(frame, priority)
            answer.sent_bytes += len(frame.body)
