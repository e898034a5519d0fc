"""Writes a built-in workload as a task file, with bad sites and, if asked, a smaller model."""

from pathlib import Path

SMALL = {
    "echoes": "16, 3",
    "flags": "32, 3",
    "gearbox": "96, 2",
    "loads": "96, 2",
    "logbooks": "32",
    "modes": "32, 2",
    "narrow_gearbox": "96, 2",
    "provinces": "48, 3",
    "pumps": "96, 2",
    "signals": "96, 2",
    "temperatures": "32, 1",
    "tones": "96",
    "wakes": "96, 2",
}
TEXT = """\
from skerry.workloads import {workload} as sound
from skerry.workloads.spoiling import spoiled

heldout = sound.heldout
site_data, site_heldout = (spoiled(each, "{kind}", {share}) for each in (sound.site_data, sound.site_heldout))


def build_model():
    return sound.build_model({size})
"""


def write_task(folder: Path, workload: str, kind: str, share: float, *, is_small: bool) -> Path:
    size = SMALL.get(workload, "") if is_small else ""
    path = folder / f"{workload}_{kind}.py"
    path.write_text(TEXT.format(workload=workload, kind=kind, share=share * (kind != "none"), size=size))
    return path
