"""What the final model means: the average, plus one decided correction that a quorum held and that beat the average."""

from functools import reduce
from operator import or_

import msgspec
import numpy as np

from simulator.broken import require
from simulator.disk import Platter
from simulator.ending_checks import check_passes_were_judged
from simulator.fleet import Event, Fleet
from simulator.plans import planned_passes
from simulator.stand_ins import CHUNKS, apply_correction, passes_in
from simulator.visit_checks import check_steps, sealed_states
from skerry.fleet.cells import majority
from skerry.formats.chunks import chunks_series, index_of, name_of
from skerry.formats.manifest import SEAL_SLOT, Manifest, Seal
from skerry.formats.messages import Ballot, Memory
from skerry.formats.series import piece_key
from skerry.merge.seal.proposer import LEAST_TRAINERS_S
from skerry.merge.seal.verdict import FORGOTTEN_LOSS
from skerry.planning.extension import bought

ENOUGH_PASSES = 0.9  # of the planned ones
ECHO = 4


class SealChecks:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._sealed: Event | None = None
        self._chunks: list[bytes] = []

    def note_sealed(self, event: Event) -> None:
        fleet, first, self._sealed = self._fleet, self._sealed, self._sealed or event
        if first:
            return require(first.fields == event.fields, f"one seal: {first}, and then {event}")
        name = event.fields["correction"]
        voters = {site for site, platter in fleet.platters if name in dict(_votes(platter)).values()}
        require(self._is_quorum(voters), f"seal: only {sorted(voters)} had their vote for {name} on disk")
        if name:
            copies = [(site, _ever_written(platter, name)) for site, platter in fleet.platters]
            holders = {site: chunks for site, chunks in copies if len(chunks) == CHUNKS}
            require(self._is_quorum(voters & set(holders)), f"seal: only {sorted(holders)} held the bytes of {name}")
            self._chunks = next(iter(holders.values()))
            require(name_of(index_of(self._chunks)).hex() == name, f"seal: sites hold other bytes than {name}")

    def note_visits_over(self) -> None:
        """Sites now drop their states, so the result must outlive any one cell."""
        fleet = self._fleet
        if len(fleet.events("visits_over")) == 1 and fleet.annals.corrections:
            holders = [
                {site for site, platter in fleet.platters if len(_ever_written(platter, name)) == CHUNKS}
                for name in fleet.annals.corrections
            ]
            is_safe = any(len(set(map(fleet.topology.cell_of, sites))) > 1 for sites in holders)
            require(is_safe, f"result: the visits ended while only {holders} held it")

    def safety(self) -> None:
        fleet = self._fleet
        if not fleet.finals:
            return
        (_, average, of_average), (_, final, manifest) = fleet.averages[0], fleet.finals[0]
        require(self._sealed or not fleet.plan.align, "seal: a site wrote a final model, and nothing was sealed")
        expected = apply_correction(average, self._chunks, fleet.codec.layout) if self._chunks else average
        require(final["weight"].tobytes() == expected["weight"].tobytes(), "seal: not the average plus its correction")
        listed = [each.id for each in manifest.corrections]
        sealed = [name] if self._sealed and (name := self._sealed.fields["correction"]) else []
        require(listed == sealed, f"seal: {sealed} was sealed, and the manifest lists {listed}")
        require(
            (manifest.contributors, manifest.excluded, manifest.average_digest)
            == (of_average.contributors, of_average.excluded, of_average.model_digest),
            "seal: the final manifest describes another average",
        )
        if fleet.plan.align:
            check_passes_were_judged(fleet)
            self._was_judged(manifest)
            self._lists_who_shaped_it(manifest)
            self._names_what_cut_it_short(manifest)
            check_steps(fleet, manifest, is_undisturbed=self._is_undisturbed())

    def came_in_time(self) -> None:
        """A stall must not pass for an honest lack of bytes. Retries back off, so a long outage may echo."""
        fleet, schedule = self._fleet, self._fleet.plan.align
        if not (self._sealed and schedule):
            return
        averaged_s = fleet.events("averaged")[0].time_s
        troubles = (each for each in fleet.history if each.name.startswith(("FAULT", "END OF")))
        calm_s = max(averaged_s, *(each.time_s for each in troubles if each.time_s < self._sealed.time_s), 0)
        allowed_s = ECHO * (calm_s - fleet.cutoff_s) + 3 * max(schedule.duration_s, LEAST_TRAINERS_S)
        allowed_s += 3 * bought(fleet.plan, fleet.terms).more_s
        taken_s = self._sealed.time_s - calm_s
        if self._may_await_the_deadline():
            deadline_s = fleet.terms.since_start_s(fleet.plan.duration_s + fleet.terms.by_s)
            allowed_s = max(allowed_s, deadline_s - calm_s + LEAST_TRAINERS_S)
        require(taken_s <= allowed_s, f"in time: sealed {taken_s:.0f} s after the last fault, not {allowed_s:.0f}")

    def is_correction_lost(self) -> bool:
        """Whether no running site has some chunk of the sealed correction, or of the one that binds proposers."""
        fleet = self._fleet
        votes = [vote for machine in fleet.running() for vote in _votes(machine.control_db)]
        _, name = max(votes, key=lambda vote: vote[0], default=(None, None))
        name = self._sealed.fields["correction"] if self._sealed else name
        disks = [machine.piece_db.values for machine in fleet.running()]
        return name is not None and not all(any(disk.get(key) for disk in disks) for key in _keys(name))

    def _may_await_the_deadline(self) -> bool:
        """Only with no order to finish, and if the sites that have not judged could outweigh what the others found."""
        fleet = self._fleet
        if not fleet.finals or fleet.events("finish_ordered"):
            return False
        manifest = fleet.finals[0].manifest
        weight = sum(entry.weight for entry in manifest.contributors) + sum((manifest.absent or {}).values())
        loss = fleet.loss(passes_in(self._chunks) if self._chunks else planned_passes(fleet.plan))
        at_stake = FORGOTTEN_LOSS * (weight - manifest.judged_weight)
        return at_stake > (0 if manifest.refused else abs(1 - loss) * manifest.judged_weight)

    def _was_judged(self, manifest: Manifest) -> None:
        fleet, total = self._fleet, sum(entry.weight for entry in manifest.contributors)
        if self._chunks:
            require(2 * manifest.judged_weight > total, f"judged: by only {manifest.judged_weight} of {total}")
            loss, stated = fleet.loss(passes_in(self._chunks)), manifest.corrections[0].loss_after
            require(loss < 1, "judged: the sealed correction is worse than the average")
            require(stated and np.isclose(stated, loss), f"judged: its loss is {loss}, and the manifest says {stated}")
        if self._is_undisturbed():
            require(manifest.judged_weight == total, f"judged: on {manifest.judged_weight} of the weight of {total}")
            proposers = [event.site for event in fleet.events("proposing")]
            require(len(proposers) <= 1 + len(fleet.plan.cells), f"seal: without faults, {proposers} proposed")

    def _lists_who_shaped_it(self, manifest: Manifest) -> None:
        """The stand-ins know whose gradients are in a model."""
        sites = self._fleet.plan.everyone
        for correction in manifest.corrections:
            made = [each for each in self._fleet.events("handed_over") if each.fields["digest"] == correction.id]
            listed = sum(1 << index for index, site in enumerate(sites) if site.name in correction.shaped_by)
            states = sealed_states(self._fleet, manifest)
            require(made or states, "shaped: no trainer made the sealed correction")
            for shapers in [each.fields["shapers"] for each in made] or [0]:
                real = reduce(or_, (state.members for state in states), shapers)
                require(real == listed, f"shaped: by {real:b}, and not by {correction.shaped_by}")

    def _names_what_cut_it_short(self, manifest: Manifest) -> None:
        """The stand-ins never stop gaining, so only a fault, an order or a model that loses leaves passes out."""
        fleet, planned = self._fleet, planned_passes(self._fleet.plan)
        require(not (manifest.cut_short and self._is_undisturbed()), f"aligning: without faults, {manifest.cut_short}")
        if not manifest.cut_short and fleet.loss(10**6) < 1:
            passes = passes_in(self._chunks) if self._chunks else 0
            require(
                passes >= ENOUGH_PASSES * planned, f"aligning: {passes} of {planned} passes, and no reason is named"
            )

    def _is_undisturbed(self) -> bool:
        return not any("FAULT" in event.name or event.fields.get("quick") for event in self._fleet.history)

    def _is_quorum(self, sites: set[int]) -> bool:
        cells = self._fleet.plan.cells
        return sum(len(sites.intersection(cell)) >= majority(len(cell)) for cell in cells) >= majority(len(cells))


def _keys(name: str) -> list[str]:
    return [piece_key(chunks_series(bytes.fromhex(name)), piece) for piece in range(1, CHUNKS + 1)]


def _ever_written(platter: Platter, name: str) -> list[bytes]:
    written = {key: value for _, entries in platter.history for key, value in entries.items() if value}
    return [written[key] for key in _keys(name) if key in written]


def _votes(platter: Platter) -> list[tuple[Ballot, str | None]]:
    """All that a member has ever had on this disk, each with the name of its correction."""
    versions = (stored for _, entries in platter.history if (stored := entries.get(f"cell/{SEAL_SLOT}")))
    slots = (msgspec.msgpack.decode(stored, type=Memory).slots.get(SEAL_SLOT) for stored in versions)
    votes = (slot.accepted for slot in slots if slot and slot.accepted)
    return [(ballot, _name(seal)) for ballot, seal in votes if isinstance(seal, Seal)]


def _name(seal: Seal) -> str | None:
    return seal.correction.digest.hex() if seal.correction else None
