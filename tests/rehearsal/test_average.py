"""The verifier's plain average and the codec were written apart, from one description. They must agree bit for bit."""

import numpy as np
import pytest
from msgspec.structs import replace

from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import SitePlan
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest
from skerry.tensors.codec import Codec
from skerry.verify.average import Average

LAYOUT = Layout(
    (
        TensorSpec("statistics", (40,), "float32", trainable=False),
        TensorSpec("weight", (90, 70), "float32", aliases=("tied",)),
        TensorSpec("bias", (70,), "float32"),
        TensorSpec("half", (33, 5), "float16"),
        TensorSpec("brain", (17,), "bfloat16"),
        TensorSpec("double", (9,), "float64"),
        TensorSpec("frozen", (20_000,), "float32", trainable=False),
        TensorSpec("counter", (), "int64", trainable=False),
        TensorSpec("mask", (12,), "bool", trainable=False),
        TensorSpec("empty", (0, 4), "float32"),
    )
)


def random_state(rng, around, scale):
    def draw(tensor):
        if "float" not in tensor.dtype:
            return rng.integers(0, 2 if tensor.dtype == "bool" else 1000, tensor.shape)
        return (around[tensor.name].astype(float) if around else 0) + scale * rng.normal(size=tensor.shape)

    return {tensor.name: np.asarray(draw(tensor)).astype(tensor.dtype) for tensor in LAYOUT.tensors}


@pytest.mark.parametrize(
    ("precision", "version"),
    [
        ("lossless", 3),
        (1.0, 3),
        (3.0, 3),
        (24.0, 3),
        ("lossless", 2),
        (1.0, 2),
        (3.0, 2),
        (24.0, 2),
        (3.0, 1),
        (24.0, 1),
    ],
)
@pytest.mark.parametrize(
    "weights", [[5, 900, 31, 64, 1, 77], [1, 10**15, 3, 10**9, 1, 2]], ids=["even", "over 64 bits"]
)
def test_the_plain_average_equals_the_codecs(precision, version, weights):
    sites = tuple(SitePlan(f"s{index}", "", 10**9, 1e7, 1e7) for index in range(8))
    request = {"name": "test", "initial_digest": "", "duration_s": 1000, "round_trip_s": 0.1, "cell_size": 4}
    plan = plan_for(PlanRequest(sites=sites, layout=LAYOUT, precision=precision, **request))
    plan = replace(plan, version=version)
    pieces, codec, rng = (
        range(plan.merge.pieces),
        Codec.of(plan),
        np.random.default_rng(1),
    )
    initial = random_state(rng, None, 1.0)
    states = [random_state(rng, initial, 10.0**-site) for site in range(5)] + [initial]
    states[1]["weight"][:70] = 0.3 * initial["weight"][:70]  # faded
    encoded = [
        (w, codec.encode(state, initial, w, 1, seed))
        for seed, (w, state) in enumerate(zip(weights, states, strict=True))
    ]
    cells = [encoded[:4], [], encoded[4:]]

    def total(piece):
        sums = [codec.add_parts(piece, [parts[piece] for _, parts in cell], [w for w, _ in cell]) for cell in cells]
        return codec.add_sums(piece, sums, sum(weights))

    final = dict(codec.assemble([total(piece) for piece in pieces], sum(weights), initial))
    final["tied"] = final["weight"]
    average = Average(plan, pieces)
    sums = [average.cell_sum(cell) for cell in cells]
    assert average.differences(sums, sum(weights), initial, final) == []

    final["bias"] = np.nextafter(final["bias"], np.float32(9))
    assert average.differences(sums, sum(weights), initial, final) == ["bias"]
