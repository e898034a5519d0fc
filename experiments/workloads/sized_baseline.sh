#!/bin/sh
# `skerry baseline` on 200 sites, for one width and depth of a workload. Usage: sized_baseline.sh TASK WIDTH DEPTH
set -e
cd "$(mktemp -d)"
cat > task.py <<END
from skerry.tasks import $1 as workload
from skerry.tasks.$1 import heldout, site_data

def build_model():
    return workload.build_model($2, $3)
END
cat > fleet.toml <<END
[run]
name = "sizes"
task = "task.py"
duration = "1 h"
budget = "5 models"
[link]
up = "2 Mbit/s"
down = "2 Mbit/s"
round_trip = "1 s"
[sites]
count = 200
END
echo "$* $(skerry baseline fleet.toml --threads "${THREADS:-2}" --json | tr -d ' \n' | cut -c1-330)"
