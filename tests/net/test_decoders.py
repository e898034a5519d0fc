"""Seeded fuzzing: whatever arrives either decodes, or raises the one error that its caller expects."""

from contextlib import suppress
from itertools import pairwise
from typing import get_args

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from benchmarks.links.fleet import bare_plan
from skerry.budget.meter import Purpose
from skerry.formats import messages
from skerry.formats.plan import LinkPlan
from skerry.net.frames import HEADER_BYTES, MOST_BODY_BYTES, Decoder, Frame, Kind, Malformed
from skerry.net.tls.greeting import Greeting, Mismatch

seeded = settings(derandomize=True, database=None, deadline=None, max_examples=300)

frames = st.builds(
    Frame,
    st.sampled_from(Kind),
    st.sampled_from(Purpose),
    st.integers(0, 2**32 - 1),
    st.binary(max_size=60) | st.just(bytes(MOST_BODY_BYTES)),
    st.booleans(),
)
scalars = st.none() | st.booleans() | st.integers(-2, 12) | st.integers(-(2**63), 2**64 - 1) | st.floats()
values = st.recursive(
    scalars | st.text(max_size=8) | st.binary(max_size=8),
    lambda inner: st.lists(inner, max_size=5) | st.dictionaries(st.integers(-1, 3), inner, max_size=3),
    max_leaves=12,
)
tagged = st.tuples(st.integers(0, len(get_args(messages.Request))), st.lists(values, max_size=5))
packed = st.one_of(values, tagged.map(lambda pair: [pair[0], *pair[1]])).map(msgspec.msgpack.encode)
ANSWERS = (messages.Vote, messages.Standing, messages.Opinion, messages.Kept, messages.Pieces, bytes | None)
GREETING = Greeting.of(bare_plan(4, 1, LinkPlan(0, 0, 1)), listening=True)


@st.composite
def damaged(draw, sources):
    data = draw(sources)
    start = draw(st.integers(0, len(data)))
    return data[:start] + draw(st.binary(max_size=3)) + data[start + draw(st.integers(0, 3)) :]


@seeded
@given(st.lists(frames, max_size=6), st.lists(st.integers(0, 200), max_size=8))
def test_frames_survive_any_cutting(sent, cuts):
    data, decoder = b"".join(frame.encode() for frame in sent), Decoder()
    chunks = (data[start:end] for start, end in pairwise([0, *sorted(cuts), None]))
    assert [frame for chunk in chunks for frame in decoder.feed(chunk)] == sent


@seeded
@given(st.lists(st.binary(max_size=40) | damaged(frames.map(Frame.encode)), max_size=6))
def test_garbage_gives_frames_or_malformed_and_is_never_hoarded(chunks):
    decoder, fed, decoded = Decoder(), b"", b""
    with suppress(Malformed):
        for chunk in chunks:
            fed += chunk
            decoded += b"".join(frame.encode() for frame in decoder.feed(chunk))
            assert fed.startswith(decoded)
            assert len(fed) - len(decoded) < HEADER_BYTES + MOST_BODY_BYTES


@seeded
@given(packed | damaged(st.just(GREETING.encode())))
def test_only_a_matching_greeting_passes(body):
    with suppress(Malformed, Mismatch):
        theirs = GREETING.check(body)
        assert (theirs.version, theirs.model, theirs.plan) == (GREETING.version, GREETING.model, GREETING.plan)


@settings(seeded, max_examples=1000)
@given(packed | damaged(packed))
def test_messages_decode_or_raise_a_decode_error(payload):
    for form in messages.Request, *ANSWERS:
        with suppress(msgspec.DecodeError):
            encoded = msgspec.msgpack.encode(msgspec.msgpack.decode(payload, type=form))
            assert msgspec.msgpack.encode(msgspec.msgpack.decode(encoded, type=form)) == encoded
