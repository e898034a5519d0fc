"""Shows that no site of a built-in workload is taken for an outlier, and how near any comes.

Usage: python experiments/structure/honest_skew.py SITES SEED WORKLOAD...
Each site measures its first batches, and is judged by the panel as in a run.
"""

import sys
from itertools import islice

from skerry.data.batches import shuffled
from skerry.learning.statistics import panel
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.scaling.readings import Readings
from skerry.tensors.scales import is_identity

count, seed = map(int, sys.argv[1:3])
for name in sys.argv[3:]:
    task, profiles = load_task(f"skerry.tasks.{name}"), []
    for index in range(count):
        readings = Readings(islice(shuffled(task.site_data(SiteInfo(index, count, "", "", seed)), 32, [index]), 32))
        measured = {str(place): (each.measures, each.measures.roomy) for place, each in readings.columns.items()}
        parts, with_far = panel.summed_up(measured)
        profiles.append(panel.Profile(index, 32, parts, far=with_far))
    judges, far = panel.Panel(), {}
    judges.add(profiles)
    for panel.FAR_SPREADS in (12, 6, 3):
        far[panel.FAR_SPREADS] = sum(judges.far_column(each) is not None for each in profiles)
    panel.FAR_SPREADS, size_bytes = 12, max(sum(map(len, each.parts.values())) for each in judges.profiles)
    scales = {at: panel.pooled(judges.voters(), str(at), each.size).scales() for at, each in readings.columns.items()}
    raw = [at for at, each in scales.items() if not is_identity(each)]
    having = sum(bool(each.far) for each in profiles)
    print(f"{name}: sites past so many spreads {far}, {having} with far values, {size_bytes} B, raw {raw}")
