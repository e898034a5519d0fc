"""One short scenario of the audit, and proof that its checks fail on a doctored record."""

import json
import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from audit import runner
from audit.checks import arithmetic, violations
from audit.checks.aligning import deadline
from audit.record import Record

pytestmark = [
    pytest.mark.skipif(not runner.can_run(), reason="needs user namespaces, iproute2 and nftables"),
    pytest.mark.xdist_group("audit"),
]


@pytest.fixture(scope="module")
def played(tmp_path_factory):
    folder = tmp_path_factory.mktemp("audit")
    assert runner.play("one-crash", folder, seed=0) == []
    return folder / "fleet"


def test_promises_hold_through_a_crash_with_a_lost_disk(played):
    record = Record(played)
    assert violations(record) == []
    assert sum(len(machine.lives) for machine in record.machines) == 5
    assert record.corrections


def rewrite(record, paths, change):
    """Change final models, and mend their digests as a faulty merge would."""
    manifest, tensors = json.loads(json.dumps(record.manifest)), load_file(record.finals[0])
    change(manifest, tensors)
    manifest["model_digest"] = arithmetic.model_digest(tensors)
    manifest["seal"] = arithmetic.seal(manifest)
    for path in paths:
        save_file(tensors, path, {"skerry": json.dumps(manifest)})


def nudge(_, tensors):
    tensors["0.weight"] = tensors["0.weight"].copy()
    tensors["0.weight"][0, 0] = np.nextafter(tensors["0.weight"][0, 0], np.float32(9))


def drop_saved(record):
    def drop(manifest, _):
        site = record.events("saved")[0]["site"]
        manifest["contributors"] = [entry for entry in manifest["contributors"] if entry["site"] != site]
        manifest["excluded"].append({"site": site, "reason": "silent"})

    rewrite(record, record.finals, drop)


def count_twice(manifest, _):
    manifest["contributors"].append(manifest["contributors"][0])


def misstate_steps(manifest, _):
    manifest["contributors"][0]["steps"] -= 1


def lose_copies(record):
    for path in list(record.machines[0].bundle.rglob("shelf.db*")) + list(record.machines[1].bundle.rglob("shelf.db*")):
        path.unlink()


def log(record, *events):
    machine = record.machines[0]
    with (machine.bundle / "events.jsonl").open("a") as file:
        file.writelines(json.dumps({"site": machine.site, **event}) + "\n" for event in events)


def go_back(record):
    log(record, {"event": "checkpoint", "steps": 9}, {"event": "resumed", "steps": 8})


def edit_machine(record, change, machine=None):
    path = (machine or record.machines[0]).bundle / "machine.json"
    facts = json.loads(path.read_text())
    change(facts)
    path.write_text(json.dumps(facts))


def keep_one_copy(record):
    for machine in record.machines[1:]:
        for path in list(machine.bundle.rglob("shelf.db*")):
            path.unlink()


def forget_at_restart(record):
    """A restart that finds no database of pieces, as if the pieces had never been synced.

    Not at the site that was wiped, whose last life may have held nothing to forget.
    """
    keeper = next(machine for machine in record.machines if len(machine.lives) == 1)
    next_life = {"first_event": 10**6, "found": "x"}
    edit_machine(record, lambda facts: facts["lives"].append(facts["lives"][-1] | next_life), keeper)


def drop_events(record, kind):
    for path in record.folder.rglob("events.jsonl"):
        path.write_text("".join(line for line in path.read_text().splitlines(True) if f'"event":"{kind}"' not in line))


def edit_log(record, change):
    path = record.folder / "log.json"
    facts = json.loads(path.read_text())
    change(facts)
    path.write_text(json.dumps(facts))


def spend_in_aligning(record):
    spent = dict.fromkeys(record.names, record.plan["sites"][0]["budget_bytes"] - record.plan["budget"]["merge_bytes"])
    edit_log(record, lambda facts: [reading.update(sent_bytes=spent) for reading in facts["counters"]])


def align_late(record):
    log(record, {"event": "aligning"}, {"event": "aligned", "time": deadline(record) + 3, "lineage": "", "rounds": 1})
    first = len(record.machines[0].history)
    edit_machine(
        record, lambda facts: facts["lives"].append(facts["lives"][-1] | {"first_event": first, "ended": 1e12})
    )


def step_in_a_pass(record):
    log(record, {"event": "trainer", "state": "aligning", "steps": 60}, {"event": "checkpoint", "steps": 61})


def name_no_correction(manifest, _):
    manifest["corrections"] = []
    for entry in manifest["contributors"]:
        entry["correction"] = None


def rename_correction(manifest, _):
    manifest["contributors"][0]["correction"] = "0" * 16


DOCTORS = {
    "ends_in_time": align_late,
    "spares_the_commit": spend_in_aligning,
    "passes_take_no_steps": step_in_a_pass,
    "aligns_when_undisturbed": lambda record: rewrite(record, record.finals, name_no_correction),
    "corrections_are_listed": lambda record: rewrite(record, record.finals, rename_correction),
    "corrections_are_carried": lambda record: rewrite(record, record.finals, name_no_correction),
    "survivors_are_saved": lambda record: drop_events(record, "saved"),
    "identical": lambda record: rewrite(record, record.finals[-1:], nudge),
    "averaged": lambda record: rewrite(record, record.finals, nudge),
    "listed": lambda record: rewrite(record, record.finals, count_twice),
    "steps_count_once": lambda record: rewrite(record, record.finals, misstate_steps),
    "saved_is_kept": lose_copies,
    "saved_is_acknowledged": lambda record: log(record, {"event": "saved", "digest": "0" * 64, "keepers": ["s01"]}),
    "decided_on_two_copies": keep_one_copy,
    "held_is_durable": forget_at_restart,
    "told": drop_saved,
    "excluded_for_cause": lambda record: rewrite(
        record, record.finals, lambda manifest, _: manifest["excluded"].append({"site": "s09", "reason": "silent"})
    ),
    "decided_once": lambda record: log(record, {"event": "decided", "of": "s01", "digest": "0" * 64}),
    "resumed": go_back,
    "no_crashes": lambda record: log(record, {"event": "failed"}),
    "survivors_finish": lambda record: record.machines[0].final.unlink(),
    "within_budget": lambda record: edit_machine(
        record, lambda facts: facts.update(sent_bytes=record.plan["sites"][0]["budget_bytes"] + 1)
    ),
    "meter_misses_nothing": lambda record: edit_machine(record, lambda facts: facts.update(sent_bytes=10**7)),
}


@pytest.mark.parametrize(("check", "doctor"), [*DOCTORS.items(), ("saved_is_kept", drop_saved)])
def test_check_fails_on_a_doctored_record(played, tmp_path, check, doctor):
    folder = shutil.copytree(played, tmp_path / "fleet", ignore=shutil.ignore_patterns("*.sock"))
    doctor(Record(folder))
    assert any(line.startswith(f"{check}:") for line in violations(Record(folder)))
