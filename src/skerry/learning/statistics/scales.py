"""One site's part in the `panel`: it measures its first batches, trades profiles in its greetings, and obeys.

Until the panel is known a site trains on its own scales. The weights stay as they are when the scales move. Two sites
whose scales differ trade only profiles.
"""

import sys
from typing import Any

import numpy as np
import torch
from blake3 import blake3
from msgspec import Struct
from msgspec.msgpack import encode
from msgspec.structs import replace
from torch import nn

from skerry.formats.gossip import GossipPlan
from skerry.learning.coding import decode
from skerry.learning.statistics.panel import (
    LEAST_JUDGES,
    REFUSED_READINGS,
    SMALLER_UNIT,
    Panel,
    Profile,
    far_reason,
    packed_codes,
    pooled,
    summed_up,
)
from skerry.tasks.conversion import column_name, readings_of, scalers_of, scales_inputs
from skerry.tasks.scaling.meter import Measures
from skerry.tasks.scaling.moments import Moments
from skerry.tensors.scales import Floats, is_identity

LEAST_BATCHES, MEASURE_EVERY = 32, 4  # after the first batches, one of so many is measured
MEASURED_SHARE = 0.1  # of the run, since a loader may be in the order of time
RECOUNT = 1.5  # a refused site sums up anew whenever its batches have grown by this factor
LATE_SHARE = 0.25  # of the run
ROOM_SHARE = 0.5  # of the run, after which a column that is widened has less time to be learned again than it has had
MEND_SHARE = 0.75  # of the run, after which too little is left to train anew on mended data
QUIET_GREETINGS, ASK_EVERY = 4, 8  # after so many in a row without news, only one greeting of so many asks
AMPLE_ROUNDS = 16  # in which a site that is not cut off meets somebody
MISSED_ROUNDS = 4  # a site that has heard a peer within so many is not cut off
NO_GOSSIP = GossipPlan()
UNJUDGED = f"{REFUSED_READINGS} in raw units, and it never compared them with another site's"
FAR_READINGS = "{} is far from its usual values in {} of the rows. They train as they are, so mask a fault"
STUCK = "{} is stuck far from what the parent knew. The model takes that for normal, and misreads it once it is back"
DWARFED = "{} is over {:g} times larger at {} of {} sites compared, and may be learned poorly here. Check its unit"
CHANGED_SPREADS = 3.0  # a column whose mean has moved by more, or whose spread by a larger factor, holds other data
DEAD_SHARE, DEAD_SPREADS, ROOM_MADE = 0.03, 256.0, 0.6  # of the rows, of the fleet's spreads, and of what they need
MOST_NOTES = 3


class Offer(Struct, array_like=True):
    holds: list[bytes]  # the keys of the sender's panel
    profiles: list[Profile]


def asks(encoded: bytes) -> bool:
    return bool(encoded and decode(encoded, Offer).holds)


class FleetScales:
    def __init__(self, model: nn.Module, gossip: GossipPlan = NO_GOSSIP) -> None:
        self._model, self._scalers, self._readings = model, scalers_of(model), readings_of(model)
        self.own, self._panel, self._gossip = Profile(-1, 0, {}), Panel(), gossip
        self.refusal: str | None = None  # why the site must train no shared weight
        self._is_eager = self._is_measuring = self._is_announced = False
        self._batches = self._greetings = self._quiet = 0
        self._is_new = True  # its scales come from nowhere yet
        self._began: float | None = None
        self._progress = self._heard_at = 0.0
        self._has_ended_early = False
        self._dwarfed: tuple[str, int, int] | None = None
        self._checks_left, self.has_new_data = 0, False  # see `check_anew`
        self._forget()
        self.vote(self.own)

    def vote(self, blank: Profile) -> None:
        """Gives the site its number and its vote, unless it has a profile already."""
        if not self.own.batches:
            self.own = blank
            for scaler in self._scalers:
                scaler.follows_own = not blank.unscaled and self._is_new

    @property
    def holds_back(self) -> bool:
        """Whether its weights must not be mixed now. A site with unusual readings first hears what others read."""
        if self.refusal or (self.own.batches and self._is_decided):
            return bool(self.refusal)
        return self.has_raw_readings

    @property
    def digest(self) -> bytes:
        """Of the scales in use. It is empty if they change nothing."""
        tables = [scaler.values.cpu().numpy() for scaler in self._scalers]
        return b"" if all(map(is_identity, tables)) else blake3(b"".join(map(np.ndarray.tobytes, tables))).digest(4)

    @property
    def has_raw_readings(self) -> bool:
        return not all(is_identity(fitting.scales()) for _, fitting in self._measured().values())

    @property
    def is_unjudged(self) -> bool:
        """Whether it has trained on raw readings, and has yet to compare them with another site's."""
        is_alone = self._panel.profiles == [self.own] if self.own.batches else self._batches > 0
        return is_alone and self._is_to_be_judged

    @property
    def awaits_verdict(self) -> bool:
        return self.holds_back and not self.refusal and self._is_to_be_judged

    @property
    def _is_to_be_judged(self) -> bool:
        has_rounds = self._gossip.rounds >= AMPLE_ROUNDS and not self._has_ended_early
        return has_rounds and self.has_raw_readings and not self.own.kept

    def notes(self) -> list[str]:
        """They reach the observer, so they quote no value."""
        shares = {
            column_name(self._model, str(place), int(column)): columns.measures.far_share[column]
            for place, columns in self._readings.columns.items()
            for column in np.flatnonzero(columns.had_far | (columns.measures.far_share > 0))[:MOST_NOTES]
            if place != -1 or len(self._readings.columns) == 1
        }
        stuck = ((each.scaling.name, int(column)) for each in self._scalers for column in np.flatnonzero(each.stuck))
        notes = [STUCK.format(column_name(self._model, *each)) for each in stuck]
        if found := self._dwarfed:
            name = column_name(self._model, *found[:2])
            notes.append(DWARFED.format(name, SMALLER_UNIT, found[2], len(self._panel.profiles)))
        return [
            *notes,
            *(
                FAR_READINGS.format(name, f"{share:.1%}" if share >= 0.001 else "some")
                for name, share in shares.items()
            ),
        ][:MOST_NOTES]

    def check_anew(self) -> None:
        """After a restart. A refused site measures its next batches, and `has_new_data` if they are unlike the last."""
        if self.refusal and self.own.batches:
            self._forget()
            self._checks_left = LEAST_BATCHES

    def before_step(self, progress: float) -> None:
        self._began, was_early = progress if self._began is None else self._began, self._progress < LATE_SHARE
        if self._progress < ROOM_SHARE <= progress and self._panel.profiles == [self.own] and not self.own.late:
            needs_room = self.is_unjudged and self._has_far_code()
            self.own, self._panel = replace(self.own, late=needs_room, alone=True), Panel()
            self._panel.add([self.own])
        self._progress = progress
        if was_early and progress >= LATE_SHARE:
            self._obey()
        may_be_cleared = bool(self.refusal) and progress < MEND_SHARE  # a log may have begun in unusual weather
        self._measure(not self.own.batches or progress < MEASURED_SHARE or self._checks_left > 0 or may_be_cleared)

    def wait(self, progress: float) -> None:
        """The run goes on while a site takes no step for lack of the model, which it can fetch only on like scales."""
        if not self._batches:
            self._began = progress
        self.before_step(progress)

    def after_step(self, progress: float) -> None:
        self._batches += 1
        has_doubled = self._batches.bit_count() == 1
        is_due = (has_doubled and self._batches >= LEAST_BATCHES) or progress - (self._began or 0) >= MEASURED_SHARE
        if self._checks_left:
            self._checks_left -= 1
            if not self._checks_left:
                is_mended = not (self._far_column() or self._dead_sensor())
                self.has_new_data = is_mended or self._is_unlike_its_profile(widened_only=False)
        elif self._is_measuring and self.refusal and self.own.batches:
            if self._batches >= RECOUNT * self.own.batches:
                self._sum_up(progress)
        elif self._is_measuring and is_due:
            self._sum_up(progress)
        self.before_step(progress)

    def stop(self, progress: float = 1.0) -> None:
        """No batch moves the scales any more. Those of a site that nobody has judged must not reach the average.

        An order may end training before even the peers that it has just met have a profile. That is as without gossip.
        """
        self._has_ended_early |= progress < 1 and (progress - self._heard_at) * self._gossip.rounds <= MISSED_ROUNDS
        if self._batches and not self.own.batches:
            self._sum_up(self._progress)
        self._measure(False)
        if self.is_unjudged:
            self.refusal = UNJUDGED

    def offer(self) -> bytes:
        """For a greeting that opens an exchange."""
        self._greetings += 1
        if self._progress >= LATE_SHARE and self._quiet >= QUIET_GREETINGS and self._greetings % ASK_EVERY:
            return b""
        news = [self.own] if self.own in self._panel.profiles and not self._is_announced else []
        return encode(Offer(self._panel.keys, news))

    def answer(self, offered: bytes, theirs: bytes | None = None) -> bytes:
        """If `theirs` is the digest of other scales than the site then has, the answer asks back."""
        if not offered:
            return b"" if theirs in (None, self.digest) else encode(Offer(self._panel.keys, []))
        holds, news, size_bytes = self._hear(offered).holds, list[Profile](), 0
        if {*holds} - {*self._panel.keys}:  # so its scales may differ from ours
            self._quiet = 0
        for profile in self._panel.profiles:
            has_room = size_bytes < self._gossip.round_bytes or len(holds) + len(news) < LEAST_JUDGES
            if has_room and profile.key not in holds:
                news.append(profile)
                size_bytes += profile.size_bytes
        return encode(Offer([] if theirs in (None, self.digest) else self._panel.keys, news))

    def take(self, answered: bytes) -> None:
        if answered:
            self._is_announced = bool(self.own.batches)
            self._quiet += not self._hear(answered).profiles and self._is_decided

    def state_dict(self) -> dict[str, Any]:
        meters = {each.scaling.name: each.meter.state_dict() for each in self._scalers}
        profiles = np.frombuffer(encode([self.own, *self._panel.profiles]), np.uint8).copy()
        counts = [self._batches, self._began]
        state = {"meters": meters, "readings": self._readings.state_dict(), "profiles": profiles, "counts": counts}
        return state | {"heard_at": self._heard_at}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """An earlier release's has no meters. If it has no profiles, its scales stay until the site has measured."""
        self._readings.load_state_dict(state.get("readings", {}))
        for scaler in self._scalers:
            self._is_new = scaler.follows_own = self._is_new and "profiles" in state
            if "meters" in state:
                scaler.meter.load_state_dict(state["meters"][scaler.scaling.name])
            elif (table := state.get("own", {}).get(scaler.scaling.name)) is not None:
                scaler.forget()
                scaler.meter.all = Moments(*np.asarray(table))
        if "profiles" in state:
            self.own, *profiles = decode(np.asarray(state["profiles"]).tobytes(), list[Profile])
            self._batches, self._began = state["counts"]
            self._heard_at = state.get("heard_at", 0.0)
            self._panel.add(profiles)
            self._obey()

    def _measure(self, is_measuring: bool) -> None:
        """Compiled code can neither measure readings nor find targets, so compiling waits for the first steps."""
        self._is_measuring = is_measuring
        skips = self.own.batches and not self.refusal and self._batches % MEASURE_EVERY
        self._readings.measuring = is_measuring and not skips
        for scaler in self._scalers:
            scaler.measuring = self._readings.measuring
        is_eager = is_measuring and bool(self._scalers) and bool(self._checks_left or not self.own.batches)
        if is_eager != self._is_eager and "torch._dynamo" in sys.modules:
            torch.compiler.set_stance("force_eager" if is_eager else "default")
            self._is_eager = is_eager

    def _forget(self) -> None:
        self._readings.columns.clear()
        for scaler in self._scalers:
            scaler.forget()

    def _measured(self) -> dict[str, tuple[Measures, Moments]]:
        """With the moments to scale by. The batches' columns come first, since a user knows those by name."""
        found = {str(place): (each.measures, each.measures.usual) for place, each in self._readings.columns.items()}
        found |= {each.scaling.name: (each.meter.measures, each.fitting) for each in self._scalers}
        return {name: each for name, each in found.items() if each[1].mass.any()}

    def _is_unlike_its_profile(self, *, widened_only: bool) -> bool:
        now = Profile(0, 0, summed_up(self._measured())[0])
        for part in now.parts:
            if part not in self.own.parts or len(now.parts[part]) != len(self.own.parts[part]):
                return True
            (mean, spread), (old_mean, old_spread) = now.table(part), self.own.table(part)
            has_moved = np.abs(mean - old_mean) > CHANGED_SPREADS * np.maximum(spread, old_spread) + 1e-6 * np.abs(mean)
            has_shrunk = old_spread > CHANGED_SPREADS * spread
            if (spread > CHANGED_SPREADS * old_spread).any() or (not widened_only and (has_moved | has_shrunk).any()):
                return True
        return False

    def _sum_up(self, progress: float) -> None:
        """The profile of a site that is not refused is replaced only if later batches are unlike the first."""
        measured, own = self._measured(), self.own
        if own.batches and not self.refusal and not self._is_unlike_its_profile(widened_only=True):
            return
        sample = blake3(b"".join(each.mean.tobytes() for _, each in measured.values())).digest(4)
        site, (parts, far) = own.site if own.site >= 0 else int.from_bytes(sample), summed_up(measured)
        self.own = replace(own, site=site, batches=self._batches, parts=parts, late=progress > LATE_SHARE, far=far)
        self.own = replace(self.own, codes=packed_codes(self._readings))
        self._is_announced, self._quiet = False, 0
        self._panel.add([self.own])
        self._obey()

    def _hear(self, encoded: bytes) -> Offer:
        self._heard_at = self._progress
        if self._panel.add((offer := decode(encoded, Offer)).profiles):
            self._quiet = 0
            self._obey()
        return offer

    @property
    def _is_decided(self) -> bool:
        """A site that finds too few others does not wait for ever."""
        return len(self._panel.judges) >= LEAST_JUDGES or (self._progress >= LATE_SHARE and bool(self._panel.profiles))

    def _far_column(self) -> tuple[str, int, str] | None:
        """Where first layers show what the model reads, other floats of a batch, such as timestamps, do not count."""
        parts, far = self.own.parts, self._panel.far_column(self.own)
        if far and far[0].startswith("-") and scales_inputs(self._model):
            used = {name: each for name, each in parts.items() if name == "-1" or not name.startswith("-")}
            return far if self._panel.far_column(replace(self.own, parts=used)) else None
        return far

    def _has_far_code(self) -> bool:
        inputs = (scaler.meter.measures for scaler in self._scalers if not scaler.scaling.outputs)
        return any(((x.far_share >= DEAD_SHARE) & (_reach(x) > DEAD_SPREADS * x.usual.spread)).any() for x in inputs)

    def _dead_sensor(self) -> tuple[str, int, str] | None:
        """Far readings in many rows, which the fleet's scales make no room for, too late for the model to adapt."""
        for scaler in self._scalers if self.own.late and not self.own.kept else ():
            found, spreads = scaler.meter.measures, scaler.values[1].numpy()
            is_many = (found.far_share >= DEAD_SHARE) & (spreads < ROOM_MADE * found.roomy.spread)
            if not scaler.scaling.outputs and (is_many & (_reach(found) > DEAD_SPREADS * spreads)).any():
                named = {str(at): each.measures for at, each in self._readings.columns.items() if at != -1}
                reaches = {part: _reach(each) / each.usual.spread.clip(1e-30) for part, each in named.items()}
                part = max(reaches, key=lambda part: reaches[part].max(), default=scaler.scaling.name)
                column = int((reaches[part] if reaches else is_many).argmax())
                return part, column, "is far from its usual values in many rows, as with a dead sensor"
        return None

    def _obey(self) -> None:
        if self._checks_left:
            return
        far = self._far_column()
        if not far and self._is_decided:
            self._adopt()
            far = self._dead_sensor()
        self.refusal = (self.refusal or far_reason(column_name(self._model, *far[:2]), far[2])) if far else None
        self._dwarfed = None if far else self._panel.dwarfed_column(self.own)

    def _adopt(self) -> None:
        voters = self._panel.voters()
        is_unscaled = 2 * sum(voter.unscaled for voter in voters) > len(voters)
        for scaler in self._scalers:
            self._is_new = scaler.follows_own = False
            scaler.adopt(pooled([] if is_unscaled else voters, scaler.scaling.name, scaler.scaling.size))


def _reach(found: Measures) -> Floats:
    """What the far values add to a column's spread."""
    return np.sqrt(found.far_share) * found.distance
