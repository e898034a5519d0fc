"""What `fetch` says when every site was excluded."""

from types import SimpleNamespace

import pytest

from skerry.errors import RunFailed
from skerry.ops.fetch import _check_one_model


@pytest.mark.parametrize("has_waited", [False, True])
def test_only_a_fetch_that_did_not_wait_is_advised_to(has_waited):
    snapshots = {"north": SimpleNamespace(site=SimpleNamespace(model_digest=None, average_digest=None))}
    with pytest.raises(RunFailed, match="skerry status") as failure:
        _check_one_model(snapshots, {}, has_waited=has_waited)
    assert ("--wait" in str(failure.value)) is not has_waited
