"""`gearbox`, where a site has one make and about five of the faults. So 16 sites know an eighth of what there is.

Held-out rows have their site's own mix of faults, since many a pair of a make and a fault occurs at no site.
"""

import numpy as np

from skerry.workloads import gearbox
from skerry.workloads.workload import Arrays, data_hooks

build_model = gearbox.build_model


class NarrowFarm(gearbox.Farm):
    makes_a_site, label_alpha = 1, 0.04

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        return super().draw_rows(count, rng, False)


site_data, site_heldout, heldout = data_hooks(NarrowFarm, gearbox.SITE_HELDOUT_ROWS, gearbox.HELDOUT_ROWS)
