"""`task`, with rows enough that a score does not hang on which of them steer, or on which a pass draws."""

from tests.trainer.task import CONTRACT, build_model, build_optimizer, loss, rows, site_heldout  # noqa: F401


def site_data(site):
    """Each site lacks a class, so no model is good unless both have taught it."""
    features, labels = rows(site.index, 6000 + 500 * site.index)
    return features[labels != site.index], labels[labels != site.index]
