"""Who is who in a fleet: a certificate authority that stays with the operator, and one certificate for each machine.

A certificate names a site and a generation. It never expires, because a site's clock may be years off. A key is
retired instead by issuing the site's next generation, which every later bundle then demands.

All keys are derived from the authority's one secret, so provisioning again gives each site the same identity, and
the authority's folder holds nothing else but the generations.
"""

import secrets
import ssl
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Literal, Self, TypeVar

import msgspec
from blake3 import blake3
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import NameOID
from msgspec import Meta, Struct

from skerry.errors import BadInput, raise_if_of_disk
from skerry.formats.documents import read_file
from skerry.storage.files import write_atomically
from skerry.storage.records import Record

OBSERVER_NAME = "@observer"  # no site's name can start like this
FIRST_GENERATION = 1

AUTHORITY_FILE = "authority.json"
KEY_FILE = "key.pem"
FLEET_FILE = "fleet.json"

_Secret = Annotated[bytes, Meta(min_length=32, max_length=32)]
_Stored = TypeVar("_Stored")


class _AuthorityFile(Struct):
    secret: _Secret
    generations: dict[str, int]  # only of the machines that were replaced
    version: Literal[1] = 1


class _FleetFile(Struct):
    name: str
    authority_pem: str
    knock_key: _Secret
    generations: dict[str, int]
    version: Literal[1] = 1


class Authority:
    """Issues a fleet's identities. The first use of a folder founds a new fleet in it."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / AUTHORITY_FILE
        if self._path.exists():
            self._file = _read(self._path, _AuthorityFile, "restore it from a backup")
        else:
            self._file = _AuthorityFile(secrets.token_bytes(32), {})
            self._save()
        self._key = Ed25519PrivateKey.from_private_bytes(self._derive("authority"))
        self._subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, self._derive("name").hex()[:12])])
        unsigned = self._draft(self._subject, self._key).add_extension(x509.BasicConstraints(True, 0), critical=True)
        self._certificate = unsigned.sign(self._key, None)

    def generation(self, name: str) -> int:
        return self._file.generations.get(name, FIRST_GENERATION)

    def replace(self, name: str) -> None:
        """Retire this site's key. Identities issued from now on refuse it."""
        self._file.generations[name] = self.generation(name) + 1
        self._save()

    def recognises(self, folder: Path) -> bool:
        """Whether this authority issued the identity in `folder`.

        If so, it learns of the keys that the identity knows to be retired, in case it is itself an older backup.
        """
        fleet = _read(folder / FLEET_FILE, _FleetFile, "delete it, and provision again")
        if fleet.knock_key != self._derive("knock"):
            return False
        if newer := {name: number for name, number in fleet.generations.items() if number > self.generation(name)}:
            self._file.generations |= newer
            self._save()
        return True

    def issue(self, name: str, folder: Path) -> None:
        """Write the identity of a site, or of `OBSERVER_NAME`, into a folder of its own."""
        generation = str(self.generation(name))
        key = Ed25519PrivateKey.from_private_bytes(self._derive(f"site {generation} {name}"))
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.GIVEN_NAME, name),  # a common name holds only 64 bytes
                x509.NameAttribute(NameOID.GENERATION_QUALIFIER, generation),
            ]
        )
        certificate = self._draft(subject, key).sign(self._key, None)
        key_pem = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        authority_pem = self._certificate.public_bytes(Encoding.PEM).decode()
        fleet = _FleetFile(name, authority_pem, self._derive("knock"), self._file.generations)
        _write_private(folder / KEY_FILE, key_pem + certificate.public_bytes(Encoding.PEM))
        _write_private(folder / FLEET_FILE, Record(folder / FLEET_FILE, "").encode(fleet))

    def _draft(self, subject: x509.Name, key: Ed25519PrivateKey) -> x509.CertificateBuilder:
        return x509.CertificateBuilder(
            issuer_name=self._subject,
            subject_name=subject,
            public_key=key.public_key(),
            serial_number=1 + int.from_bytes(blake3(key.public_key().public_bytes_raw()).digest(7)),
            not_valid_before=datetime(1950, 1, 1, tzinfo=UTC),
            not_valid_after=datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC),  # "no expiry" in RFC 5280
        )

    def _derive(self, use: str) -> bytes:
        return blake3(use.encode(), key=self._file.secret).digest()

    def _save(self) -> None:
        _write_private(self._path, Record(self._path, "").encode(self._file))


@dataclass(frozen=True)
class Identity:
    """What one machine holds to prove who it is, and to check its peers."""

    name: str
    knock_key: bytes  # shared by the fleet: proves membership before a handshake is paid for
    generations: dict[str, int]  # the least that is accepted of each replaced site
    dialling: ssl.SSLContext
    listening: ssl.SSLContext
    authority_pem: str

    @classmethod
    def load(cls, folder: Path) -> Self:
        fix = "copy the bundle to this machine again"
        fleet = _read(folder / FLEET_FILE, _FleetFile, fix)
        dialling, listening = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        listening.num_tickets = 0
        for context in dialling, listening:
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.check_hostname = False  # the transport compares the name in the certificate with the plan
            context.verify_mode = ssl.CERT_REQUIRED
            context.options &= ~ssl.OP_ENABLE_MIDDLEBOX_COMPAT
            try:
                context.load_cert_chain(folder / KEY_FILE)
                context.load_verify_locations(cadata=fleet.authority_pem)
            except OSError as error:
                if not isinstance(error, ssl.SSLError):  # whose numbers are not the system's
                    raise_if_of_disk(error, folder / KEY_FILE)
                raise BadInput(f"{folder}: the site's key cannot be loaded ({error}); {fix}") from None
        return cls(fleet.name, fleet.knock_key, fleet.generations, dialling, listening, fleet.authority_pem)


def holder(tls: ssl.SSLObject) -> tuple[str, int]:
    """The name and generation that the other end of a finished handshake has proved."""
    return named_in(x509.load_der_x509_certificate(tls.getpeercert(binary_form=True) or b""))


def named_in(certificate: x509.Certificate) -> tuple[str, int]:
    name, generation = (str(attribute.value) for attribute in certificate.subject)
    return name, int(generation)


def _read(path: Path, form: type[_Stored], fix: str) -> _Stored:
    """A generation that is too high would retire a key in the whole fleet. Up to 0.8.0 there was no checksum."""
    return read_file(path, lambda text: msgspec.convert(Record(path, "").decode(text), form), fix)


def _write_private(path: Path, content: bytes) -> None:
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_atomically(path, content, mode=0o600)
