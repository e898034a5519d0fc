"""What docs/aligning.md promises: the stage keeps to its bytes, takes no step, and the manifest is true about it."""

WHOLE_SHARE = 0.9  # of the planned passes
FUTILE_SHARE = 0.25  # of the closing
MANY_PASSES = 10


def left_at(record, site, moment):
    """The bytes of its budget that a site had left, by the kernel's last count before that Unix time."""
    sent = [reading for reading in record.counters if reading["time"] < moment][-1]["sent_bytes"]
    return site["budget_bytes"] - sent[site["name"]]


def spares_the_commit(record):
    """Every site still has the commit's bytes and the last reserve when the commit begins."""
    if not (record.counters and record.events("frozen")):
        return
    began = min(event["time"] for event in record.events("frozen"))
    held_bytes = record.plan["budget"]["merge_bytes"] + record.plan["budget"]["last_reserve_bytes"]
    for site in record.plan["sites"]:
        if (left := left_at(record, site, began)) < held_bytes:
            yield f"{site['name']} began the commit with {left} bytes, and the plan holds back {held_bytes}"


def spares_the_seal(record):
    """A site that had the seal's bytes and the last reserve at the average still has them when the seal begins."""
    if not (record.counters and record.events("sealing")):
        return
    began, ended = (min(event["time"] for event in record.events(kind)) for kind in ("averaged", "sealing"))
    held_bytes = record.plan["budget"]["seal_bytes"] + record.plan["budget"]["last_reserve_bytes"]
    for site in record.plan["sites"]:
        if (left := left_at(record, site, ended)) < held_bytes <= left_at(record, site, began):
            yield f"{site['name']} began the seal with {left} bytes, and the plan holds back {held_bytes}"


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
    if not record.align:
        return
    ended = min(event["time"] for event in record.events("sealed")) - record.plan["start_unix_s"]
    is_disturbed = any(fault["elapsed_s"] < ended for fault in record.faults)
    if not is_disturbed and (record.manifest.get("cut_short") or not record.passes):
        yield f"{record.passes} passes, and cut short by: {record.manifest.get('cut_short')}"


def cuts_are_named(record):
    """A fleet that lost a tenth of its passes says why, in the manifest and in every finished site's status.

    Where sites are alike, passes may only do harm. The fleet may then leave out the end of the closing, but not
    while its last pass is still its best.
    """
    reason = record.manifest.get("cut_short")
    if record.align and not reason:
        least = WHOLE_SHARE * record.planned_passes
        is_last_best = any(entry["best_pass"] == entry["passes"] for entry in record.corrections)
        if not (record.settings["skewed"] or record.manifest.get("is_falling") or is_last_best):
            least = min(least, record.planned_passes - FUTILE_SHARE * record.align["sums"]["closing_passes"])
        if record.passes < least:
            yield f"it made {record.passes} of {record.planned_passes} passes, and names no reason"
    for machine in record.machines:
        if machine.final.exists() and not machine.gone and machine.status["site"].get("cut_short") != reason:
            yield f"the status of {machine.site} gives {machine.status['site'].get('cut_short')}, and not {reason}"


def shapers_are_true(record):
    """By the task's own notes, each listed site took a gradient, and none that worked undisturbed is left out."""
    for entry in record.corrections:
        listed = set(entry["shaped_by"])
        worked = {machine.site for machine in record.machines if machine.gradients}
        if not listed or listed - worked or len(listed) != len(entry["shaped_by"]):
            yield f"it lists {entry['shaped_by']}, and gradients were taken by {sorted(worked)}"
        skipped = {cell for event in record.events("turn_skipped") for cell in event["dark"]}
        unsure = record.struck | {record.names[site] for cell in skipped for site in record.plan["cells"][cell]}
        busy = {machine.site for machine in record.machines if len(machine.gradients) >= MANY_PASSES}
        if entry["best_pass"] == entry["passes"] and (missing := busy - unsure - listed):
            yield f"it leaves out {sorted(missing)}"


def passes_are_true(record):
    """The task has seen about as many different models as the manifest claims passes. Some passes only measure."""
    seen = len(set().union(*(machine.gradients for machine in record.machines)))
    for entry in record.corrections:
        if not 0 < entry["best_pass"] <= entry["passes"] <= seen + MANY_PASSES:
            yield f"gradients were taken at {seen} models, and the manifest has {entry}"


ALWAYS = [spares_the_commit, spares_the_seal, passes_take_no_steps]
CHECKS = [aligns_when_undisturbed, cuts_are_named, shapers_are_true, passes_are_true]
