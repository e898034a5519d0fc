"""A run without aligning has no seal, so its sites score the final model afterwards."""

import shlex
import sys

from tests.rehearsal.months import Month

LOOP = """
import runpy, sys, types
import skerry, torch

task = runpy.run_path(f"{sys.argv[1]}/task.py")
data = task["site_data"](types.SimpleNamespace(data=f"{sys.argv[1]}/farm-{sys.argv[2]}.csv"))
model = task["build_model"]()
optimizer = torch.optim.Adam(model.parameters(), 0.003)
with skerry.join("bundle/", model, optimizer, rows=len(data)) as run:
    for features, labels in run.batches(torch.utils.data.DataLoader(data, 32, shuffle=True)):
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(features), labels).backward()
        optimizer.step()
    run.final_model()
"""


def test_a_task_is_scored_on_both_sets_of_rows_and_a_loop_on_the_held_out_ones(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (tmp_path / "loop.py").write_text(LOOP)
    loop = shlex.join([sys.executable, str(tmp_path / "loop.py"), str(tmp_path / "month-2")]) + " {index}"
    fleet = {"sites": [f"farm-{index}" for index in range(4)], "shares": (0.1, 0.1, 0.1), "merge": {"align": False}}
    (first := Month(tmp_path, 1, **fleet)).check_scorecard()
    Month(tmp_path, 2, parent=first, options=["--loop", loop], **fleet).check_scorecard(["heldout"])
