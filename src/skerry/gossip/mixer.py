"""One site's side of gossip: exchanges with peers, and what it learns from them between its own steps."""

import math
from collections.abc import Generator
from typing import Any, TypeVar

import msgspec
import numpy as np
import torch
from torch import Tensor, nn

from skerry.formats.gossip import GossipPlan, GossipReport
from skerry.gossip.schedule import CATCH_UP_PARTS

Turns = Generator[bytes, bytes, None]
T = TypeVar("T")


class BadTurn(Exception):
    """The peer's turn cannot be used. The exchange is over, and has changed nothing."""


class Turn(msgspec.Struct, array_like=True):
    age: int
    rows: float
    part: int | None = None
    blocks: list[bytes] = []


def _pack(values: Tensor, bits: int = 4) -> bytes:
    """Rows of values, each with a scale of its own."""
    values = values.float().cpu()
    top = 2 ** (bits - 1) - 1
    step = (values.abs().amax(1, keepdim=True) / top).clamp_min(1e-20)
    noise = torch.from_numpy(np.random.default_rng().random(tuple(values.shape), np.float32))
    codes = ((values / step + noise).floor().clamp(-top, top) + top).to(torch.uint8).numpy().reshape(-1, 1)
    return step.numpy().tobytes() + np.packbits(np.unpackbits(codes, axis=1)[:, 8 - bits :]).tobytes()


def _unpack(data: bytes, rows: int, columns: int, bits: int = 4) -> Tensor:
    if len(data) != 4 * rows + math.ceil(rows * columns * bits / 8):
        raise BadTurn("wrong size")
    step = np.frombuffer(data, np.float32, rows)[:, None]
    spread = np.unpackbits(np.frombuffer(data, np.uint8, offset=4 * rows))[: rows * columns * bits].reshape(-1, bits)
    codes = (np.packbits(spread, axis=1) >> (8 - bits)).reshape(rows, columns).astype(np.float32)
    values = torch.from_numpy((codes - (2 ** (bits - 1) - 1)) * step)
    if not values.isfinite().all():
        raise BadTurn("not finite")
    return values


class Mixer:
    """Build it while the model holds the run's initial weights. Call it from one thread, between steps."""

    def __init__(
        self, gossip: GossipPlan, seed: int, model: nn.Module, optimizer: torch.optim.Optimizer, rows: float
    ) -> None:
        self._plan, self._seed, self._optimizer, self._rows = gossip, seed, optimizer, rows
        self._weights = [p.detach() for p in model.parameters() if p.requires_grad and p.numel()]
        self._initial = [w.to(torch.bfloat16, copy=True) for w in self._weights]
        self._correction = [torch.zeros_like(w, dtype=torch.float32) for w in self._weights]
        self._age = self._exchanges = self._steps = 0
        self._progress = self._applied_at = self._peak_rate = 0.0
        self._missing: list[int] = []
        self._rows_met = rows
        self._norm = self._measure()

    @property
    def behind(self) -> bool:
        return bool(self._missing)

    @property
    def may_contribute(self) -> bool:
        return not self._missing or self._exchanges > 0

    @property
    def typical_weight(self) -> float:
        return self._rows_met

    def report(self) -> GossipReport:
        return GossipReport(self._exchanges, self.behind)

    def resume(self, progress: float) -> None:
        if self._steps == 0 and self._lags(int(progress * self._plan.rounds)):
            self._missing = list(range(CATCH_UP_PARTS))
        self._progress = self._applied_at = progress

    def is_sound(self) -> bool:
        norm = self._measure()
        sound = norm <= 8 * self._norm + 10
        self._norm = norm if sound else self._norm
        return sound

    def after_step(self, progress: float) -> None:
        self._steps += 1
        self._progress = progress
        rate = float(self._optimizer.param_groups[0]["lr"])
        self._peak_rate = max(self._peak_rate, rate)
        if self._steps % 4 == 0 and self._exchanges and self._peak_rate:
            rounds = min(2.0, (progress - self._applied_at) * self._plan.rounds)
            for weight, correction in zip(self._weights, self._correction, strict=True):
                weight.add_(correction, alpha=0.02 * rounds * rate / self._peak_rate)
            self._applied_at = progress

    def lead(self, round: int) -> Turns:
        if self._missing:
            yield from self._catch_up()
            return
        if not self.is_sound():
            return
        if self._plan.method == "whole":
            ours = self._flat()
            answer = self._read((yield self._write([ours.numpy().tobytes()])))
            if answer.blocks:
                self._average(ours, answer)
            return
        generator = torch.Generator().manual_seed(hash((self._seed, round)) % 2**63)
        sketches = []
        for change, rank in zip(self._changes(), self._ranks(round), strict=True):
            probe = torch.randn(rank, change.shape[1], generator=generator)
            sketches.append(_pack(probe @ change.T if rank else change.reshape(1, -1)))
        answer = self._read((yield self._write(sketches)))
        if not answer.blocks or not self.is_sound():
            return
        moves, replies = [], []
        for i, (change, rank) in enumerate(zip(self._changes(), self._ranks(round), strict=True)):
            if rank:
                left = _unpack(answer.blocks[2 * i], rank, len(change))
                replies.append(_pack(_unpack(answer.blocks[2 * i + 1], rank, change.shape[1]) - left @ change))
                moves.append(left.T @ _unpack(replies[-1], rank, change.shape[1]))
            else:
                replies.append(b"")
                moves.append(_unpack(answer.blocks[2 * i], 1, change.numel()))
        yield self._write(replies)
        self._move(moves, 0.5, answer)

    def follow(self, round: int, opening: bytes) -> Turns:
        turn = self._read(opening)
        if self._missing or not self.is_sound() or (turn.part is None and turn.age < self._age - self._slack()):
            yield self._write([])
        elif turn.part is not None:
            yield self._write([_pack(self._flat().tensor_split(CATCH_UP_PARTS)[turn.part % CATCH_UP_PARTS][None], 7)])
        elif self._plan.method == "whole":
            ours = self._flat()
            self._average(ours, turn)
            yield self._write([ours.numpy().tobytes()])
        else:
            generator = torch.Generator().manual_seed(hash((self._seed, round)) % 2**63)
            blocks, lefts = [], []
            for change, rank, block in zip(self._changes(), self._ranks(round), turn.blocks, strict=True):
                probe = torch.randn(rank, change.shape[1], generator=generator)
                if rank:
                    left = _pack(torch.linalg.qr((probe @ change.T - _unpack(block, rank, len(change))).T).Q.T)
                    lefts.append(_unpack(left, rank, len(change)))
                    blocks += [left, _pack(lefts[-1] @ change)]
                else:
                    blocks += [_pack(change.reshape(1, -1) - _unpack(block, 1, change.numel())), b""]
                    lefts.append(_unpack(blocks[-2], 1, change.numel()))
            last = self._read((yield self._write(blocks)))
            moves = [
                left.T @ _unpack(block, len(left), w[0].numel()) if block else left
                for left, block, w in zip(lefts, last.blocks, self._weights, strict=True)
            ]
            self._move(moves, -0.5, last)
            yield b""

    def state_dict(self) -> dict[str, Any]:
        names = "correction age exchanges steps peak_rate missing rows_met norm"
        return {name: getattr(self, f"_{name}") for name in names.split()}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        for name, value in state.items():
            setattr(self, f"_{name}", value)
        self._correction = [c.to(w.device, copy=True) for c, w in zip(self._correction, self._weights, strict=True)]

    def _catch_up(self) -> Turns:
        part = self._missing[0]
        answer = self._read((yield self._write([], part)))
        if answer.age <= self._age + self._slack():
            self._missing = []
        elif answer.blocks and part in self._missing:
            move = torch.zeros(sum(w.numel() for w in self._weights))
            ours, into = (flat.tensor_split(CATCH_UP_PARTS)[part] for flat in (self._flat(), move))
            into.copy_(_unpack(answer.blocks[0], 1, len(ours), 7)[0] - ours)
            for weight, each in zip(self._weights, move.split([w.numel() for w in self._weights]), strict=True):
                weight.add_(each.view(weight.shape).to(weight.device))
            self._missing.remove(part)
            self._norm = self._measure()
            if not self._missing:
                self._age = answer.age

    def _slack(self) -> int:
        return max(8, self._plan.rounds // 16)

    def _lags(self, age: int) -> bool:
        return age > self._age + self._slack()

    def _measure(self) -> float:
        return math.hypot(*(float(torch.linalg.vector_norm(w, dtype=torch.float32)) for w in self._weights))

    def _changes(self) -> list[Tensor]:
        pairs = zip(self._weights, self._initial, strict=True)
        return [(w.float() - start).reshape(len(w) if w.ndim else 1, -1).cpu() for w, start in pairs]

    def _flat(self) -> Tensor:
        return torch.cat([change.flatten() for change in self._changes()])

    def _ranks(self, round: int) -> list[int]:
        shapes = [(len(w), w[0].numel()) if w.ndim > 1 else (0, w.numel()) for w in self._weights]
        left = self._plan.round_bytes - sum(n / 2 + 20 for m, n in shapes if not m)
        rank = max(1, int(left / max(1, sum((m + n) / 2 + 12 for m, n in shapes if m))))
        return [min(rank, m, n) for m, n in shapes]

    def _write(self, blocks: list[bytes], part: int | None = None) -> bytes:
        return msgspec.msgpack.encode(Turn(self._age, self._rows, part, blocks))

    def _read(self, payload: bytes) -> Turn:
        try:
            turn = msgspec.msgpack.decode(payload, type=Turn)
        except msgspec.DecodeError as error:
            raise BadTurn(str(error)) from error
        if self._lags(turn.age) and not self._missing:
            self._missing = list(range(CATCH_UP_PARTS))
        return turn

    def _average(self, ours: Tensor, turn: Turn) -> None:
        gap = torch.from_numpy(np.frombuffer(turn.blocks[0], np.float32).copy()) - ours
        self._move(list(gap.split([w.numel() for w in self._weights])), 0.5, turn)

    def _move(self, gaps: list[Tensor], pull: float, peer: Turn) -> None:
        for weight, correction, gap in zip(self._weights, self._correction, gaps, strict=True):
            weight.add_(gap.view(weight.shape).to(weight.device), alpha=pull)
            correction.add_(gap.view(weight.shape).to(weight.device), alpha=pull)
        self._exchanges += 1
        self._age = max(self._age, peer.age) + 1
        self._rows_met += (peer.rows - self._rows_met) / (self._exchanges + 1)
