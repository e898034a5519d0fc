"""A checker for each promise. They look at disks, wires and logs, and never ask a site whether it behaved.

Those that concern a moment (an acknowledgement, a decision, a restart) run as the event is logged. The others run at
the end.
"""

import traceback
from collections import Counter
from collections.abc import Container
from itertools import pairwise

import msgspec
import numpy as np

from simulator.broken import Broken, require
from simulator.disk import Platter
from simulator.ending_checks import watch_standstills
from simulator.fleet import Event, Final, Fleet, Incarnation, Machine
from simulator.seal_checks import SealChecks
from simulator.stand_ins import CHECKPOINT, SIGNATURE, weight_of, weights_after
from skerry.budget.meter import Purpose
from skerry.daemon.site import Site
from skerry.fleet.cells import KEEPERS, majority
from skerry.formats.manifest import Manifest, Record, contribution_digest
from skerry.formats.messages import Memory
from skerry.formats.orders import Extend
from skerry.formats.series import TOTALS_PREFIX, copy_series, piece_key
from skerry.merge.keeping.sender import LATE_DOWNLOADS, billed_bytes
from skerry.merge.seal.stage import AWAITS_CANDIDATE, AWAITS_SEALED

MOST_RESTARTS = 3  # of one site; with more, a budget may be spent before the merge is done
OUT_OF_BUDGET = "out of budget after too many restarts"
HIDING_FAULTS = {"isolate", "one-way cut", "noise", "slow link", "pause", "full disk", "clone"}
MOST_FAULTS_SHOWN = 5
WAIT_LOOKS = 22
ROUNDING_ERROR = 0.02  # of values near 1; dropping or doubling one of 100 sites moves some value by more
FLOAT_ERROR = 1e-6


class Checks:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._plan = fleet, fleet.plan
        self._index = {site.name: index for index, site in enumerate(fleet.plan.sites)}
        self._decided: dict[str, object] = {}
        self._faults: list[str] = []  # seen inside a site's own task, where raising would only stop that site
        self._pieces: dict[tuple[int, bytes], list[bytes]] = {}  # of every contribution that was ever frozen
        self._sent_before: dict[int, tuple[int, int, int]] = {}  # for aligning, for all else, and too much
        self._caps = [site.budget_bytes for site in fleet.plan.everyone]  # as far as each has ever heard
        self.seal = SealChecks(fleet)
        fleet.watchers.append(self._watch)

    def safety(self, harmed: set[int]) -> None:
        """Whatever the faults, and whether or not they have healed. `harmed` are the sites that they struck."""
        crashes = [
            f"no crashes: {''.join(traceback.format_exception(error))}"
            for error in self._fleet.timeline.unseen_errors()
        ]
        require(not (crashes or self._faults), "\n".join([*self._faults, *crashes][:MOST_FAULTS_SHOWN]))
        self._stays_within_budget()
        self._healthy_sites_are_included(harmed)
        if self._fleet.averages:
            manifest = self._fleet.averages[0].manifest
            self._one_model(self._fleet.averages)
            self._one_model(self._fleet.finals)
            self._lists_each_site_once(manifest)
            self._keeps_what_was_saved(manifest)
            self._holds_each_own_model_once(manifest)
            self._is_the_weighted_average(manifest)
            self._tells_the_excluded(manifest)
            self.seal.safety()

    def progress(self) -> str:
        """After healing, everyone finishes, or waits for a contribution whose holders are gone. Says which."""
        fleet = self._fleet
        decisions = [event.fields["outcome"] for event in fleet.events("decided")]
        if "contributed" not in decisions and len(self._decided) == len(fleet.plan.sites):
            for machine in (m for m in fleet.machines if m.incarnation and not m.failure):
                last_start = fleet.events("started", machine.site)[-1]
                knows = any(event.time_s >= last_start.time_s for event in fleet.events("manifest", machine.site))
                require(knows, f"progress: nobody contributed, and site-{machine.site} has not found that out")
            if any(m.incarnation and not m.failure for m in fleet.machines) and self._may_have_been_away():
                fleet.run_for(fleet.plan.merge.linger_s)
                self.safety(harmed=set(range(len(fleet.machines))))  # who was excluded has been judged already
            require(
                all(m.failure or not m.incarnation for m in fleet.machines),
                "progress: nobody contributed, yet sites wait",
            )
            return "nobody contributed"
        for machine in fleet.machines:
            require(not machine.failure, f"progress: site-{machine.site} gave up: {machine.failure}")
        stalled = {m.site: m.incarnation.ask(Site.status) for m in fleet.machines if m.incarnation and not m.final}
        if not stalled:
            return "finished"
        waits = {waiting.what for status in stalled.values() for waiting in status.waiting}
        is_summing = any(status.average_digest is None for status in stalled.values())
        lost = [name for name in self._decided if is_summing and self._is_lost(name, self._summed(name))]
        first = next(iter(stalled.values()))
        if (
            not lost
            and any(map(self._has_restarted_too_often, fleet.machines))
            and any(map(self._is_spent, fleet.running()))
        ):
            return OUT_OF_BUDGET
        if not lost and self.seal.is_correction_lost():
            require(waits & {AWAITS_SEALED, AWAITS_CANDIDATE}, f"progress: the correction is lost, not {waits}")
            return "waiting for a lost correction"
        require(lost, f"progress: sites {list(stalled)} have not finished; {first}")
        require(
            any(f"the contribution of {name}" in waits for name in lost),
            f"progress: the contributions of {lost} are lost, but sites say that they wait for {waits}",
        )
        return "waiting for a lost contribution"

    def survivors_are_saved(self, within_s: float) -> None:
        """Once the fleet has finished, every running contributor gets three acknowledgements, if its cell can pay."""
        fleet = self._fleet

        def unsaved() -> list[str]:
            contributors = {self._index[entry.site] for entry in fleet.finals[0].manifest.contributors}
            sites = contributors - {event.site for event in fleet.events("saved")}
            return [self._plan.sites[site].name for site in sorted(sites) if self._could_be_saved(site)]

        fleet.run_until(lambda: not unsaved(), within_s)
        require(not unsaved(), f"saved: {unsaved()} are in the model, but were never saved")

    def _could_be_saved(self, site: int) -> bool:
        """Its pieces exist, and it and three other members run and are not down to their bytes for latecomers."""
        if self._is_lost(self._plan.sites[site].name):
            return False
        machines = [self._fleet.machines[member] for member in self._fleet.topology.members(site)]
        merge = self._plan.merge
        least_bytes = LATE_DOWNLOADS * billed_bytes(self._plan, merge.total_bytes) + merge.batch_bytes
        able = [m.site for m in machines if m.incarnation and m.incarnation.site.account.ledger.bulk_room > least_bytes]
        return site in able and len(able) > KEEPERS

    def _watch_waits(self) -> None:
        """From now on, at growing intervals: a site whose merge has stood still since the last look says why."""
        fleet, long_s = self._fleet, 2 * self._plan.align.expected_s if self._plan.align else 0
        watch_standstills(fleet, self._faults.append)

        def look(gap_s: float, looks: int, before: dict[Incarnation, tuple[int, bool]]) -> None:
            seen, aligning = {}, {}
            for machine in fleet.running():
                assert machine.incarnation
                status = machine.incarnation.ask(Site.status)
                if (
                    status.phase in ("storing", "summing", "spreading", "sealing")
                    and not machine.incarnation.process.paused
                ):
                    seen[machine.incarnation] = state = len(machine.piece_db.history), bool(status.waiting)
                    if state == before.get(machine.incarnation) and not status.waiting:
                        self._faults.append(f"waits: {status.site} has been idle for {gap_s:.0f} s, and names no wait")
                elif status.phase == "aligning" and not machine.incarnation.process.paused:
                    aligning[machine.incarnation] = len(machine.piece_db.history), bool(status.waiting)
            is_still = aligning and aligning.items() <= before.items() and gap_s > long_s  # idle sites wait for no one
            if is_still and not any(names_a_wait for _, names_a_wait in aligning.values()):
                self._faults.append(f"waits: aligning has stood still for {gap_s:.0f} s, and no site names a wait")
            if looks:
                fleet.timeline.after(1.3 * gap_s, look, 1.3 * gap_s, looks - 1, seen | aligning)

        look(self._plan.merge.store_s + self._plan.link.patience_s, WAIT_LOOKS, {})

    def _may_have_been_away(self) -> bool:
        """Whether a site may have missed the manifest: it was dead, learnt of it late, or was hidden by a fault."""
        fleet = self._fleet
        times_s = [event.time_s for event in fleet.events("manifest")]
        struck = sum(event.name.removeprefix("FAULT ") in HIDING_FAULTS for event in fleet.history)
        before = (event for event in fleet.history if event.time_s < fleet.cutoff_s)
        healed = sum(event.name.removeprefix("END OF ") in HIDING_FAULTS for event in before)
        return (
            any(not machine.incarnation and not machine.failure for machine in fleet.machines)
            or max(times_s) - min(times_s) > fleet.plan.link.patience_s
            or struck > healed
        )

    def _watch(self, machine: Machine, event: Event) -> None:
        try:
            self._aligning_spares_the_seal(machine.site)
            match event.name, event.fields:
                case "frozen", {"digest": digest}:
                    if not self._pieces:
                        self._fleet.timeline.after(0, self._watch_waits)
                    self._note_frozen(machine, bytes.fromhex(digest))
                case "decided", {"of": name}:
                    first = self._decided.setdefault(name, event.fields)
                    require(first == event.fields, f"one decision: {first}, and then {event.fields}")
                case "saved", {"keepers": keepers, "digest": digest}:
                    self._saved_means_three_disks(machine.site, keepers, bytes.fromhex(digest))
                case "extended", {"budget_bytes": cap_bytes}:
                    ordered = (deed.budget_bytes for deed in self._fleet.deeds if isinstance(deed, Extend))
                    most_bytes = max([self._plan.site(machine.site).budget_bytes, *ordered])
                    require(cap_bytes <= most_bytes, f"orders: site-{machine.site} has a cap of {cap_bytes}")
                    self._caps[machine.site] = max(self._caps[machine.site], cap_bytes)
                case "visits_over", _:
                    self.seal.note_visits_over()
                case "sealed", _:
                    self.seal.note_sealed(event)
                case "caught_up", {"bytes_spent": spent}:
                    self._meter_survives(machine.site, spent)
                case "failed", {"cause": cause}:
                    require("another copy" in cause or "every site was excluded" in cause, f"no crashes: {cause}")
        except Broken as fault:
            self._faults.append(f"{fault} (at {event.time_s:.2f} s)")

    def _note_frozen(self, machine: Machine, digest: bytes) -> None:
        early_s = self._fleet.cutoff_s - self._fleet.now_s
        require(
            early_s < self._plan.link.patience_s, f"the run's clock: site-{machine.site} froze {early_s:.0f} s early"
        )
        written = {key: value for _, entries in machine.piece_db.history for key, value in entries.items() if value}
        pieces = [written[key] for key in self._keys(machine.site, digest) if key in written]
        require(contribution_digest(pieces) == digest, f"saved: site-{machine.site} announced what it had not synced")
        self._pieces[machine.site, digest] = pieces

    def _saved_means_three_disks(self, site: int, keepers: tuple[str, ...], digest: bytes) -> None:
        peers = {self._index[keeper] for keeper in keepers} - {site}
        require(len(peers) >= KEEPERS, f"saved: site-{site} counts {keepers} as three peers")
        keys = self._keys(site, digest)
        for peer in sorted(peers):
            writes = [platter for owner, platter in self._fleet.platters if owner == peer]
            require(
                any(all(key in platter.values for key in keys) for platter in writes),
                f"saved: site-{peer} acknowledged site-{site} without its bytes on disk",
            )
            require(
                any(_has_decision(platter, site, digest) for platter in writes),
                f"saved: site-{peer} acknowledged site-{site} without the decision on disk",
            )

    def _meter_survives(self, site: int, spent_bytes: int) -> None:
        forgotten_bytes = self._fleet.network.sent_bytes[site].total() - spent_bytes
        require(
            forgotten_bytes <= self._plan.budget.margin_bytes,
            f"budget: site-{site} has forgotten {forgotten_bytes} bytes from before its restart, more than the margin",
        )

    def _stays_within_budget(self) -> None:
        for site, sent, cap_bytes in zip(self._plan.everyone, self._fleet.network.sent_bytes, self._caps, strict=True):
            require(sent.total() <= cap_bytes, f"budget: {site.name} sent {sent.total()} of {cap_bytes}")

    def _aligning_spares_the_seal(self, site: int) -> None:
        """At each of a site's events. Once it has no room, it may still acknowledge a few of its peers' calls."""
        budget = self._plan.budget.scaled(self._plan.site(site).budget_bytes)
        sent = self._fleet.network.sent_bytes[site]
        aligning_bytes = sent[Purpose.PASSES] + sent[Purpose.HANDOVER]
        earlier_bytes, other_bytes, over_bytes = self._sent_before.get(site, (0, 0, 0))
        held_bytes = budget.untouched_bytes + budget.last_reserve_bytes + budget.seal_bytes
        room_bytes = self._caps[site] - held_bytes - other_bytes
        over_bytes += max(0, aligning_bytes - max(earlier_bytes, room_bytes))
        self._sent_before[site] = aligning_bytes, sent.total() - aligning_bytes, over_bytes
        require(over_bytes <= budget.margin_bytes, f"aligning: site-{site} sent {over_bytes} of the seal's bytes")

    def _healthy_sites_are_included(self, harmed: set[int]) -> None:
        """A healthy site needs a healthy majority, with two more to keep its contribution, for this to hold."""
        for event in self._fleet.events("decided"):
            site = self._index[event.fields["of"]]
            members = self._fleet.topology.members(site)
            is_safe = site not in harmed and len(set(members) - harmed) >= max(majority(len(members)), KEEPERS)
            require(event.fields["outcome"] != "excluded" or not is_safe, f"fairness: healthy {event.fields}")

    def _one_model(self, files: list[Final]) -> None:
        for first, other in pairwise(files):
            same = (
                other.manifest == first.manifest and other.state["weight"].tobytes() == first.state["weight"].tobytes()
            )
            require(same, f"one model: the {first.manifest.stage} of site-{other.site} and site-{first.site} differ")

    def _lists_each_site_once(self, manifest: Manifest) -> None:
        listed = Counter([entry.site for entry in manifest.contributors] + [entry.site for entry in manifest.excluded])
        require(listed == Counter(list(self._index)), f"counted once: the manifest lists {listed}")

    def _keeps_what_was_saved(self, manifest: Manifest) -> None:
        digests = {entry.site: entry.digest for entry in manifest.contributors}
        for event in self._fleet.events("acknowledged_by"):
            name = self._plan.sites[event.site].name
            require(digests.get(name) == event.fields["digest"], f"saved: what {name} had acknowledged was dropped")

    def _holds_each_own_model_once(self, manifest: Manifest) -> None:
        weights = {self._index[entry.site]: entry.weight for entry in manifest.contributors}
        signatures = self._fleet.averages[0].state["weight"] * sum(weights.values()) / SIGNATURE
        for site in self._index.values():
            times = signatures[site] / weight_of(site)
            require(abs(times - (site in weights)) < 0.05, f"average: it holds site-{site}'s model {times:.2f} times")

    def _is_the_weighted_average(self, manifest: Manifest) -> None:
        """Near a plain average of the trained weights, and exactly the codec's sum of the frozen bytes."""
        codec, final = self._fleet.codec, self._fleet.averages[0].state["weight"]
        entries = {self._index[entry.site]: entry for entry in manifest.contributors}
        weights = [weight_of(site) for site in entries]
        require([entry.weight for entry in entries.values()] == weights, "average: the manifest's weights are wrong")
        trained = [weights_after(codec.layout, site, entry.steps)["weight"] for site, entry in entries.items()]
        error = np.abs(final - np.average(np.array(trained, np.float64), axis=0, weights=weights)).max()
        require(error <= (ROUNDING_ERROR if self._plan.merge.bits else FLOAT_ERROR), f"average: off by {error:.3g}")

        def total(piece: int) -> bytes:
            sums = []
            for cell in self._plan.cells:
                sites = [site for site in cell if site in entries]
                parts = [self._pieces[site, bytes.fromhex(entries[site].digest)][piece] for site in sites]
                sums.append(codec.add_parts(piece, parts, [weight_of(site) for site in sites]))
            return codec.add_sums(piece, sums, sum(weights))

        exact = codec.assemble([*map(total, range(codec.pieces))], sum(weights), weights_after(codec.layout, 0, 0))
        require(exact["weight"].tobytes() == final.tobytes(), "average: not the exact sum of the contributions")

    def _tells_the_excluded(self, manifest: Manifest) -> None:
        reasons = {self._index[entry.site]: entry.reason for entry in manifest.excluded}
        for event in self._fleet.events("finished"):
            told = [notice.fields["reason"] for notice in self._fleet.events("excluded", event.site)]
            expected = ("excluded", {reasons[event.site]}) if event.site in reasons else ("contributed", set())
            if (site := self._plan.site(event.site)).role:
                expected = "shaped" if site.name in self._fleet.finals[0].manifest.shaped_by else "received", set()
            require((event.fields["outcome"], set(told)) == expected, f"told: site-{event.site} heard {told}")

    def _has_restarted_too_often(self, machine: Machine) -> bool:
        return len(self._fleet.events("started", machine.site)) - 1 > MOST_RESTARTS

    def _is_spent(self, machine: Machine) -> bool:
        assert machine.incarnation
        return not machine.incarnation.site.account.affords(2 * self._plan.merge.batch_bytes, Purpose.SUM, bulk=True)

    def _is_lost(self, name: str, needless: Container[int] = ()) -> bool:
        """Whether some piece of a decided contribution is on no running site's disk, nor in its site's checkpoint."""
        fleet, site = self._fleet, self._index[name]
        decided = next(event.fields for event in fleet.events("decided") if event.fields["of"] == name)
        if "digest" not in decided:
            return False
        steps = next(e.fields["steps"] for e in fleet.events("frozen", site) if e.fields["digest"] == decided["digest"])
        if any(m.site == site and m.control_db.values.get(CHECKPOINT) == b"%d" % steps for m in fleet.running()):
            return False
        keys = (
            key for piece, key in enumerate(self._keys(site, bytes.fromhex(decided["digest"]))) if piece not in needless
        )
        return not all(any(machine.piece_db.values.get(key) for machine in fleet.running()) for key in keys)

    def _summed(self, name: str) -> set[int]:
        """The pieces of a contribution that some running site holds as a part of a sum."""
        prefixes = TOTALS_PREFIX, f"sum/{self._fleet.topology.cell_of(self._index[name])}/"
        held = (key for machine in self._fleet.running() for key, value in machine.piece_db.values.items() if value)
        return {int(key.rpartition("#")[2]) for key in held if key.startswith(prefixes)}

    def _keys(self, site: int, digest: bytes) -> list[str]:
        return [piece_key(copy_series(site, digest), piece) for piece in range(self._plan.merge.pieces)]


def _has_decision(platter: Platter, site: int, digest: bytes) -> bool:
    key = f"cell/{site}"
    versions = (stored for _, entries in reversed(platter.history) if (stored := entries.get(key)))
    slots = (msgspec.msgpack.decode(stored, type=Memory).slots.get(site) for stored in versions)
    return any(slot and isinstance(slot.decided, Record) and slot.decided.digest == digest for slot in slots)
