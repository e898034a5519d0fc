"""verify's own decoding of a correction, beside the codec's."""

import ml_dtypes
import numpy as np
import pytest

from skerry.formats import chunks as named
from skerry.formats.layout import Layout, TensorSpec
from skerry.tensors import correction
from skerry.verify.correction import corrected, name_of

LAYOUT = Layout(
    (
        TensorSpec("wide", (130, 128), "float32"),
        TensorSpec("count", (), "int64", trainable=False),
        TensorSpec("empty", (0,), "float32"),
        TensorSpec("half", (7936,), "bfloat16"),  # ends with a chunk
        TensorSpec("scalar", (), "float64"),
        TensorSpec("still", (40,), "float16"),
        TensorSpec("variance", (9,), "float32", trainable=False, changes=True),
    )
)


@pytest.mark.parametrize("bits", [1.0, 5.0, 12.0])
def test_both_decoders_give_the_same_bits(bits):
    random, dtypes = np.random.default_rng(0), {"bfloat16": ml_dtypes.bfloat16}
    average, model = (
        {t.name: np.asarray(random.normal(size=t.shape)).astype(dtypes.get(t.dtype, t.dtype)) for t in LAYOUT.tensors}
        for _ in range(2)
    )
    chunks = correction.encode(model | {"still": average["still"]}, average, LAYOUT, bits)
    ours, theirs = corrected(LAYOUT, average, chunks), correction.apply(average, chunks, LAYOUT)
    assert {name: each.tobytes() for name, each in ours.items()} == {n: each.tobytes() for n, each in theirs.items()}
    assert ours["wide"].tobytes() != average["wide"].tobytes()
    assert name_of(chunks) == named.name_of(named.index_of(chunks)).hex()
    with pytest.raises(ValueError, match="zip"):
        corrected(LAYOUT, average, chunks[:-1])
