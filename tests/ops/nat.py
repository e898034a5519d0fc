"""Hosts behind one carrier-grade NAT, and public ones beside them, in network namespaces."""

import os
import shutil
import subprocess
from functools import partial

from skerry.lab.rehearsal.namespaces import Network, Rates, address

SHARED_ADDRESS = "100.64.0.1"


def can_run_overlay():
    probe = "PATH=$PATH:/usr/sbin:/sbin; ip link add type ifb && ip tuntap add mode tun && nft add table ip probe"
    works = subprocess.run(["unshare", "-rn", "sh", "-c", probe], capture_output=True).returncode == 0
    return works and bool(shutil.which("nebula"))


class Nat:
    """Build it in a fresh process, which becomes the router. The first `public` hosts have addresses of their own.

    The others share one. Each of their flows gets a random port there, unless the NAT is `friendly`, and is forgotten
    after 30 idle seconds.
    """

    def __init__(self, public, private, rate_bytes_s=12.5e6, friendly=False):
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        self.network = Network([Rates(rate_bytes_s, rate_bytes_s)] * (public + private))
        self._processes = []
        hosts = range(public, public + private)
        inside = f"{address(hosts[0])}-{address(hosts[-1])}"
        if friendly:  # each host has an outer address, keeps its ports there, and hears only from those that it called
            mapping = "\n".join(f"ip saddr {address(host)} snat to 100.64.1.{host}" for host in hosts)
            incoming = "\n".join(f"ip daddr 100.64.1.{host} dnat to {address(host)}" for host in hosts)
        else:
            mapping, incoming = f"ip saddr {inside} snat to {SHARED_ADDRESS} fully-random", ""
        rules = f"""table ip nat {{
            chain incoming {{ type nat hook prerouting priority -100
                {incoming}
            }}
            chain outgoing {{ type nat hook postrouting priority 100
                {mapping}
            }}
            chain closed {{ type filter hook forward priority 0
                ip daddr {inside} ct state new {"ct status ! dnat" if friendly else ""} drop
            }}
        }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        with open("/proc/sys/net/netfilter/nf_conntrack_udp_timeout_stream", "w") as timeout:  # noqa: PTH123
            timeout.write("30")

    def start(self, host, *command, **options):
        self._processes.append(subprocess.Popen(command, preexec_fn=partial(self.network.enter, host), **options))
        return self._processes[-1]

    def close(self):
        for process in self._processes:
            process.kill()
            process.wait()
