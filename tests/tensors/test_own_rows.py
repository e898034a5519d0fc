"""Each site trains its own rows of a table, so each moves few values, and the sum has all of them."""

import numpy as np
import pytest

from skerry.formats.layout import Layout, TensorSpec
from skerry.planning.planner import commit_bits
from skerry.tensors.codec import Codec
from tests.tensors.test_codec import add

TABLE = Layout((TensorSpec("table", (1024, 32), "float32"),))


@pytest.mark.parametrize("decay", [1.0, 0.97])
@pytest.mark.parametrize(("sites", "is_scattered"), [(4, False), (16, False), (16, True)])
def test_the_sum_fits_the_plan_and_is_precise(sites, is_scattered, decay):
    random, codec = np.random.default_rng(0), Codec(TABLE, commit_bits(sites), 8)
    before, change = random.standard_normal((2, 1024, 32), np.float32)
    owners = np.arange(1024)[:, None] % sites if is_scattered else np.arange(1024)[:, None] * sites // 1024
    tables = [np.float32(decay) * before + change * (owners == site) for site in range(sites)]
    parts = [codec.encode({"table": each}, {"table": before}, 500, 500, site) for site, each in enumerate(tables)]
    totals = add(codec, parts, [500] * sites, [range(sites)])
    assert sum(map(len, totals)) <= codec.sizes.total_bytes(sites) + codec.sizes.uneven_bytes()
    error = codec.assemble(totals, 500 * sites, {"table": before})["table"] - np.mean(tables, 0)
    assert error.std() < 0.02 * change.std() / sites
