"""A transformer of 10M parameters."""

from experiments.size.tasks import scaled

ANY_CLASS_ANYWHERE = True
site_data, site_heldout, heldout = scaled.records(9)


def build_model():
    return scaled.Tagger(width=448)
