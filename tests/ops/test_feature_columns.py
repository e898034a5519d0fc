"""A site whose columns differ from the fleet's never trains, whether `provision` can see the sites' files or not."""

import pytest

from tests.ops.projects import SITES, skerry
from tests.trainer.sites import wait_until

TASK = """
import skerry
from torch import nn

def build_model():
    return nn.Linear(3, 2)

def site_data(site):
    return skerry.read_rows(site.data, label="fault", features={features})
"""
USUAL = "gear_temp,rpm,wind"
FILES_ORDER = 'open(site.data).readline().split(",")[:-1]'


@pytest.fixture(autouse=True)
def own_cache(tmp_path_factory, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))


def use_files(project, features):
    (project.folder / "task.py").write_text(TASK.format(features=features))
    roster = project.folder / "sites.csv"
    header, *lines = roster.read_text().splitlines()
    lines = [f"{line},{project.folder / name}.csv" for name, line in zip(SITES, lines, strict=True)]
    roster.write_text("\n".join([f"{header},data", *lines]))


def write_files(project, north, others=USUAL):
    for name in SITES:
        header = north if name == "north" else others
        rows = "9,60,1500,0\n5,61,900,1\n" if header.startswith("wind") else "60,1500,9,0\n61,900,5,1\n"
        text = f"{header},fault\n" + rows * 100 + "61,9"
        (project.folder / f"{name}.csv").write_text(text)


def unwrapped(*arguments, **options):
    """Where a line breaks depends on the length of the test's path."""
    return " ".join(skerry(*arguments, **options).split())


def doctors_word(project, name):
    project.start(name, "-m", "skerry", "doctor", "--json", "--wait", "1 s")
    return project.wait(name, status=1)


@pytest.mark.parametrize(("features", "north"), [(None, "rpm,temp_gear,wind"), (FILES_ORDER, "rpm,gear_temp,wind")])
def test_a_rehearsal_names_the_odd_site(project, features, north):
    use_files(project, features)
    write_files(project, north)
    message = 'differ at north: at north, feature 1 is "rpm", where the fleet\'s is "gear_temp"'
    assert message in unwrapped("local", project.fleet, "--out", project.folder / "run", status=2)


def test_the_odd_node_never_trains_and_the_others_do(project):
    use_files(project, None)
    write_files(project, "rpm,temp_gear,wind")
    project.set(start="in 0 s", duration="1 h")
    project.provision()
    assert "north has other feature columns than the fleet" in doctors_word(project, "north")
    for name in SITES:
        project.start(name)
    wait_until(lambda: all((project.site(name) / "status.json").exists() for name in SITES), "the nodes")
    wait_until(lambda: "other feature columns" in (project.folder / "north.log").read_text(), "the refusal")
    wait_until(lambda: project.status("east")["trainer"]["steps"], "a step")
    assert project.status("north")["trainer"]["steps"] == 0
    assert "half-written last lines" in unwrapped("status", project.site("east"))


@pytest.mark.parametrize(
    ("features", "header", "expected"),
    [
        (None, USUAL, "Pass features=['gear_temp', 'rpm', 'wind']"),
        (None, "x1,x2,x3", "200 training rows"),
        (
            '{"heat": "t" if site.index == 0 else "gear_temp", "rpm": "rpm", "wind": "wind"}',
            "wind,t,rpm",
            "200 training",
        ),
        ('["rpm", "wind", "gear_temp"][:: 1 if site.index else -1]', USUAL, "other feature columns"),
    ],
)
def test_files_that_provision_cannot_see(project, features, header, expected):
    use_files(project, features)
    model = "skerry.Standardized(nn.Linear(3, 2), features=[(0, 100), (0, 2000), (0, 25)])"  # as unseen raw rows need
    (task := project.folder / "task.py").write_text(task.read_text().replace("nn.Linear(3, 2)", model))
    project.provision()
    write_files(project, header)
    status = 0 if expected.startswith("200") else 1
    assert expected in unwrapped("doctor", project.site("north"), "--wait", "1 s", status=status)


def test_the_task_may_read_through_an_installed_library(project, tmp_path_factory, monkeypatch):
    installed = tmp_path_factory.mktemp("installed")
    (installed / "northwake.py").write_text("import skerry\nload = lambda path: skerry.read_rows(path, 'fault')\n")
    monkeypatch.syspath_prepend(installed)
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    use_files(project, None)
    task = (
        TASK.partition("    return skerry.read_rows")[0]
        + "    import northwake\n    return northwake.load(site.data)\n"
    )
    (project.folder / "task.py").write_text(task)
    write_files(project, "rpm,temp_gear,wind")
    project.provision()
    assert "north has other feature columns than the fleet" in doctors_word(project, "north")
