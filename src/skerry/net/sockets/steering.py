"""The program by which the kernel sorts a port's SYNs among its listening sockets (SO_REUSEPORT in socket(7)).

It is classic BPF (the kernel's Documentation/networking/filter.rst), and needs no privilege. Offset 0 is the SYN's
payload, which from a dialler of the fleet is the preamble. A SYN that is sent again has no payload.

The kernel takes only a short program, so it compares one word for each address. For IPv6 that is a hash, keyed by the
token.
"""

import ctypes
import socket
import struct
from collections.abc import Iterable
from enum import IntEnum

from skerry.net.sockets.kernel import plain_address

TOKEN_BYTES = 8
PREAMBLE = struct.Struct(f">{TOKEN_BYTES}si")  # the token, and a claim: the index that the dialler will prove
VISITING = 2**24  # added to the claim by `doctor` and `status`, whose pauses must not keep out a node or `fetch`

Instruction = tuple[int, int, int, int]  # the operation, how many to skip if true and if false, the operand
Caller = tuple[str, int | None]  # an address, and a claim; None stands for any

_SO_ATTACH_REUSEPORT_CBPF = 51
_LOAD_BYTE, _LOAD_WORD, _LOAD_LENGTH, _STORE, _RECALL = 0x30, 0x20, 0x80, 0x02, 0x60
_SET_X, _COPY_TO_X, _COPY_FROM_X = 0x01, 0x07, 0x87
_XOR_X, _MULTIPLY, _SHIFT_RIGHT = 0xAC, 0x24, 0x74
_SKIP, _IF_EQUAL, _IF_AT_LEAST, _IF_ANY_BIT, _RETURN = 0x05, 0x15, 0x35, 0x45, 0x06
_IP_HEADER = 2**32 - 0x100000
_NO_CLAIM = 2**31 - 1
_GENERATION, _GENERATIONS = 2 * VISITING, 32


class Door(IntEnum):
    """The sockets, in the order in which they begin to listen."""

    FLEET = 0
    OTHERS = 1
    NOWHERE = 2


def always(door: Door) -> list[Instruction]:
    return [(_RETURN, 0, 0, door)]


def is_visiting(claim: int | None) -> bool:
    return claim is not None and (claim - index_in(claim)) % _GENERATION == VISITING


def claim_of(index: int, replacements: int, *, only_looks: bool) -> int:
    """A retired key's pauses must not keep out the key that replaced it."""
    return index + VISITING * only_looks + _GENERATION * (replacements % _GENERATIONS)


def index_in(claim: int) -> int:
    return (claim + VISITING // 2) % VISITING - VISITING // 2


def sorting(token: bytes, paused: Iterable[Caller], known: Iterable[str], others: Door) -> list[Instruction]:
    """A paused caller goes nowhere, nor does a SYN from its address without the token, which may be the same one's."""
    program = [*_source_to_memory(token), *_claim_to_x(token)]
    for host, claim in paused:
        if claim is None:
            program += [(_RECALL, 0, 0, 0), (_IF_EQUAL, 0, 1, fingerprint(host, token))]
        else:
            program += [(_RECALL, 0, 0, 0), (_IF_EQUAL, 0, 4, fingerprint(host, token)), (_COPY_FROM_X, 0, 0, 0)]
            program += [(_IF_EQUAL, 1, 0, claim % 2**32), (_IF_EQUAL, 0, 1, _NO_CLAIM)]
        program += always(Door.NOWHERE)
    program += [(_COPY_FROM_X, 0, 0, 0), (_IF_EQUAL, 1, 0, _NO_CLAIM), *always(Door.FLEET), (_RECALL, 0, 0, 0)]
    for host in known:
        program += [(_IF_EQUAL, 0, 1, fingerprint(host, token)), *always(Door.FLEET)]
    return program + always(others)


def steer(sock: socket.socket, program: list[Instruction]) -> None:
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in program))
    sock.setsockopt(
        socket.SOL_SOCKET, _SO_ATTACH_REUSEPORT_CBPF, struct.pack("HP", len(program), ctypes.addressof(code))
    )


def fingerprint(host: str, token: bytes) -> int:
    """The word that `_source_to_memory` makes of an address."""
    if (address := plain_address(host)).version == 4:
        return int(address)
    mixed, factor = _hash_key(token)
    for (word,) in struct.iter_unpack(">I", address.packed):
        mixed = (mixed ^ word) * factor % 2**32
        mixed ^= mixed >> 16
    return mixed


def _source_to_memory(token: bytes) -> list[Instruction]:
    seed, factor = _hash_key(token)
    mix = [(_SET_X, 0, 0, seed)]
    for offset in range(8, 24, 4):
        mix += [(_LOAD_WORD, 0, 0, _IP_HEADER + offset), (_XOR_X, 0, 0, 0), (_MULTIPLY, 0, 0, factor)]
        mix += [(_COPY_TO_X, 0, 0, 0), (_SHIFT_RIGHT, 0, 0, 16), (_XOR_X, 0, 0, 0), (_COPY_TO_X, 0, 0, 0)]
    is_ipv6 = [(_LOAD_BYTE, 0, 0, _IP_HEADER), (_IF_ANY_BIT, 2, 0, 0x20)]
    return [*is_ipv6, (_LOAD_WORD, 0, 0, _IP_HEADER + 12), (_SKIP, 0, 0, len(mix)), *mix, (_STORE, 0, 0, 0)]


def _claim_to_x(token: bytes) -> list[Instruction]:
    first, second = struct.unpack(">II", token)
    return [
        (_SET_X, 0, 0, _NO_CLAIM),
        (_LOAD_LENGTH, 0, 0, 0),
        (_IF_AT_LEAST, 0, 6, PREAMBLE.size),
        (_LOAD_WORD, 0, 0, 0),
        (_IF_EQUAL, 0, 4, first),
        (_LOAD_WORD, 0, 0, 4),
        (_IF_EQUAL, 0, 2, second),
        (_LOAD_WORD, 0, 0, TOKEN_BYTES),
        (_COPY_TO_X, 0, 0, 0),
    ]


def _hash_key(token: bytes) -> tuple[int, int]:
    seed, factor = struct.unpack(">II", token)
    return seed, factor | 1
