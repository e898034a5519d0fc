"""`task`, with rows enough that a score does not hang on which of them steer, or on which a pass draws."""

from tests.trainer.task import CONTRACT, build_model, build_optimizer, loss, rows, site_heldout  # noqa: F401


def site_data(site):
    return rows(site.index, 4000 + 500 * site.index)
