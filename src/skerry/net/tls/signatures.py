"""Signing the observer's orders with the key of its TLS certificate, so that sites can pass them on."""

from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from skerry.formats.orders import Deed, End, Order
from skerry.net.tls.identity import FIRST_GENERATION, KEY_FILE, OBSERVER_NAME, Identity, named_in


def sign_order(identity_dir: Path, plan_digest: str, deed: Deed) -> Order:
    pem = (identity_dir / KEY_FILE).read_bytes()
    key = load_pem_private_key(pem, None)
    assert isinstance(key, Ed25519PrivateKey)
    certificate = x509.load_pem_x509_certificate(pem).public_bytes(Encoding.DER)
    deed = msgspec.msgpack.decode(msgspec.msgpack.encode(deed), type=Deed)  # as sites will read it: 1 as 1.0
    return Order(deed, certificate, key.sign(_signed_text(plan_digest, deed)))


def is_genuine(identity: Identity, plan_digest: str, order: Order, least_generation: int | None = None) -> bool:
    """Whether the fleet's observer signed it for this plan, with a key of that generation or later.

    By default, that is the generation which the bundle demands.
    """
    least_generation = least_generation or identity.generations.get(OBSERVER_NAME, FIRST_GENERATION)
    return signers_generation(identity.authority_pem, plan_digest, order) >= least_generation


def signers_generation(authority_pem: str, plan_digest: str, order: Order) -> int:
    """0 unless an observer of that authority's fleet signed it for this plan."""
    try:
        certificate = x509.load_der_x509_certificate(order.certificate)
        certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(authority_pem.encode()))
        if not isinstance(key := certificate.public_key(), Ed25519PublicKey):
            return 0
        key.verify(order.signature, _signed_text(plan_digest, order.deed))
        name, generation = named_in(certificate)
    except (ValueError, TypeError, InvalidSignature):
        return 0
    return generation if name == OBSERVER_NAME else 0


def _signed_text(plan_digest: str, deed: Deed) -> bytes:
    if not isinstance(deed, End):
        return msgspec.msgpack.encode(("skerry order", plan_digest, deed))
    command = "skerry finish" + " --quick" * deed.quick + " --give-up" * deed.gives_up  # as earlier releases signed it
    command += f" #{deed.number}" * bool(deed.number)
    return msgspec.msgpack.encode((command, plan_digest, float(deed.cutoff_s), *deed.excused))
