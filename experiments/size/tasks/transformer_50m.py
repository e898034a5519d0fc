"""A transformer of 50M parameters."""

from experiments.size.tasks import scaled

ANY_CLASS_ANYWHERE = True
site_data, site_heldout, heldout = scaled.records(46)


def build_model():
    return scaled.Tagger(width=1024)
