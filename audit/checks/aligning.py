"""What docs/aligning.md promises: the stage keeps to its time and its bytes, takes no step, and is in the manifest."""

import math

import numpy as np
from safetensors import SafetensorError
from safetensors.numpy import load_file

from audit.checks import arithmetic
from audit.record import read_metadata

LATE_S = 2  # allowed for a busy machine, and for the error of the run's clock


def deadline(record):
    """When aligning must end, as a Unix time."""
    ordered = [event["cutoff_s"] for event in record.events("finish_ordered")]
    return record.plan["start_unix_s"] + max(ordered or [record.plan["cutoff_s"]]) + record.align["duration_s"]


def ends_in_time(record):
    """A site that is up at the plan's deadline stops aligning by then, with or without a quorum or a trainer."""
    for machine in record.machines:
        for life in machine.lives:
            if not any(event["event"] == "aligning" for event in life["events"]):
                continue
            due = deadline(record) + LATE_S
            for began, ended in life.get("pauses", []):
                due = max(due, ended + LATE_S) if began < due else due
            stops = [
                event["time"]
                for event in life["events"]
                if event["event"] in ("aligned", "failed", "stopped")
                or (event["event"] == "decided" and event["of"] == machine.site)
            ]
            stopped = min([*stops, life.get("ended", life["events"][-1]["time"])])
            if stopped > due:
                yield f"{machine.site} was still aligning {stopped - deadline(record):.1f} s after the deadline"


def spares_the_commit(record):
    """By the kernel's count, every site still has the commit's bytes and the last reserve when the commit begins."""
    if not record.align or not record.counters:
        return
    began = min([deadline(record), *(event["time"] for event in record.events("frozen"))])
    sent = [reading for reading in record.counters if reading["time"] < began][-1]["sent_bytes"]
    held_bytes = record.plan["budget"]["merge_bytes"] + record.plan["budget"]["last_reserve_bytes"]
    for site in record.plan["sites"]:
        if (left := site["budget_bytes"] - sent[site["name"]]) < held_bytes:
            yield f"{site['name']} began the commit with {left} bytes, and the plan holds back {held_bytes}"


def passes_take_no_steps(record):
    """Until it next loses its disk, a site that has begun aligning reports the same steps in every event."""
    for machine in record.machines:
        steps = None
        for life in machine.lives:
            steps = steps if life["disk"] == "intact" else None
            for event in life["events"]:
                if steps is None and event["event"] == "trainer" and event["state"] == "aligning":
                    steps = event["steps"]
                elif steps is not None and event.get("steps", 0) > steps:
                    yield f"{machine.site} began aligning with {steps} steps: {event}"


def aligns_when_undisturbed(record):
    """So that no scenario passes merely because its fleet never aligned."""
    ended = min(event["time"] for event in record.events("frozen")) - record.plan["start_unix_s"]
    if record.align and not any(fault["elapsed_s"] < ended for fault in record.faults):
        carried = {entry.get("correction") for entry in record.contributors.values() if entry.get("correction")}
        if len(carried) != 1 or not record.corrections[0]["passes"]:
            yield f"the corrections are {record.corrections}"


def corrections_are_listed(record):
    """The manifest lists just the corrections that are carried, and each is the end of some site's log of rounds."""
    listed = {entry["id"]: entry for entry in record.corrections}
    carried = {entry.get("correction") for entry in record.contributors.values()} - {None}
    if carried != set(listed) or len(listed) != len(record.corrections):
        yield f"contributors carry {carried}, and the manifest lists {record.corrections}"
    rounds = {event["lineage"]: event["rounds"] for event in record.events("aligned")}
    for entry in listed.values():
        # A salvage carries the stuck run's corrections. A round to which nobody added counts as no pass.
        if record.align and not entry["best_pass"] <= entry["passes"] < rounds.get(entry["id"], 0):
            yield f"no site ended its aligning with {entry}"
        if entry["best_pass"] and entry["loss_before"] is not None and entry["loss_after"] > entry["loss_before"]:
            yield f"the fleet kept a pass that did harm: {entry}"


def corrections_are_carried(record):
    """Of all the models on a site's disks, its contribution is nearest to one with the correction that it names."""
    if not record.align:
        return
    for site, entry in record.contributors.items():
        if not (pieces := record.contribution(site)):
            continue
        held = arithmetic.average(record.plan, record.initial, [[(entry["weight"], pieces)]])
        distances = {}
        for machine in record.machines_of(site):
            for path in machine.bundle.glob("**/state/c*/*.safetensors"):
                if model := read_model(path):
                    correction, weights = model
                    distance = sum(np.square(weights[f"weights/{name}"] - held[name]).sum() for name in held)
                    distances[correction] = min(distance, distances.get(correction, math.inf))
        if entry.get("correction") not in distances or distances[entry.get("correction")] > 1.01 * min(
            distances.values()
        ):
            yield f"{site} names {entry['correction']}, and its squared distances are {distances}"


def read_model(path):
    """A checkpoint's correction and tensors, or None if a scenario has damaged it."""
    try:
        return (read_metadata(path, "label")["correction"] or {}).get("id"), load_file(path)
    except (SafetensorError, ValueError, KeyError):
        return None


ALWAYS = [ends_in_time, spares_the_commit, passes_take_no_steps]
CHECKS = [aligns_when_undisturbed, corrections_are_listed, corrections_are_carried]
