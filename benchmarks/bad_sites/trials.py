"""How many sound sites a private trial clears, and how many with shuffled targets, from the initial weights.

python -m benchmarks.bad_sites.trials tiny pumps
"""

import argparse
import tempfile
from pathlib import Path

from benchmarks.bad_sites.tasks import write_task
from skerry.lab.simulate.fleet import use_one_core
from skerry.lab.simulate.trial import Trial, set_up
from skerry.merge.align.contradiction import Finding
from skerry.passes.source.private_trial import PrivateTrial


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--sites", type=int, default=6, help="that are tried, of 120")
    options = parser.parse_args()
    use_one_core()
    with tempfile.TemporaryDirectory() as folder:
        for workload in options.workloads:
            for kind in "none", "shuffled":
                path = write_task(Path(folder), workload, kind, 1.0, is_small=True)
                setup, cleared = set_up(Trial(str(path), 120, seed=1)), 0
                for site in map(setup.info, range(options.sites)):
                    trial = PrivateTrial(setup.gradients(setup.initial, setup.data(site), site))
                    cleared += trial.clears(Finding("unrelated", 2.0), setup.training.least_rows)
                print(f"{workload:15} {kind:9} cleared={cleared}/{options.sites}", flush=True)


if __name__ == "__main__":
    main()
