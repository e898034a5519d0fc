import msgspec
from hypothesis import given
from hypothesis import strategies as st

from skerry.formats.messages import Pieces, Standing
from skerry.merge.pieces import resume

PIECES = st.dictionaries(
    st.integers(0, 70_000), st.binary(max_size=300) | st.just(bytes(range(256)) * 300), max_size=20
)


def encoded_answer(pieces, begun):
    described = {piece: resume.describe(data) for piece, data in begun.items()}
    return msgspec.msgpack.encode(Pieces(resume.shorten(pieces, described), False, Standing()))


@given(PIECES, st.lists(st.floats(0, 1), max_size=5))
def test_answers_cut_anywhere_add_up_to_the_pieces_and_repeat_none_of_their_bytes(pieces, cuts):
    begun, received_bytes = {}, 0
    for share in cuts:
        payload = encoded_answer(pieces, begun)
        cut = resume.read_cut(payload[: round(share * len(payload))])
        assert sum(map(len, cut.values())) >= round(share * len(payload)) - 10 * len(pieces) - len(
            encoded_answer({}, {})
        )
        received_bytes += sum(map(len, cut.values()))
        begun |= resume.complete(cut, begun)
    last = msgspec.msgpack.decode(encoded_answer(pieces, begun), type=Pieces).pieces
    assert resume.complete(last, begun) == pieces
    assert received_bytes + sum(map(len, last.values())) == sum(map(len, pieces.values()))


@given(st.binary(max_size=8), st.binary(max_size=8))
def test_a_beginning_that_differs_from_the_holders_piece_is_never_spliced_in(piece, beginning):
    answer = resume.shorten({3: piece}, {3: resume.describe(beginning)})
    assert resume.complete(answer, {3: beginning}) == {3: piece}


@given(st.sampled_from([b"", b"\x93", b"\x93\x81", b"\x93\x82\x01"]), st.binary(max_size=40))
def test_a_cut_answer_of_nonsense_gives_only_bytes(start, rest):
    assert all(isinstance(data, bytes) for data in resume.read_cut(start + rest).values())
