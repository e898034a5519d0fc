"""What Nebula itself sends through NAT, by the kernel's counters, and how soon its tunnels mend.

    python -m experiments.overlay.tunnels [--direct] [--friendly] [--relays 2]

`--direct` lets sites punch through to each other and keep those tunnels open, which is Nebula's usual configuration.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from skerry.fleet.overlay import OverlayTable
from skerry.lab.rehearsal.namespaces import address
from skerry.ops.overlay import Overlay
from tests.ops.nat import Nat

ECHO = """
import socket, socketserver
class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        while data := self.request.recv(65536):
            self.request.sendall(data[:1])
socketserver.ThreadingTCPServer(("", 7400), Echo).serve_forever()
"""
DELAY = """
import asyncio, socket, sys  # in front of a relay, since not every kernel has netem
loop, outer = asyncio.new_event_loop(), socket.socket(type=socket.SOCK_DGRAM)
outer.bind(("", 4242))
inners = {}
def outwards(inner, site):
    loop.call_later(float(sys.argv[1]), outer.sendto, inner.recv(2000), site)
def inwards():
    data, site = outer.recvfrom(2000)
    if site not in inners:
        inners[site] = socket.socket(type=socket.SOCK_DGRAM)
        loop.add_reader(inners[site], outwards, inners[site], site)
    loop.call_later(float(sys.argv[1]), inners[site].sendto, data, ("127.0.0.1", 4243))
loop.add_reader(outer, inwards)
loop.run_forever()
"""
CALL = """
import socket, sys, time
from concurrent.futures import ThreadPoolExecutor
def call(host):
    began_s = time.monotonic()
    while time.monotonic() < began_s + 90:
        try:
            with socket.create_connection((host, 7400), 4) as peer:
                peer.sendall(b"x")
                peer.recv(1)
                return round(time.monotonic() - began_s, 1)
        except OSError:
            time.sleep(0.1)
print(list(ThreadPoolExecutor(64).map(call, sys.argv[1:])))
"""


@click.command()
@click.option("--sites", default=9)
@click.option("--relays", default=1)
@click.option("--direct", is_flag=True)
@click.option("--friendly", is_flag=True, help="A NAT that can be punched through.")
@click.option("--idle", "idle_s", default=100)
@click.option("--round-trip", "round_trip_s", default=0.0, help="Between two sites, in seconds.")
@click.option("--hasty", is_flag=True, help="Repeat handshakes at Nebula's default interval, whatever the round trip.")
def main(sites, relays, direct, friendly, idle_s, round_trip_s, hasty):
    folder, nat = Path(tempfile.mkdtemp()), Nat(relays, sites, friendly=friendly)
    table = OverlayTable(relays=[f"{address(host)}:4242" for host in range(relays)])
    overlay = Overlay(table, folder / "keys", {}, 0 if hasty else round_trip_s)
    hosts = [table.site_address(site)[0] for site in range(sites)]
    configs = [overlay.relay_config(1 + relay) for relay in range(relays)]
    for relay in range(relays) if round_trip_s else ():
        configs[relay] = configs[relay].replace(b'"port": 4242', b'"port": 4243')
        nat.start(relay, sys.executable, "-c", DELAY, str(round_trip_s / 4))
    for site, host in enumerate(hosts):
        config = json.loads(overlay.member_config(f"site-{site}", host))
        if direct:
            del config["lighthouse"]["local_allow_list"], config["lighthouse"]["remote_allow_ranges"]
            config["punchy"] = {"punch": True, "respond": True}
        configs.append(json.dumps(config).encode())

    def start(host):
        (folder / f"{host}.yml").write_bytes(configs[host])
        return nat.start(host, "nebula", "-config", folder / f"{host}.yml", stdout=(folder / f"{host}.log").open("a"))

    def call_all():
        caller = nat.start(relays, sys.executable, "-c", CALL, *hosts[1:], stdout=subprocess.PIPE, text=True)
        return f"answered after {caller.communicate()[0].strip()} s"

    def measure(what, work):
        before = nat.network.sent_bytes()
        said = work() or ""
        sent = [after - earlier for after, earlier in zip(nat.network.sent_bytes(), before, strict=True)]
        print(f"{what}: the caller sent {sent[relays]} B, a peer {sent[-1]} B, a relay {sent[0]} B. {said}", flush=True)

    def restart(host):
        daemons[host].kill()
        daemons[host].wait()
        daemons[host] = start(host)

    print(folder)
    try:
        daemons = [start(host) for host in range(relays + sites)]
        for site in range(sites):
            nat.start(relays + site, sys.executable, "-c", ECHO)
        measure("starting", lambda: time.sleep(5))
        measure("first calls", call_all)
        measure("second calls", call_all)
        measure("the next 25 s", lambda: time.sleep(25))
        measure(f"idle for {idle_s} s", lambda: time.sleep(idle_s))
        measure("calls after that", call_all)
        for what, host in (("a peer", relays + sites - 1), ("the caller", relays), ("a relay", 0)):
            restart(host)
            measure(f"calls after {what} crashed and restarted", call_all)
        daemons[-1].kill()
        measure("90 s of calls to a dead peer", call_all)
        if relays > 1:
            daemons[-1] = start(relays + sites - 1)
            daemons[0].kill()
            measure("calls after a relay died for good", call_all)
    finally:
        nat.close()


if __name__ == "__main__":
    main()
