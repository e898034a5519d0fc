"""Shows that no site of a built-in workload is taken for an outlier, and how near any comes.

Usage: python experiments/structure/honest_skew.py SITES SEED WORKLOAD...
Each site screens its first batches, and is judged by the panel as in a run.
"""

import sys
from itertools import islice

from skerry.data.batches import shuffled
from skerry.learning.statistics import panel
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.scaling.screen import Screen
from skerry.tensors.scales import is_identity

count, seed = map(int, sys.argv[1:3])
for name in sys.argv[3:]:
    task, profiles, screens, wild = load_task(f"skerry.tasks.{name}"), [], [], 0
    for index in range(count):
        screen = Screen()
        screen.measuring = True
        batches = shuffled(task.site_data(SiteInfo(index, count, "", "", seed)), 32, [index])
        for batch in islice(batches, 32):
            screen(batch)
        parts = {str(place): panel.packed(columns.moments) for place, columns in screen.columns.items()}
        profiles.append(panel.Profile(index, 32, parts))
        screens.append((screen, islice(batches, 32)))
    judges, far = panel.Panel(), {}
    judges.add(profiles)
    for screen, batches in screens:
        screen.measuring = False
        for place, columns in screen.columns.items():
            screen.fleet_spreads[place] = panel.pooled(judges.profiles, str(place), columns.size).spread
        wild += sum(screen(batch) is not batch for batch in batches)
    for panel.FAR_SPREADS in (12, 6, 3):
        far[panel.FAR_SPREADS] = sum(judges.far_column(each) is not None for each in profiles)
    panel.FAR_SPREADS, size_bytes = 12, max(sum(map(len, each.parts.values())) for each in judges.profiles)
    scales = {at: panel.pooled(judges.voters(), str(at), each.size).scales() for at, each in screen.columns.items()}
    raw = [at for at, each in scales.items() if not is_identity(each)]
    print(f"{name}: sites past so many spreads {far}, {wild} of {32 * count} batches wild, {size_bytes} B, raw {raw}")
