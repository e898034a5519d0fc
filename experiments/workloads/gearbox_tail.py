"""A small `gearbox` with 200 faults whose frequencies follow Zipf's law, at small and uneven sites."""

import numpy as np

from skerry.workloads import gearbox

gearbox.FAULTS, gearbox.CAUSES, gearbox.ROWS_SIGMA = 200, 1, 0.6
gearbox.draw_labels = lambda mix, count, rng, _: rng.choice(len(mix), count, p=mix)  # held-out rows have the tail too


class Farm(gearbox.Farm):
    makes, makes_a_site, median_rows = 8, 2, 150

    def draw_site(self, rng):
        super().draw_site(rng)
        mix = rng.lognormal(0, 1, gearbox.FAULTS) / (1 + np.arange(gearbox.FAULTS))
        self._fault_mix = mix / mix.sum()


site_data, site_heldout, heldout = gearbox.data_hooks(Farm, 100, 20_000)


def build_model():
    return gearbox.build_model(width=96, depth=2)
