"""Follows docs/scada.md, with the page's own files and commands, on exports that the test makes."""

import gzip
import re
import shlex
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np

from skerry.verify.verify import verify
from tests.report.test_page import Page

PAGE = Path(__file__).parents[2] / "docs" / "scada.md"
READINGS = 2000


def write_exports(folder, head, month, seed, mean_wind, mean_air):
    """Two turbines, in two files. The oil follows the air and the load with a lag, and the sensor adds 0.5 °C."""
    rng, lines = np.random.default_rng(seed), []
    winds, oils = np.full(2, mean_wind), np.full(2, 45.0)
    for tick in range(READINGS):
        winds = np.abs(winds + 0.1 * (mean_wind - winds) + rng.normal(0, 1.2, 2))
        air = mean_air + 4 * np.sin(tick / 23)
        powers = 3000 * np.clip(winds / 12, 0, 1) ** 3
        oils += (30 + 0.8 * air + powers / 120 - oils) / 4
        time = f"{datetime(2026, month, 1, tzinfo=UTC) + timedelta(minutes=10 * tick):%Y-%m-%d %H:%M}"
        for turbine, (wind, power, oil) in enumerate(zip(winds, powers, oils + rng.normal(0, 0.5, 2), strict=True)):
            power_text = "" if rng.random() < 0.01 else f"{power:.0f}"
            lines.append(
                f"{time},WTG0{turbine},{wind:.1f},{power_text},{min(1600, 180 * wind):.0f},{air:.1f},{oil:.1f}\n"
            )
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"early-{month}.csv.gz").write_bytes(gzip.compress("".join(head + lines[:READINGS]).encode()))
    (folder / f"late-{month}.csv").write_text("".join(head + lines[READINGS:]), "utf-8")


def test_the_page_leads_to_a_model_of_raw_readings_that_is_signed_off_in_the_second_month(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    blocks = re.findall(r"```\w+\n(.*?)```", PAGE.read_text("utf-8"), re.DOTALL)
    export, roster, task, fleet, march, parent, april, use = blocks
    for name, text in {"sites.csv": roster, "task.py": task, "use.py": use}.items():
        (tmp_path / name).write_text(text, "utf-8")

    def run(*command):
        done = subprocess.run([sys.executable, *command], cwd=tmp_path, capture_output=True, text=True, check=False)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    for month, text, commands in ((3, fleet, march), (4, fleet.replace('"march"', '"april"') + parent, april)):
        (tmp_path / "fleet.toml").write_text(text, "utf-8")
        for index, line in enumerate(roster.splitlines()[1:]):
            folder, head = tmp_path / line.split(",")[1], export.splitlines(True)[:3]
            write_exports(folder, head, month, 4 * (month - 3) + index, 6.0 + index, 6.0 + 4 * month - 5 * index)
        for line in commands.splitlines():
            run("-m", *shlex.split(line))
    assert float(re.search(r"off by ([\d.]+)", run("use.py"))[1]) < 1.0  # the sensor is off by 0.4, a constant by 3
    verdict = verify(tmp_path / "april")
    assert [each.status for each in verdict.use] == ["passed"] * 2 and not verdict.unjudged
    assert sum(0.4 < x.low < x.final < x.high < 1.5 and x.parent < 3 for x in verdict.scorecard.sites) == 4
    assert "The sites" in Page(tmp_path / "april").plots
