"""One site's part in the `panel`: it measures its first batches, trades profiles in its greetings, and obeys.

Until the panel is known a site trains on its own scales. The weights stay as they are when the scales move: they mean
the same at every site, whatever its scales are so far.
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
from skerry.learning.statistics.panel import LEAST_JUDGES, REFUSED_READINGS, Panel, Profile, far_reason, packed, pooled
from skerry.tasks.conversion import column_name, scalers_of, scales_inputs, screen_of
from skerry.tasks.scaling.far_codes import far_codes, pull_in, unusual_far_codes
from skerry.tasks.scaling.moments import Moments
from skerry.tasks.scaling.screen import Columns, Flags
from skerry.tensors.scales import Floats, is_identity

LEAST_BATCHES, MEASURE_EVERY = 32, 4  # after the first batches, one of so many is measured
CODE_BATCHES = 16  # after which a far code is first looked for
MEASURED_SHARE = 0.1  # of the run, since a loader may be in the order of time
LATE_SHARE = 0.25  # of the run
MEND_SHARE = 0.75  # of the run, after which too little is left to train anew without a dead sensor's code
QUIET_GREETINGS, ASK_EVERY = 4, 8  # after so many in a row without news, only one greeting of so many asks
AMPLE_ROUNDS = 16  # in which a site that is not cut off meets somebody
NO_GOSSIP = GossipPlan()
UNJUDGED = f"{REFUSED_READINGS} in raw units, and it never compared them with another site's"
FAR_CODE = "{} has a far code in many rows, {}. List it under missing_values, or mask it"
MISREAD = "which is pulled in: unless a later mask drops it, the final model misreads it, and withheld scores hide that"
BLINDED = "which leaves the model nearly blind to its other readings"
MOST_NOTES = 3


class Offer(Struct, array_like=True):
    holds: list[bytes]  # the keys of the sender's panel
    profiles: list[Profile]


class FleetScales:
    def __init__(self, model: nn.Module, gossip: GossipPlan = NO_GOSSIP) -> None:
        self._model, self._scalers, self._screen = model, scalers_of(model), screen_of(model)
        self.own, self._panel, self._gossip = Profile(-1, 0, {}), Panel(), gossip
        self.refusal: str | None = None  # why the site must train no shared weight
        self.has_flags: bool | None = None  # whether the fleet's targets are flags, once any site can tell
        self._is_eager = self._is_measuring = self._is_announced = False
        self._batches = self._greetings = self._quiet = 0
        self._is_new = True  # its scales come from nowhere yet
        self._began: float | None = None
        self._progress = 0.0
        self._has_room = scales_inputs(model) and gossip.rounds >= AMPLE_ROUNDS  # in which a dead sensor shows
        for columns in self._screen.columns.values():
            columns.moments = Moments.none(columns.size)
        for scaler in self._scalers:
            scaler.forget()
        self.vote(self.own)

    def vote(self, blank: Profile) -> None:
        """Gives the site its number and its votes, unless it has a profile already."""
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
    def has_raw_readings(self) -> bool:
        return not all(is_identity(moments.scales()) for moments in self._moments().values())

    @property
    def is_unjudged(self) -> bool:
        """Whether it has trained on raw readings, and has yet to compare them with another site's."""
        is_alone = self._panel.profiles == [self.own] if self.own.batches else self._batches > 0
        return is_alone and self._gossip.rounds >= AMPLE_ROUNDS and self.has_raw_readings and not self.own.kept

    def notes(self) -> list[str]:
        """They reach the observer, so they quote no code."""
        found = self._screen.columns.items()
        harms = {(str(place), int(column)): MISREAD for place, each in found for column in np.flatnonzero(each.doubted)}
        harms |= {(far.part, far.column): BLINDED for far in far_codes(self._screen, self._scalers)}
        named = {column_name(self._model, *column): harm for column, harm in harms.items()}
        return [FAR_CODE.format(*each) for each in named.items()][:MOST_NOTES]

    def before_step(self, progress: float) -> None:
        self._began, was_early = progress if self._began is None else self._began, self._progress < LATE_SHARE
        self._progress = progress
        if was_early and progress >= LATE_SHARE:
            self._obey()
        self._measure(not self.own.batches or progress < MEASURED_SHARE)

    def after_step(self, progress: float) -> None:
        self._batches += 1
        has_doubled = self._batches.bit_count() == 1
        is_due = (has_doubled and self._batches >= LEAST_BATCHES) or progress - (self._began or 0) >= MEASURED_SHARE
        looks = not self.own.batches and (is_due or (has_doubled and self._batches >= CODE_BATCHES))
        far = unusual_far_codes(self._screen, self._scalers) if looks else {}
        if not self._pull_in(far) and self._is_measuring and is_due:
            self._sum_up(progress)
        self.before_step(progress)

    def stop(self) -> None:
        """No batch moves the scales any more. Those of a site that nobody has judged must not reach the average."""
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
        return encode(Offer([profile.key for profile in self._panel.profiles], news))

    def answer(self, offered: bytes) -> bytes:
        if not offered:
            return b""
        holds, news, size_bytes = self._hear(offered).holds, list[Profile](), 0
        for profile in self._panel.profiles:
            has_room = size_bytes < self._gossip.round_bytes or len(holds) + len(news) < LEAST_JUDGES
            if has_room and profile.key not in holds:
                news.append(profile)
                size_bytes += profile.size_bytes
        return encode(Offer([], news))

    def take(self, answered: bytes) -> None:
        if answered:
            self._is_announced = bool(self.own.batches)
            self._quiet += not self._hear(answered).profiles and self._is_decided

    def state_dict(self) -> dict[str, Any]:
        moments = self._moments() | {each.scaling.name: each.moments for each in self._scalers if each.real}
        own = {name: np.stack([each.mass, each.mean, each.variance]) for name, each in moments.items()}
        real = {each.scaling.name: each.real.state_dict() for each in self._scalers if each.real}
        profiles = np.frombuffer(encode([self.own, *self._panel.profiles]), np.uint8).copy()
        return {"own": own, "real": real, "profiles": profiles, "counts": [self._batches, self._began]}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """An earlier release's state has no profiles. Its scales stay until the site has measured anew."""
        for scaler in self._scalers:
            self._is_new = scaler.follows_own = self._is_new and "profiles" in state
            if (table := state.get("own", {}).get(scaler.scaling.name)) is not None:
                scaler.moments = Moments(*np.asarray(table))
            real = state.get("real", {}).get(scaler.scaling.name)
            scaler.real = real and Columns.of_state(real)
        if "profiles" in state:
            self.own, *profiles = decode(np.asarray(state["profiles"]).tobytes(), list[Profile])
            self._batches, self._began = state["counts"]
            self._panel.add(profiles)
            self._obey()

    def _measure(self, is_measuring: bool) -> None:
        """Compiled code can neither measure readings nor find targets, so compiling waits for the first steps."""
        self._is_measuring = is_measuring
        self._screen.measuring = is_measuring and not (self.own.batches and self._batches % MEASURE_EVERY)
        may_move_scales = self._progress < LATE_SHARE or all(each.late for each in self._panel.profiles)
        is_first = is_measuring and not self.own.batches and may_move_scales
        self._screen.has_room = self._has_room and is_first and not self.own.unscaled
        for scaler in self._scalers:
            scaler.measuring = self._screen.measuring
        is_eager = is_measuring and bool(self._scalers) and not self.own.batches
        if is_eager != self._is_eager and "torch._dynamo" in sys.modules:
            torch.compiler.set_stance("force_eager" if is_eager else "default")
            self._is_eager = is_eager

    def _moments(self) -> dict[str, Moments]:
        """The batches' columns come first, since a user knows those by name."""
        found = {str(place): columns.moments for place, columns in self._screen.columns.items()}
        found |= {scaler.scaling.name: scaler.fitting for scaler in self._scalers}
        return {name: moments for name, moments in found.items() if moments.mass.any()}

    def _sum_up(self, progress: float) -> None:
        """A profile is replaced only if later batches turn out to be unlike the first."""
        moments, own = self._moments(), self.own
        if own.batches and not any(_differ(own, name, each) for name, each in moments.items()):
            return
        sample = blake3(b"".join(each.mean.tobytes() for each in moments.values())).digest(4)
        site = own.site if own.site >= 0 else int.from_bytes(sample)
        parts = {name: packed(each) for name, each in moments.items()}
        found = {str(place): each.had_wild for place, each in self._screen.columns.items()}
        wild = {part: np.packbits(each).tobytes() for part, each in found.items() if each.any()}
        self.own = replace(own, site=site, batches=self._batches, parts=parts, late=progress > LATE_SHARE, wild=wild)
        self._is_announced, self._quiet = False, 0
        self._panel.add([self.own])
        self._obey()

    def _hear(self, encoded: bytes) -> Offer:
        if self._panel.add((offer := decode(encoded, Offer)).profiles):
            self._quiet = 0
            self._obey()
        return offer

    @property
    def _is_decided(self) -> bool:
        """A site that finds too few others does not wait for ever."""
        return len(self._panel.judges) >= LEAST_JUDGES or (self._progress >= LATE_SHARE and self.own.batches > 0)

    def _dead_sensors(self, *, is_far: bool) -> dict[int, Flags]:
        """The columns whose codes set this site apart. One that the model masks has widened no layer's scales."""
        own, panel = self.own, self._panel
        widened = {each.scaling.name: each.real.had_wild for each in self._scalers if each.real}
        dwarfing = ((panel.dwarfs_a_judge(own, part) & widened[part]).any() for part in own.parts if part in widened)
        coded = {place: each.coded for place, each in self._screen.columns.items() if each.codes}
        if not (is_far or any(dwarfing)):
            return {}
        unshared = {place: each & ~panel.wild_everywhere(str(place), len(each)) for place, each in coded.items()}
        return unshared if any(each.any() for each in unshared.values()) else coded if is_far else {}

    def _pull_in(self, coded: dict[int, Flags]) -> bool:
        if must_measure := pull_in(self._screen, self._scalers, coded):
            self.own = replace(self.own, batches=0, parts={})
        return must_measure

    def _obey(self) -> None:
        far = self._panel.far_column(self.own)
        if self._progress < MEND_SHARE and self._pull_in(self._dead_sensors(is_far=bool(far))):
            far = None
        self.refusal = (self.refusal or far_reason(column_name(self._model, *far[:2]), far[2])) if far else None
        if far or not self._is_decided:
            return
        voters = self._panel.voters()
        self.has_flags = None if not (votes := sum(voter.flags for voter in voters)) else votes > 0
        for part in filter(lambda part: part.startswith("-"), self.own.parts):
            self._screen.fleet_spreads[int(part)] = pooled(voters, part, self.own.table(part).shape[1]).spread
        is_unscaled = 2 * sum(voter.unscaled for voter in voters) > len(voters)
        for scaler in self._scalers:
            self._is_new = scaler.follows_own = False
            scaler.adopt(pooled([] if is_unscaled else voters, scaler.scaling.name, scaler.scaling.size))


def _differ(profile: Profile, part: str, moments: Moments) -> bool:
    if not profile.parts.get(part):
        return part not in profile.parts or bool(packed(moments))
    table: Floats = profile.table(part)
    return table.shape[1] != len(moments.mean) or bool((moments.spread > 3 * table[1]).any())
