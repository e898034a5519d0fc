"""Nebula's configuration for each machine of a fleet behind NAT. Nebula's own `nebula-cert` makes the keys.

Every packet goes through a relay. `journal/overlay.md` has the measurements against direct tunnels.
"""

import math
import re
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3

from skerry.errors import BadInput, RunFailed
from skerry.fleet.overlay import KEEPALIVE_S, SITE_PORT, OverlayTable, retry_ms
from skerry.fleet.units import format_address
from skerry.formats.documents import read_json
from skerry.storage.files import write_atomically

CONFIG_FILE = "nebula.yml"
_LOST_FILE = "blocked.json"
_MTU_BYTES = 1388  # with the most that Nebula adds, 1500
_RELAY = "@relay-"
_LIFETIME = "876000h"  # a century; a key is retired by the blocklist instead
_DIALLING_PORTS = "32768-60999"  # Linux's default. Nebula's firewall forgets idle connections, and on a restart all


def require_nebula() -> None:
    if shutil.which("nebula-cert") is None:
        raise BadInput("[overlay] needs `nebula-cert` on this machine; install Nebula, as with `apt install nebula`")


class Key(NamedTuple):
    name: str
    generation: int
    host: str
    certificate: Path


def issued_keys(folder: Path) -> list[Key]:
    """Of sites and the observer."""
    return [
        Key(path.parent.name, int(path.name.split("-")[0]), path.name.split("-")[1], path)
        for path in sorted(folder.glob("hosts/*/*.crt"))
        if not path.parent.name.startswith(_RELAY)
    ]


def adopt_key(folder: Path, name: str, generation: int, certificate: str, key: str) -> None:
    """Takes back a key that was issued after the backup that `folder` comes from."""
    write_atomically(draft := folder / "adopted.crt", certificate.encode())
    printed = _nebula_cert(folder, "print", "-json", "-path", draft).decode()
    draft.unlink()
    for host, prefix in re.findall(r'"(?:ips|networks)":\["([\d.]+)/(\d+)"', printed)[:1]:
        path = folder / "hosts" / name / f"{generation}-{host}-{prefix}.crt"
        path.parent.mkdir(parents=True, exist_ok=True)
        if path.exists():  # a second one is kept only to be retired with the first
            path = path.with_name(f"{path.stem}-{blake3(certificate.encode()).hexdigest(4)}.crt")
        write_atomically(path.with_suffix(".key"), key.encode(), mode=0o600)
        write_atomically(path, certificate.encode())


def keep_blocked(folder: Path, fingerprints: set[str]) -> None:
    """Remembers those whose certificates are lost. The others are blocked for as long as their keys are retired."""
    fingerprints = fingerprints - set(lost := _lost(folder))
    for key in issued_keys(folder):
        if fingerprints:
            fingerprints -= set(_fingerprints(_nebula_cert(folder, "print", "-json", "-path", key.certificate)))
    if fingerprints:
        write_atomically(folder / _LOST_FILE, msgspec.json.encode([*lost, *sorted(fingerprints)]))


def _lost(folder: Path) -> list[str]:
    return read_json(folder / _LOST_FILE, list[str]) if (folder / _LOST_FILE).exists() else []


def _fingerprints(printed: bytes) -> list[str]:
    """Nebula prints one certificate until 1.9, and from 1.10 a list with one for each of its formats."""
    return re.findall(r'"fingerprint":"(\w+)"', printed.decode())


def _nebula_cert(folder: Path, *arguments: str | Path) -> bytes:
    done = subprocess.run(["nebula-cert", *arguments], cwd=folder, capture_output=True, check=False)
    if done.returncode:
        raise RunFailed(f"`nebula-cert` failed in {folder}: {done.stderr.decode(errors='replace').strip()}")
    return done.stdout


class Overlay:
    """Keeps its keys in `folder`, so that provisioning again gives each machine the same configuration."""

    def __init__(
        self,
        table: OverlayTable,
        folder: Path,
        generations: Mapping[str, int],
        round_trip_s: float,
        holders: Mapping[str, str] | None = None,
    ) -> None:
        """`generations` has the present generation of each member's key, and `holders` the member at each address.

        Any other key that it made is retired, as is one for another member's address.
        """
        self._table, self._folder, self._generations = table, folder, generations
        self._retry_ms = retry_ms(round_trip_s)
        folder.mkdir(mode=0o700, exist_ok=True)
        if not (folder / "ca.crt").exists():
            self._run("ca", "-name", "skerry", "-duration", _LIFETIME)
        self._retired = [
            fingerprint
            for name, generation, host, path in issued_keys(folder)
            if generation < generations.get(name, math.inf) or (holders or {}).get(host, name) != name
            for fingerprint in _fingerprints(self._run("print", "-json", "-path", path))
        ] + _lost(folder)

    def relay_config(self, number: int) -> bytes:
        _, port = self._table.relays[number - 1]
        return self._config(
            f"{_RELAY}{number}",
            str(self._table.relay_host(number)),
            listen={"host": "[::]", "port": port},
            lighthouse={"am_lighthouse": True},
            relay={"am_relay": True},
            tun={"disabled": True},
        )

    def member_config(self, name: str, host: str) -> bytes:
        """For a site or the observer."""
        relays = {
            str(self._table.relay_host(number)): [format_address(address)]
            for number, address in enumerate(self._table.relays, 1)
        }
        nowhere = {"0.0.0.0/0": False, "::/0": False}
        anywhere = {"0.0.0.0/0": True, "::/0": True}
        return self._config(
            name,
            host,
            listen={"host": "[::]", "port": 0},
            static_host_map=relays,
            lighthouse={
                "hosts": list(relays),
                "interval": KEEPALIVE_S,
                "local_allow_list": nowhere,
                "remote_allow_ranges": {str(self._table.network): nowhere} | {f"{h}/32": anywhere for h in relays},
            },
            handshakes={"try_interval": f"{self._retry_ms}ms"},
            relay={"relays": list(relays)},
            tun={"dev": "skerry0", "mtu": _MTU_BYTES},
            firewall={
                "outbound": [{"port": "any", "proto": "any", "host": "any"}],
                "inbound": [
                    {"port": port, "proto": proto, "host": "any"}
                    for proto, port in (("icmp", "any"), ("tcp", SITE_PORT), ("tcp", _DIALLING_PORTS))
                ],
            },
        )

    def _config(self, name: str, host: str, **sections: object) -> bytes:
        """JSON, which is also YAML."""
        network, folder = self._table.network, self._folder / "hosts" / name
        stem = f"{self._generations.get(name, 1)}-{host}-{network.prefixlen}"
        certificate, key = folder / f"{stem}.crt", folder / f"{stem}.key"
        if not certificate.exists():  # it is written last
            folder.mkdir(parents=True, exist_ok=True)
            key.unlink(missing_ok=True)
            address = f"{host}/{network.prefixlen}"
            self._run("sign", "-name", name, "-ip", address, "-out-crt", certificate, "-out-key", key)
        pki = {
            "ca": (self._folder / "ca.crt").read_text(),
            "cert": certificate.read_text(),
            "key": key.read_text(),
            "blocklist": self._retired,
        }
        return msgspec.json.format(msgspec.json.encode({"pki": pki, **sections})) + b"\n"

    def _run(self, *arguments: str | Path) -> bytes:
        return _nebula_cert(self._folder, *arguments)
