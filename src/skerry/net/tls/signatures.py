"""Signing the observer's orders with the key of its TLS certificate, so that sites can pass them on."""

from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from skerry.formats.messages import Order
from skerry.net.tls.identity import FIRST_GENERATION, KEY_FILE, OBSERVER_NAME, Identity, named_in


def sign_order(
    identity_dir: Path,
    plan_digest: str,
    cutoff_s: float,
    *,
    quick: bool = False,
    gives_up: bool = False,
    excused: tuple[int, ...] = (),
    number: int = 0,
) -> Order:
    pem = (identity_dir / KEY_FILE).read_bytes()
    key = load_pem_private_key(pem, None)
    assert isinstance(key, Ed25519PrivateKey)
    certificate = x509.load_pem_x509_certificate(pem).public_bytes(Encoding.DER)
    order = Order(cutoff_s, certificate, b"", quick, gives_up, excused, number)
    return msgspec.structs.replace(order, signature=key.sign(_signed_text(plan_digest, order)))


def is_genuine(identity: Identity, plan_digest: str, order: Order, least_generation: int | None = None) -> bool:
    """Whether the fleet's observer signed it for this plan, with a key of that generation or later.

    By default, that is the generation which the bundle demands.
    """
    try:
        certificate = x509.load_der_x509_certificate(order.certificate)
        certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(identity.authority_pem.encode()))
        if not isinstance(key := certificate.public_key(), Ed25519PublicKey):
            return False
        key.verify(order.signature, _signed_text(plan_digest, order))
        name, generation = named_in(certificate)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return name == OBSERVER_NAME and generation >= (
        least_generation or identity.generations.get(name, FIRST_GENERATION)
    )


def _signed_text(plan_digest: str, order: Order) -> bytes:
    command = "skerry finish" + " --quick" * order.quick + " --give-up" * order.gives_up
    command += f" #{order.number}" * bool(order.number)
    return msgspec.msgpack.encode((command, plan_digest, float(order.cutoff_s), *order.excused))
