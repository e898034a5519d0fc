"""The measurements behind the table of where the time goes, against work whose size is known."""

import os
import shutil
import socket

import pytest

from benchmarks.samples import Growth, Sample, SiteSample, read_samples, take_sample
from benchmarks.time_spent import usages
from benchmarks.time_table import stages
from skerry.formats.plan import SitePlan

RATE_BYTES_S = 1000
IDLE = dict.fromkeys(SiteSample.__struct_fields__, 0)


def usage_of(seconds_by_site, disk_ms=0):
    """Each site has a list of what it used in each second from time 0."""
    sites = {name: SitePlan(name, "sea", 10**9, RATE_BYTES_S, RATE_BYTES_S) for name in seconds_by_site}
    seconds = zip(*([{}, *each] for each in seconds_by_site.values()), strict=True)
    samples = [
        Sample(time, {name: SiteSample(**IDLE | used) for name, used in zip(sites, each, strict=True)}, disk_ms, 0, {})
        for time, each in enumerate(seconds)
    ]
    return usages(samples, sites)


def test_each_second_is_divided_once():
    seconds = [{"trainer_ms": 1900, "sent_bytes": 1000}, {"daemon_ms": 200, "sent_bytes": 500, "received_bytes": 9}, {}]
    usage = usage_of({"a": seconds}, disk_ms=100)["a"]
    assert usage.between(0, 3).times_s == pytest.approx((1.2, 0.5, 0, 0.2, 1.1))
    assert usage.between(0.5, 1).times_s == pytest.approx((0.5, 0, 0, 0, 0))
    assert usage.between(0, 3).sent_bytes == 1500


def test_a_stage_names_why_its_last_sites_were_last():
    """One site of ten computes for three seconds more in the first stage, and so begins the second late."""
    busy = {"trainer_ms": 1000}
    usage = usage_of({str(site): [busy] * 2 + [{}] * 6 for site in range(9)} | {"slow": [busy] * 5 + [{}] * 3})
    computed = dict.fromkeys(usage, 2.0) | {"slow": 5.0}
    first, second, unreached = stages(usage, [computed, {site: at + 1 for site, at in computed.items()}, {}], 0.0)
    assert first.marks_s == pytest.approx([2, 2.3, 5])
    assert first.spent.times_s == pytest.approx((9 * 2 + 2.3, 0, 0, 0, 0))
    assert first.tail_s == pytest.approx([0, 3, 0, 0, 0, 0])
    assert second.spent.times_s == pytest.approx((0, 0, 0, 0, 9))
    assert second.tail_s == pytest.approx([3, 0, 0, 0, 0, 0])
    assert unreached is None


@pytest.mark.skipif(not shutil.which("ss"), reason="needs ss, of iproute2")
def test_a_sample_has_the_bytes_that_a_process_has_moved_since_the_last():
    growth, size_bytes = Growth(), 5000
    server = socket.create_server(("127.0.0.1", 0))
    with server, socket.create_connection(server.getsockname()) as sender, server.accept()[0] as receiver:
        for _ in range(2):
            sender.sendall(bytes(size_bytes))
            receiver.recv(size_bytes, socket.MSG_WAITALL)
            used = take_sample({"a": os.getpid()}, growth).sites["a"]
    assert (used.sent_bytes - used.resent_bytes, used.received_bytes) == (size_bytes, size_bytes)


def test_the_half_line_of_a_lost_machine_is_left_out(tmp_path):
    (path := tmp_path / "host.jsonl").write_text("[1.0,{},0,0,{}]\n[2.0,{")
    assert [sample.time for sample in read_samples(path)] == [1.0]
