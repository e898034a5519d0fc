"""The kernel's counters for one machine and its sites, read once a second while they run."""

import re
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from benchmarks.memory import children, peak_memory_bytes
from skerry import linux
from skerry.daemon.snapshot import read_snapshot
from skerry.fleet.bundle import STATUS_FILE
from skerry.ops.provision import site_folder

EVERY_S, FOLDER = 1.0, "samples"
HEADER_BYTES = 52  # of IPv4, and of TCP with timestamps
_SOCKET = re.compile(r'(\S+ +\S+) +users:\(\("[^"]*",pid=(\d+)\S* (.*)')
_SOCKET_COUNTER = re.compile(r"\b(bytes_sent|bytes_received|bytes_retrans|segs_out):(\d+)")


class SiteSample(Struct, array_like=True):
    """What the site has used since the last sample, and the most memory that it has held so far."""

    daemon_ms: int  # of processor time
    trainer_ms: int
    queued_ms: int  # ready to run, but without a processor
    written_bytes: int
    sent_bytes: int  # by TCP, without headers
    received_bytes: int
    resent_bytes: int
    sent_packets: int
    daemon_peak_bytes: int
    trainer_peak_bytes: int


class Sample(Struct, array_like=True):
    time: float
    sites: dict[str, SiteSample]
    disk_ms: int  # since the last sample, in which the machine's busiest disk had work
    available_bytes: int  # of its memory
    interfaces: dict[str, tuple[int, int]]  # the bytes that each has sent and received since the last sample


class Growth:
    """Turns counters that only rise into what each has gained since it was last read."""

    def __init__(self) -> None:
        self._last: dict[object, int] = {}

    def __call__(self, key: object, value: int) -> int:
        before, self._last[key] = self._last.get(key, 0), value
        return value - before if value >= before else value  # a new socket or process may have an old one's key


def record_samples(folder: Path, host: str, names: Sequence[str], until: Path) -> int:
    """Appends to samples/HOST.jsonl until the file `until` exists. Returns the highest peak of a daemon's memory."""
    (folder / FOLDER).mkdir(exist_ok=True)
    growth, most_bytes = Growth(), 0
    take_sample({}, growth)  # the machine's counters did not begin at zero
    with (folder / FOLDER / f"{host}.jsonl").open("ab", buffering=0) as file:
        while not until.exists():
            snapshots = {name: read_snapshot(site_folder(folder, name) / STATUS_FILE) for name in names}
            sample = take_sample({name: each.pid for name, each in snapshots.items() if each}, growth)
            file.write(msgspec.json.encode(sample) + b"\n")
            most_bytes = max([most_bytes, *(each.daemon_peak_bytes for each in sample.sites.values())])
            time.sleep(EVERY_S - time.time() % EVERY_S)
    return most_bytes


def read_samples(path: Path) -> list[Sample]:
    """A machine that was lost may have left half a line."""
    return msgspec.json.Decoder(Sample).decode_lines(path.read_bytes().rpartition(b"\n")[0])


def sent_bytes(folder: Path, packet_overhead_bytes: int) -> dict[str, int]:
    """The sites' billed bytes, which miss each socket's last second, and all that each interface has carried."""
    sites, interfaces, added_bytes = Counter[str](), Counter[str](), HEADER_BYTES + packet_overhead_bytes
    for path in (folder / FOLDER).glob("*.jsonl"):
        for sample in read_samples(path):
            sites.update({name: s.sent_bytes + added_bytes * s.sent_packets for name, s in sample.sites.items()})
            interfaces.update({f"{name}_bytes": sent for name, (sent, _) in sample.interfaces.items() if sent})
    return {"busiest_site_bytes": max(sites.values(), default=0), "all_sites_bytes": sites.total(), **interfaces}


def take_sample(daemons: Mapping[str, int], growth: Growth) -> Sample:
    began, traffic, sites = time.time(), _traffic(growth), {}
    for name, pid in daemons.items():
        with suppress(OSError, IndexError):  # it has ended
            sites[name] = _site(pid, traffic[pid], growth)
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return Sample(
        round(began, 2),
        sites,
        max((growth(("disk", each[2]), int(each[12])) for each in disks), default=0),
        1024 * _field(Path("/proc/meminfo"), "MemAvailable:"),
        {
            each[0]: (growth(("sent", each[0]), int(each[9])), growth(("received", each[0]), int(each[1])))
            for each in interfaces
        },
    )


def _site(daemon: int, traffic: Counter[str], growth: Growth) -> SiteSample:
    trainers = children(daemon)
    used_ms = {pid: growth(("processor", pid), round(1000 * linux.processor_s(pid))) for pid in (daemon, *trainers)}
    threads = [path for pid in used_ms for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return SiteSample(
        used_ms[daemon],
        sum(used_ms[pid] for pid in trainers),
        sum(growth(path, int(path.read_text().split()[1]) // 10**6) for path in threads),
        sum(growth(("disk", pid), _field(Path(f"/proc/{pid}/io"), "\nwrite_bytes:")) for pid in used_ms),
        traffic["bytes_sent"],
        traffic["bytes_received"],
        traffic["bytes_retrans"],
        traffic["segs_out"],
        peak_memory_bytes(daemon),
        sum(map(peak_memory_bytes, trainers)),
    )


def _traffic(growth: Growth) -> dict[int, Counter[str]]:
    """By process. It misses what a socket has carried in the second in which it closed."""
    listing = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    traffic = defaultdict[int, Counter[str]](Counter)
    for ends, pid, counters in _SOCKET.findall(listing):
        for name, value in _SOCKET_COUNTER.findall(counters):
            traffic[int(pid)][name] += growth((*ends.split(), name), int(value))
    return traffic


def _field(path: Path, label: str) -> int:
    return int(path.read_text().partition(label)[2].split()[0])
