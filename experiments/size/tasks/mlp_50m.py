"""`gearbox` at 50M parameters."""

from experiments.size.tasks import scaled
from skerry.workloads import gearbox

ANY_CLASS_ANYWHERE = True
site_data, site_heldout, heldout = scaled.windows(46)


def build_model():
    return gearbox.build_model(width=1760)
