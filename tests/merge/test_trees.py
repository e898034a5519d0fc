from collections import Counter

import pytest

from skerry.merge.chunks import _ancestors


@pytest.mark.parametrize("count", [1, 2, 5, 16, 31, 61])
def test_two_trees_are_shallow_and_no_node_sends_over_two_halves(count):
    paths = [path for node in range(1, count + 1) for path in _ancestors(node, 0, range(1, count + 1))]
    assert max(Counter(path[0] for path in paths).values()) <= 2
    assert all(path[-1] == 0 and len(path) <= count.bit_length() for path in paths)
