"""What can go wrong. Each fault is a function that strikes at once, and returns the function that heals it.

`Trouble` also keeps track of the assumptions: who has been harmed, and so may fairly be excluded, and who has lost
memory and not caught up yet. A fault that would lose more memory than a cell survives is refused.
"""

import itertools
from collections import Counter
from collections.abc import Callable, Iterable
from random import Random
from typing import Literal

from simulator.disk import Platter
from simulator.fleet import Event, Fleet, Machine, TrainerFault
from simulator.network import Cut, Link, Noise
from simulator.stand_ins import CHECKPOINT
from skerry.fleet.cells import lost_disks_survived

Heal = Callable[[], None]
DiskFate = Literal["intact", "empty", "old", "corrupt", "torn"]


def each(fault: Callable[[int], Heal], sites: Iterable[int]) -> Heal:
    heals = list(map(fault, sites))

    def heal() -> None:
        for one in heals:
            one()

    return heal


class Trouble:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.harmed: set[int] = set()
        self._forgetful: set[int] = set()
        self._doubled: set[int] = set()
        self._outages = Counter[int]()  # of each site, since they may overlap
        fleet.watchers.append(self._watch)

    def crash(self, site: int, *, power_loss: bool = False, disk: DiskFate = "intact") -> Heal:
        fleet, machine = self.fleet, self.fleet.machines[site]
        disk = disk if disk == "intact" or self._may_forget(site) else "intact"
        self._note("crash", [site], power_loss=power_loss, disk=disk)
        if disk == "torn" and machine.incarnation:
            machine.incarnation.control_db.tear()
            machine.incarnation.piece_db.tear()
        fleet.crash(machine, power_loss=power_loss)
        if disk != "intact":
            self._forgetful.add(site)
            machine.control_db, machine.piece_db = self._damaged(machine, disk)
            machine.final = None
        return lambda: fleet.start(machine)

    def die(self, site: int) -> None:
        self.crash(site, power_loss=True)
        self.fleet.machines[site].is_dead = True

    def at_operation(self, site: int, count: int, strike: Callable[[], object]) -> Heal:
        """Strike when the site has made this many more writes, syncs and sends."""
        machine, operations = self.fleet.machines[site], itertools.count()

        def disarm() -> None:
            machine.at_crash_point = None

        def count_one(_: str) -> None:
            if next(operations) == count:
                disarm()
                strike()

        machine.at_crash_point = count_one
        return disarm

    def clone(self, site: int, disk: DiskFate) -> Heal:
        """Start a second copy of a site on another machine. Healing stops the copy and makes sure the first runs."""
        fleet, original = self.fleet, self.fleet.machines[site]
        if not self._may_forget(site):
            return lambda: None
        self._note("clone", [site], disk=disk)
        self._doubled.add(site)
        copy = Machine(site, Link(original.link.up_bytes_s, original.link.down_bytes_s), *self._damaged(original, disk))
        fleet.clones.append(copy)
        fleet.start(copy)

        def heal() -> None:
            fleet.crash(copy)
            fleet.crash(original)
            self._doubled.remove(site)
            self._forgetful.add(site)  # of whatever the copy promised
            fleet.start(original)

        return heal

    def pause(self, site: int) -> Heal:
        self._note("pause", [site])
        incarnation = self.fleet.machines[site].incarnation
        if not incarnation:
            return lambda: None
        incarnation.process.pause()
        return incarnation.process.resume

    def fill_disk(self, site: int) -> Heal:
        self._note("full disk", [site])
        machine = self.fleet.machines[site]
        platters = machine.control_db, machine.piece_db

        def set_full(full: bool) -> None:
            for platter in platters:
                platter.full = full

        set_full(True)
        return lambda: set_full(False)

    def rot_pieces(self, site: int, share: float, *, checkpoint: bool = False) -> Heal:
        self._note("rot", [site], share=share, checkpoint=checkpoint)
        machine = self.fleet.machines[site]
        machine.piece_db.corrupt(self.fleet.now_s, share, self.fleet.random)
        if checkpoint:
            machine.control_db.write(self.fleet.now_s, {CHECKPOINT: None})
        return lambda: None

    def isolate(self, sites: Iterable[int], from_sites: Iterable[int] | None = None) -> Heal:
        """Cut both ways, by default from everyone else."""
        inside = frozenset(sites)
        outside = frozenset(self._everyone() if from_sites is None else from_sites) - inside
        self._note("isolate", inside, of=sorted(outside) if from_sites else "everyone")
        return self._cut(Cut(inside, outside), Cut(outside, inside))

    def go_offline(self, site: int) -> Heal:
        self._note("offline", [site])
        offline, outages = self.fleet.network.offline, self._outages
        outages[site] += 1
        offline.add(site)

        def heal() -> None:
            outages[site] -= 1
            if outages[site] <= 0:
                offline.discard(site)

        return heal

    def churn(self, fault: Callable[[int], Heal], share: float, spell_s: float, random: Random) -> None:
        """From now on and for ever, each site suffers the fault for this share of the time, in spells of that mean."""
        timeline = self.fleet.timeline

        def leave(site: int) -> None:
            timeline.after(random.expovariate(1 / spell_s), stay, site, fault(site))

        def stay(site: int, heal: Heal = lambda: None) -> None:
            heal()
            timeline.after(random.expovariate(share / (spell_s * (1 - share))), leave, site)

        for site in self._everyone():
            (leave if random.random() < share else stay)(site)

    def cut_one_way(self, site: int, others: Iterable[int], *, outgoing: bool, firewall: bool) -> Heal:
        """It is the one site's link that is broken, so only it counts as harmed."""
        ends = frozenset([site]), frozenset(others) - {site}
        self._note("one-way cut", [site], others=sorted(ends[1]), outgoing=outgoing, firewall=firewall)
        return self._cut(Cut(*(ends if outgoing else ends[::-1]), firewall))

    def add_noise(self, noise: Noise) -> Heal:
        self._note("noise", self._everyone(), **vars(noise))
        self.fleet.network.noise = noise
        return lambda: setattr(self.fleet.network, "noise", None)

    def slow_down(self, site: int, speed: float) -> Heal:
        self._note("slow link", [site], speed=speed)
        link = self.fleet.machines[site].link
        link.speed = speed
        return lambda: setattr(link, "speed", 1.0)

    def slow_arithmetic(self, site: int, slowness: float) -> Heal:
        """In whole passes. It counts as no harm."""
        machine = self.fleet.machines[site]
        self.fleet.history.append(Event(self.fleet.now_s, site, "FAULT slow arithmetic", {"sites": [site]}))
        machine.slowness = slowness
        return lambda: setattr(machine, "slowness", 1.0)

    def slow_processors(self, sites: Iterable[int], call_s: float) -> Heal:
        """Slowness that sites share must get none excluded, so it counts as no harm. A callback really takes 30 µs."""
        fleet, slowed = self.fleet, set(sites)
        fleet.history.append(Event(fleet.now_s, min(slowed), "FAULT slow processors", {"sites": sorted(slowed)}))

        def set_speed(machine: Machine, call_s: float) -> None:
            if machine.site in slowed and machine.incarnation:
                machine.incarnation.process.call_s = call_s

        def follow(machine: Machine, _: Event) -> None:
            set_speed(machine, call_s)

        def heal() -> None:
            fleet.watchers.remove(follow)
            for machine in fleet.running():
                set_speed(machine, 0)

        for machine in fleet.running():
            set_speed(machine, call_s)
        fleet.watchers.append(follow)
        return heal

    def shift_clock(self, site: int, error_s: float) -> Heal:
        self._note("wrong clock", [site], error_s=error_s)
        machine = self.fleet.machines[site]
        machine.clock_error_s = error_s
        return lambda: setattr(machine, "clock_error_s", 0.0)

    def break_trainer(self, site: int) -> Heal:
        """From its next start on, the site has nothing to contribute."""
        self._note("broken trainer", [site])
        self.fleet.machines[site].trainer_broken = True
        return lambda: None

    def upset_trainers(self, sites: Iterable[int], fault: TrainerFault) -> Heal:
        """Their daemons go on."""
        machines = [self.fleet.machines[site] for site in sites]
        self._note(f"trainer {fault}", (machine.site for machine in machines))

        def set_fault(fault: TrainerFault | None) -> None:
            for machine in machines:
                machine.trainer_fault = fault
                if incarnation := machine.incarnation:
                    incarnation.process.call_soon(incarnation.trainer_changed.fire)

        set_fault(fault)
        return lambda: set_fault(None)

    def gossip_greedily(self, site: int) -> Heal:
        self._note("greedy gossip", [site])
        machine = self.fleet.machines[site]
        machine.trainer_behind = True
        return lambda: setattr(machine, "trainer_behind", False)

    def _cut(self, *cuts: Cut) -> Heal:
        network = self.fleet.network
        network.cuts += cuts

        def heal() -> None:
            network.cuts = [cut for cut in network.cuts if cut not in cuts]

        return heal

    def _damaged(self, machine: Machine, fate: DiskFate) -> tuple[Platter, Platter]:
        now_s, random = self.fleet.now_s, self.fleet.random
        time_s = -1.0 if fate == "empty" else now_s
        if fate == "old" and machine.control_db.history:
            time_s = random.choice(machine.control_db.history)[0] - 1e-3
        platters = machine.control_db.as_of(time_s), machine.piece_db.as_of(time_s)
        if fate == "corrupt":
            for platter in platters:
                platter.corrupt(now_s, random.choice([0.1, 0.5]), random)
        return platters

    def _may_forget(self, site: int) -> bool:
        members = self.fleet.topology.members(site)
        others = (self._forgetful | self._doubled).intersection(members) - {site}
        return len(others) < lost_disks_survived(len(members)) and site not in self._doubled

    def _watch(self, machine: Machine, event: Event) -> None:
        if event.name == "caught_up" and not machine.control_db.full:
            self._forgetful.discard(machine.site)

    def _everyone(self) -> range:
        return range(len(self.fleet.machines))

    def _note(self, fault: str, sites: Iterable[int], **details: object) -> None:
        sites = sorted(sites)
        self.harmed.update(sites)
        self.fleet.history.append(Event(self.fleet.now_s, sites[0], f"FAULT {fault}", {"sites": sites, **details}))
