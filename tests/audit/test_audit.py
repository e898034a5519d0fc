"""One short scenario of the audit, and proof that its checks fail on a doctored record."""

import json
import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from audit import runner
from audit.checks import accuracy, arithmetic, conduct, violations
from audit.record import Record, read_metadata

pytestmark = [
    pytest.mark.skipif(not runner.can_run(), reason="needs user namespaces, iproute2 and nftables"),
    pytest.mark.xdist_group("audit"),
]


@pytest.fixture(scope="module")
def played(tmp_path_factory):
    folder = tmp_path_factory.mktemp("audit")
    assert runner.play("one-crash", folder / "one-crash", seed=0) == []
    return folder / "one-crash/fleet"


def test_promises_hold_through_a_crash_with_a_lost_disk(played):
    record = Record(played)
    assert violations(record) == []
    assert sum(len(machine.lives) for machine in record.machines) == 5
    assert record.corrections


def rewrite(paths, change):
    """Change models, and mend their digests as a faulty merge would."""
    manifest, tensors = read_metadata(paths[0], "skerry"), load_file(paths[0])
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

    rewrite(record.finals, drop)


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


def spend(record, part, after_s):
    """From that time on, the counters leave the sites only that part of the budget."""
    spent = dict.fromkeys(record.names, record.plan["sites"][0]["budget_bytes"] - record.plan["budget"][part])
    edit_log(record, lambda log: [each.update(sent_bytes=spent) for each in log["counters"] if each["time"] > after_s])


def step_in_a_pass(record):
    log(record, {"event": "trainer", "state": "aligning", "steps": 60}, {"event": "checkpoint", "steps": 61})


def name_no_correction(manifest, _):
    manifest["corrections"] = []


def edit_final(**fields):
    return lambda record: rewrite(record.finals, lambda manifest, _: manifest.update(fields))


def edit_correction(**fields):
    return lambda record: rewrite(record.finals, lambda manifest, _: manifest["corrections"][0].update(fields))


def claim_a_cut(record):
    edit_log(record, lambda facts: facts.update(faults=[]))
    edit_final(cut_short="a cell was dark")(record)


def blend_checkpoints(record):
    """As if a site had contributed a twentieth of a neighbour's model."""
    site, neighbour, *_ = (machine for machine in record.machines if len(machine.lives) == 1)
    other = load_file(max(neighbour.bundle.glob("state/checkpoints/*")))["weights/0.weight"]
    for path in site.bundle.glob("state/checkpoints/*"):
        label, tensors = read_metadata(path, "label"), load_file(path)
        tensors["weights/0.weight"] = 0.95 * tensors["weights/0.weight"] + 0.05 * other
        save_file(tensors, path, {"label": json.dumps(label)})


def forget_gradients(record):
    for path in record.folder.rglob("gradients.jsonl"):
        path.unlink()


def blunt(_, tensors):
    tensors["5.bias"] = tensors["5.bias"] + np.float32([9, 0, 0, 0])


def trail_the_average(record):
    """By just over 2 points, from the average itself: a blunted final model may still be far better than that."""
    average, wanted = load_file(record.averages[0]), accuracy.hits(record.averages[0]).mean() - 2
    for raised in np.geomspace(0.001, 100, 100):
        bias = average["5.bias"] + np.float32([raised, 0, 0, 0])
        rewrite(record.finals, lambda _, tensors, bias=bias: tensors.update(average, **{"5.bias": bias}))
        if accuracy.hits(record.finals[0]).mean() < wanted:
            return


def trail_a_twin(record):
    shutil.copytree(record.folder, record.folder.parents[1] / "calm-twin/fleet")
    rewrite(record.finals, blunt)


DOCTORS = {
    "spares_the_commit": lambda record: spend(record, "merge_bytes", 0),
    "spares_the_seal": lambda record: spend(record, "seal_bytes", min(e["time"] for e in record.events("averaged"))),
    "passes_take_no_steps": step_in_a_pass,
    "aligns_when_undisturbed": claim_a_cut,
    "cuts_are_named": edit_correction(passes=20, best_pass=20),
    "shapers_are_true": forget_gradients,
    "passes_are_true": edit_correction(passes=5000),
    "corrected": lambda record: rewrite(record.finals, nudge),
    "sealed_once": lambda record: log(record, {"event": "sealed", "correction": None, "cut_short": None}),
    "held_by_a_quorum": lose_copies,
    "judged": edit_final(judged_weight=1),
    "no_worse_than_its_average": trail_the_average,
    "no_worse_than_its_twin": trail_a_twin,
    "own_models": blend_checkpoints,
    "survivors_are_saved": lambda record: drop_events(record, "saved"),
    "identical": lambda record: rewrite(record.finals[-1:], nudge),
    "averaged": lambda record: rewrite(record.averages, nudge),
    "listed": lambda record: rewrite(record.finals, count_twice),
    "steps_count_once": lambda record: rewrite(record.finals, misstate_steps),
    "saved_is_kept": lose_copies,
    "saved_is_acknowledged": lambda record: log(record, {"event": "saved", "digest": "0" * 64, "keepers": ["s01"]}),
    "decided_on_two_copies": keep_one_copy,
    "held_is_durable": forget_at_restart,
    "told": drop_saved,
    "excluded_for_cause": lambda record: rewrite(
        record.finals, lambda manifest, _: manifest["excluded"].append({"site": "s09", "reason": "silent"})
    ),
    "decided_once": lambda record: log(record, {"event": "decided", "of": "s01", "digest": "0" * 64}),
    "resumed": go_back,
    "no_crashes": lambda record: log(record, {"event": "failed"}),
    "errors_stay_home": lambda record: log(record, {"event": "refused", "reason": conduct.ERROR}),
    "survivors_finish": lambda record: record.machines[0].final.unlink(),
    "within_budget": lambda record: edit_machine(
        record, lambda facts: facts.update(sent_bytes=record.plan["sites"][0]["budget_bytes"] + 1)
    ),
    "meter_misses_nothing": lambda record: edit_machine(record, lambda facts: facts.update(sent_bytes=10**7)),
}
MORE_DOCTORS = [
    ("saved_is_kept", drop_saved),
    ("identical", lambda record: rewrite(record.averages[-1:], nudge)),
    ("corrected", lambda record: rewrite(record.finals, name_no_correction)),
    ("shapers_are_true", edit_correction(shaped_by=["s00"], passes=100, best_pass=100)),
]


@pytest.mark.parametrize(("check", "doctor"), [*DOCTORS.items(), *MORE_DOCTORS])
def test_check_fails_on_a_doctored_record(played, tmp_path, check, doctor):
    folder = shutil.copytree(played, tmp_path / "doctored/fleet", ignore=shutil.ignore_patterns("*.sock"))
    doctor(Record(folder))
    assert any(line.startswith(f"{check}:") for line in violations(Record(folder)))
