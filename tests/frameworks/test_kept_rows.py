"""The real trainers keep rows for next month, and get those of the last among their batches."""

import pytest
from msgspec.structs import replace
from torch.optim.lr_scheduler import LambdaLR

from skerry.fleet.bundle import Bundle, ParentFile
from tests.frameworks import test_lengths
from tests.frameworks.test_lengths import ROWS, fit, site, train  # noqa: F401


@pytest.mark.parametrize("trainer", ["lightning", "transformers"])
def test_last_months_rows_train_beside_this_months(site, tmp_path, monkeypatch, trainer):  # noqa: F811
    def month():
        if trainer == "lightning":
            return {row[0] for batch in fit(site, max_epochs=1).orders for row in batch}
        seen, forward = set(), test_lengths.Net.forward

        def noting(net, readings, labels=None):
            seen.update(readings[:, 0].tolist())
            return forward(net, readings)

        monkeypatch.setattr(test_lengths.Net, "forward", noting)
        train(site, tmp_path)
        return seen

    assert month() == (old := set(ROWS[0][:, 0].tolist()))
    [kept] = (site.bundle.path / "kept").iterdir()
    kept.rename(kept.with_stem("last"))
    site.wipe()
    monkeypatch.setattr(test_lengths, "ROWS", new := (ROWS[0] + 0.01, ROWS[1]))
    monkeypatch.setattr("skerry.trainer.joining.lacks_parent", lambda _: False)
    monkeypatch.setattr(Bundle, "init_from", None)
    site.bundle.settings = replace(site.bundle.settings, parent=ParentFile("elsewhere", ""))
    assert month() == old | set(new[0][:, 0].tolist())


@pytest.mark.parametrize("site", [{"steps": 0}], indirect=True)
@pytest.mark.parametrize("trainer", ["lightning", "transformers"])
def test_in_a_refresh_they_take_no_step_and_the_site_is_recorded(site, tmp_path, trainer):  # noqa: F811
    site.cutoff_at = 2
    if trainer == "lightning":
        assert not fit(site, lambda optimizer, _: LambdaLR(optimizer, lambda at: 1 / (1 + at))).rates
    else:
        assert not train(site, tmp_path)[1]
    assert (site.last().label.steps, site.last().label.weight) == (0, len(ROWS[0]))
