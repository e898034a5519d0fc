"""A star of network namespaces around a router, which is the namespace that this process runs in.

Links are shaped, and packets dropped, at the router. So a host's interface counts all that the host sent, whether or
not it arrived, as its provider would.
"""

import itertools
import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

ROUTER = "10.200.0.1"
ROUTER_MAC = "02:00:00:00:00:01"
HOST_MAC = "02:00:00:00:00:02"
ETHERNET_HEADER_BYTES = 14
BULK = "meta l4proto tcp meta length > 1200"
FLOW = "ip saddr . tcp sport . ip daddr . tcp dport"
REVERSE_FLOW = "ip daddr . tcp dport . ip saddr . tcp sport"


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def ip_bytes(interface, direction):
    """What an interface of this namespace has "received" or "sent", in whole IP packets."""
    table = dict(line.split(":") for line in Path("/proc/net/dev").read_text().replace(":", ": ").splitlines()[2:])
    columns = next(row for name, row in table.items() if name.strip() == interface).split()
    size, packets = columns[0:2] if direction == "received" else columns[8:10]
    return int(size) - ETHERNET_HEADER_BYTES * int(packets)


@dataclass(frozen=True)
class Host:
    number: int

    @property
    def address(self):
        return f"10.200.1.{self.number}"

    def inside(self, *command):
        return ["nsenter", f"--net=/run/netns/h{self.number}", *map(str, command)]

    def sent_bytes(self):
        return ip_bytes(f"p{self.number}", "received")

    def abort_connections(self):
        """Have the host's kernel abort each of its connections. Return how many there were."""
        command = self.inside("ss", "--kill", "--tcp", "--numeric", "--no-header", "state", "established")
        return len(subprocess.run(command, check=True, capture_output=True).stdout.splitlines())


class Network:
    def __init__(self):
        self.numbers = itertools.count(1)
        shell("""
            mount -t tmpfs none /run
            echo 1 > /proc/sys/net/ipv4/ip_forward
            nft add table ip faults
            nft add set ip faults cut '{ type ipv4_addr . ipv4_addr; }'
            nft add chain ip faults cuts '{ type filter hook forward priority 0; }'
            nft add chain ip faults loss '{ type filter hook forward priority 1; }'
            nft add rule ip faults cuts ip saddr . ip daddr @cut drop
        """)

    def add_host(self, kbit_s):
        host = Host(next(self.numbers))
        n = host.number
        shell(f"""
            ip netns add h{n}
            ip link add p{n} address {ROUTER_MAC} type veth peer name eth0 address {HOST_MAC} netns h{n}
            ip -n h{n} link set eth0 gso_max_segs 1 addrgenmode none
            ip -n h{n} link set eth0 up
            ip -n h{n} link set lo up
            ip -n h{n} addr add {host.address} peer {ROUTER} dev eth0
            ip -n h{n} neigh add {ROUTER} lladdr {ROUTER_MAC} dev eth0
            ip -n h{n} route add default via {ROUTER}
            ip link set p{n} up
            ip addr add {ROUTER} peer {host.address} dev p{n}
            ip neigh add {host.address} lladdr {HOST_MAC} dev p{n}
            ip link add u{n} up type ifb
            tc qdisc add dev p{n} ingress
            tc filter add dev p{n} parent ffff: u32 match u32 0 0 action mirred egress redirect dev u{n}
        """)
        self.shape(host, kbit_s)
        return host

    def shape(self, host, kbit_s):
        for device in (f"p{host.number}", f"u{host.number}"):
            shell(f"tc qdisc replace dev {device} root tbf rate {kbit_s}kbit burst 3028 latency 500ms")

    def cut(self, links):
        """Drop all packets on these (sender, receiver) pairs of hosts, and on no others."""
        script = "flush set ip faults cut\n"
        script += "".join(f"add element ip faults cut {{ {a.address} . {b.address} }}\n" for a, b in links)
        nft(script)

    def lose(self, percent):
        shell(f"nft add rule ip faults loss numgen random mod 100 '<' {percent} drop")

    def reset_transfers(self, one_in):
        """Answer one in so many full packets with a reset. Its receiver learns of that only when it next sends."""
        nft(f"""
            add counter ip faults broken
            add rule ip faults loss {BULK} numgen random mod {one_in} 0 counter name broken reject with tcp reset
        """)

    def forget_transfers(self, one_in):
        """At one in so many full packets, drop its connection's packets for ever, as a NAT that forgets it would."""
        forget = f"add @forgotten {{ {FLOW} }} add @forgotten {{ {REVERSE_FLOW} }}"
        nft(f"""
            add counter ip faults broken
            add set ip faults forgotten {{ typeof {FLOW}; size 65535; flags dynamic; }}
            add rule ip faults cuts {FLOW} @forgotten drop
            add rule ip faults loss {BULK} numgen random mod {one_in} 0 counter name broken {forget} drop
        """)

    def broken_transfers(self):
        listing = subprocess.check_output(["nft", "--json", "list counter ip faults broken"])
        return json.loads(listing)["nftables"][-1]["counter"]["packets"]

    def clamp_segments(self, size_bytes):
        """New connections carry only so much in each packet."""
        nft(f"add rule ip faults loss tcp flags syn tcp option maxseg size set {size_bytes}")

    def mend(self):
        """End all loss, resets and clamping. Cuts stay."""
        nft("flush chain ip faults loss")
