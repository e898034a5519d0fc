"""Where a site's bytes go in whole passes: the shipped plan, order, seating and ledger, with the plan's payloads.

    python -m experiments.visits.spending WIDTH SITES MODELS [NAME=VALUE ...]

The model is `gearbox` at that width: 256, 768 and 1760 give 1M, 10M and 50M parameters. Names are those of `Split`.
Nothing is learned, and nothing fails. See journal/useful-bytes.md.
"""

import json
import sys
from collections import Counter, defaultdict
from functools import partial
from types import SimpleNamespace
from unittest import mock

from skerry.fleet.cells import Topology
from skerry.formats.plan import SitePlan
from skerry.formats.visit_messages import Baton
from skerry.lab.simulate.whole.ledger import Ledger
from skerry.lab.simulate.whole.passes import _Run
from skerry.merge.align.visits import course, shifts
from skerry.merge.align.visits.dealing import owed_bytes
from skerry.merge.align.visits.seating import Dealer
from skerry.merge.align.whole.losses import Loss
from skerry.merge.align.whole.steering import Reading, Steering
from skerry.passes.judge.pass_record import PassRecord
from skerry.planning.costs import Costs
from skerry.planning.forecast import forecast
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest, Split
from skerry.tasks.loading import load_task
from skerry.tasks.model import initial_model, layout_of
from skerry.tensors.cutting import block_shapes, runs
from skerry.workloads import gearbox

RATE_BYTES_S, ROUND_TRIP_S, OVERHEAD_BYTES = 250e3, 1.2, 60


class Spending(_Run):
    def __init__(self, plan):
        self._plan, self._cells, self._deaths, self._spared = plan.align.visits, plan.cells, {}, {}
        costs = Costs.of(plan.sites, plan.cells, ROUND_TRIP_S, OVERHEAD_BYTES)
        self._ledger = Ledger(costs, plan.align.allowance_bytes - self._plan.closing_bytes)
        self._outage = SimpleNamespace(
            away=lambda _: (),
            stakes=SimpleNamespace(untaught=lambda _: 0, may_miss=0.1, has_own_classes=lambda _: False),
        )
        self._readings = dict.fromkeys(range(len(plan.sites)), Reading(1000, withheld=Loss(1, 1), average=Loss(2, 1)))
        shapes = (
            each for tensor in plan.layout.own_tensors for each in block_shapes(tensor.shape, self._plan.settings)
        )
        self._sizes = list(map(sum, runs((rows * columns for rows, columns in shapes), self._plan.settings)))
        self.course, self.steering = course.first(self._plan, len(plan.cells)), Steering()
        self._dealer = Dealer(self._plan, plan.sites, Topology(plan.cells), self._sizes)
        self._baton, self.useful = Baton(0, self.course), Counter()

    def _pass(self, cell, senders, lots):
        ledger, plan = self._ledger, shifts.sized(self._plan, self._baton)
        self.useful.update(gradients=len(senders) * plan.gradient_bytes, changes=len(senders) * plan.change_bytes)
        for lot in lots:
            share = sum(self._sizes[part] for part in lot.parts) / sum(self._sizes)
            keepers, change_bytes = lot.owners[: 1 + plan.is_standing], round(share * plan.change_bytes)
            for site in senders:
                ledger.send("up", site, keepers[0], round(share * plan.gradient_bytes))
            ledger.spread(lot, senders, change_bytes, owed_bytes(plan, share))
            ledger.keep_views(lot, keepers, cell, senders, change_bytes, round(share * self._plan.change_bytes))
            ledger.keep_state(lot, keepers, round(share * plan.state_bytes), round(share * plan.total_bytes))


def main(width, sites, models, *changes):
    with mock.patch.object(gearbox, "build_model", partial(gearbox.build_model, int(width))):
        layout = layout_of(initial_model(load_task("skerry.workloads.gearbox"), 0, None))
    site = SitePlan("", "", round(float(models) * layout.model_bytes), RATE_BYTES_S, RATE_BYTES_S)
    split = Split(**{name: json.loads(value) for name, value in (each.split("=") for each in changes)})
    link = {"round_trip_s": ROUND_TRIP_S, "packet_overhead_bytes": OVERHEAD_BYTES, "duration_s": 72 * 3600}
    plan = plan_for(
        PlanRequest(name="", sites=(site,) * int(sites), layout=layout, initial_digest="", split=split, **link)
    )
    run, records = Spending(plan), defaultdict(PassRecord)
    while run.visit(records):
        pass
    ledger, each_bytes = run._ledger, layout.model_bytes * int(sites)
    print(f"{run.course.passes} passes of {plan.align.passes(len(plan.cells))} planned, in {len(plan.cells)} cells")
    print("useful", {name: round(each / each_bytes, 2) for name, each in run.useful.items()})
    print("billed", {name: round(each / each_bytes, 2) for name, each in ledger.by_purpose.items()})
    print("unspent", round((ledger.allowance_bytes - ledger.spent.mean()) / layout.model_bytes, 2))
    print(
        "planned", {name: round(each / layout.model_bytes, 2) for name, each in forecast(plan).bytes_by_purpose.items()}
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
