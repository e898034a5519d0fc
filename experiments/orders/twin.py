"""A rehearsal that is paused and extended in mid-passes, or its twin. See journal/orders.md.

python experiments/orders/twin.py OUT PROGRESS BUDGET [options of `skerry local`]

With a PROGRESS over 1 no order is given.
"""

import json
import subprocess
import sys
import time
from pathlib import Path

from skerry.daemon.snapshot import read_snapshot

SKERRY = sys.executable, "-m", "skerry"
PAUSE_S = 30

out, progress, budget, *options = Path(sys.argv[1]), float(sys.argv[2]), *sys.argv[3:]
local = subprocess.Popen([*SKERRY, "local", Path(__file__).with_name("fleet.toml"), "--out", out, *options])
while local.poll() is None:
    snapshots = filter(None, map(read_snapshot, out.glob("sites/*/status.json")))
    if any(each.site.align and each.site.align.progress >= progress for each in snapshots):
        for command, *words in ["pause"], ["extend", "--by", "20 min", "--budget", budget], ["status"], ["resume"]:
            subprocess.run([*SKERRY, command, out / "observer", *words], check=True)
            time.sleep(PAUSE_S * (command == "pause"))
        break
    time.sleep(0.5)
local.wait()
subprocess.run([*SKERRY, "verify", out], check=False)
summary = json.loads((out / "summary.json").read_text())
print({key: summary[key] for key in ("passes", "cut_short", "max_bytes_sent", "budget_bytes", "balanced_accuracy")})
