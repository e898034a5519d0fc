"""A site that means something else by a column, category or class is refused, however its task reaches `read_rows`."""

import pytest

from skerry import read_rows
from skerry.data import agreement
from skerry.errors import BadInput, shareable
from skerry.tasks.loading import SiteInfo, load_task

TASK = """
import csv, functools, skerry

STATES = [state + "ped" * (state == "stop") for state in ("run", "stop")]

def build_model(): ...

def found(folder, column):
    with open(f"{{folder}}/a.csv") as file:
        return list(dict.fromkeys(row[column] for row in csv.DictReader(file)))

@functools.cache
def rows(folder):
    return skerry.read_rows(folder, "fault", {arguments})

def site_data(site):
    return rows(site.data)

site_heldout = site_data
"""
USUAL = "heat,state,fault\n1,run,ok\n2,stopped,worn\n"
ODD = "heat,state,fault\n2,stopped,worn\n1,run,ok\n"
STATED = 'features=["heat", "state"], '
OWN_STATES = STATED + 'categories={"state": found(folder, "state")}, classes=["ok", "worn"]'
OWN_CLASSES = STATED + 'categories={"state": STATES}, classes=found(folder, "fault")'
WRITTEN = 'categories={"state": STATES}, classes=["ok", "worn"]'


def task_and_site(folder, arguments, text):
    (folder / "task.py").write_text(TASK.format(arguments=arguments))
    (folder / "data").mkdir(exist_ok=True)
    (folder / "data/a.csv").write_text(text)
    agreement.forget()
    return load_task(folder / "task.py"), SiteInfo(0, 1, "north", str(folder / "data"), 0)


def provisioned(folder, arguments):
    task, site = task_and_site(folder, arguments, USUAL)
    return agreement.first_meaning(site.name, lambda: task.site_data(site)).for_bundle()


def start(folder, arguments, text, columns):
    task, site = task_and_site(folder, arguments, text)
    task.site_heldout(site)
    task.site_data(site)
    agreement.check_reads(site.name, columns)


@pytest.mark.parametrize(
    ("arguments", "text", "difference"),
    [
        (WRITTEN, USUAL.replace("heat", "pitch"), 'feature 1 is "pitch"'),
        (OWN_STATES, ODD, 'category 1 of state is "stopped"'),
        (OWN_CLASSES, ODD, 'class 1 of fault is "worn"'),
    ],
)
def test_the_odd_site_is_refused_and_its_words_stay_there(tmp_path, arguments, text, difference):
    columns = provisioned(tmp_path, arguments)
    start(tmp_path, arguments, USUAL, columns)
    with pytest.raises(BadInput, match=f"north has other.*{difference}") as refusal:
        start(tmp_path, arguments, text, columns)
    assert difference not in shareable(refusal.value)


@pytest.mark.parametrize(
    ("arguments", "text"),
    [(OWN_STATES, ODD), (OWN_STATES, USUAL.replace("run", "idle")), (OWN_CLASSES, USUAL.replace("worn", "bent"))],
)
def test_words_that_nobody_could_compare_must_stand_in_the_task(tmp_path, arguments, text):
    start(tmp_path, STATED + WRITTEN, ODD, [])
    with pytest.raises(BadInput, match="Make it a constant at the top of the task"):
        start(tmp_path, arguments, text, [])


def test_a_loop_that_joins_before_it_reads_is_checked_too(tmp_path):
    (tmp_path / "a.csv").write_text("heat,pitch,label\n1,2,0\n")
    agreement.check_reads("north", ["heat", "load"])
    with pytest.raises(BadInput, match="north has other feature columns"):
        read_rows(tmp_path)


@pytest.mark.parametrize("labels", [("1", "2", "3"), ("0", "2", "3"), ("run", "worn")])
def test_no_part_of_the_fleets_codes_passes_for_a_constant(tmp_path, labels):
    text = "heat,fault\n" + "".join(f"1,{label}\n" for label in labels)
    start(tmp_path, 'features=["heat"], classes=["0", "1", "2", "3", "run", "worn"]', text, [])
    with pytest.raises(BadInput, match="Make it a constant at the top of the task"):
        start(tmp_path, 'features=["heat"], classes=sorted(found(folder, "fault"))', text, [])
