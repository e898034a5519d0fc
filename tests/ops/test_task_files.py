"""A site runs the task's files as they were provisioned, though bundles are copied over each other."""

import shutil
import subprocess
import sys

import pytest

from skerry.errors import BadInput
from skerry.trainer.initial import site_task

JOIN = """
import sys
sys.path.insert(0, sys.argv[1] + "/task")
import labels
from skerry.fleet.bundle import Bundle
Bundle.open(sys.argv[1]).check_task()
print(labels.MONTH)
"""


@pytest.fixture
def site(project, tmp_path):
    """In January `labels` was a package, and in February it is one file."""
    task, package = project.folder / "task.py", project.folder / "labels"
    task.write_text(f"{task.read_text()}\nfrom labels import MONTH\n")
    package.mkdir()
    for module, month in ((package / "__init__.py", "january"), (package.with_suffix(".py"), "february")):
        module.write_text(f"MONTH = {month!r}\n")
        subprocess.run(
            [sys.executable, "-m", "skerry", "provision", project.fleet, "--out", project.out],
            check=True,
            capture_output=True,
        )
        shutil.copytree(project.site("north"), tmp_path / "north", dirs_exist_ok=True)
        shutil.rmtree(package, ignore_errors=True)
    return tmp_path / "north"


def test_last_months_code_makes_way_and_a_program_that_has_imported_it_is_stopped(project, site):
    assert not (project.site("north") / "task/labels").exists()
    first, second = (subprocess.run([sys.executable, "-c", JOIN, site], capture_output=True, text=True) for _ in "12")
    assert "was not provisioned" in first.stderr and not first.stdout
    assert second.stdout == "february\n"
    assert [path.read_text() for path in site.glob("unlisted/*/labels/__init__.py")] == ["MONTH = 'january'\n"]


@pytest.mark.parametrize("is_missing", [False, True])
def test_a_bundle_that_was_copied_in_part_is_refused(project, is_missing):
    (project.folder / "codes.json").write_text("[1]")
    project.add("run", 'files = ["codes.json"]')
    project.provision()
    codes = project.site("north") / "task/codes.json"
    codes.unlink() if is_missing else codes.write_text("[0]")
    with pytest.raises(BadInput, match=r"codes\.json is missing, or is not the file"):
        site_task(project.bundle("north"))
