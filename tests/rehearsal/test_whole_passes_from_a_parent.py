"""Whole passes on real nodes keep a fault that only last month's rows have, and learn a new one."""

import runpy
import shlex
import sys

import pytest

from skerry.learning.kept import Keeping
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.loading import SiteInfo, load_task
from tests.rehearsal.rehearsals import Rehearsal, failed
from tests.rehearsal.test_absent_faults import LOOP, TASK, recalls, write_parent
from tests.rehearsal.test_whole_passes import FLEET


def keep_last_months_rows(folder, sites):
    folder.mkdir()
    (path := folder / "task.py").write_text(TASK + "MONTH = 0")
    for site in (SiteInfo(index, sites, f"site-{index}", "", 0) for index in range(sites)):
        model, data = (task := load_task(path)).build_model(), task.site_data(site)
        task.objective(model, data)
        gradients = TaskGradients(task, model, data, site, keeping=Keeping(folder / site.name / "kept/last.pt"))
        assert not (gradients.problem or gradients.keep_rows())


@pytest.mark.parametrize("trainer", ["task", "loop"])
def test_the_final_model_knows_both(tmp_path, trainer):
    """Sites take too few steps to learn the new fault. An average that knew it might rightly ship as it is."""
    (path := tmp_path / "task.py").write_text(TASK)
    (tmp_path / "loop.py").write_text(LOOP)
    keep_last_months_rows(tmp_path / "last", 8)
    write_parent(task := runpy.run_path(str(path)), parent := tmp_path / "last/site-0/final.safetensors")
    command = shlex.join([sys.executable, str(tmp_path / "loop.py"), str(path)]) + " {index} loop"
    fleet = FLEET | {
        "run": {"task": str(path), "budget": "50 models"},
        "training": {"steps": 4, "init_from": str(parent)},
    }
    run = Rehearsal(tmp_path, [], ["--loop", command] * (trainer == "loop"), sites=8, duration="60s", **fleet)
    assert run.process.returncode == 0 and not failed(run.out), run.process.stderr
    average, final = (recalls(task, run.out / f"sites/site-0/{name}.safetensors") for name in ("average", "final"))
    assert average[3] < 50 and final[3] > 90
    assert final[1] > recalls(task, parent)[1] - 5 > 90 and final[0] > 98 and final[2] > 95
