"""Promises 1 to 3: one model, which is the average of what was saved, with each step counted once."""

import contextlib
import itertools

import numpy as np
from safetensors import SafetensorError
from safetensors.numpy import load_file

from audit.checks import arithmetic
from audit.record import read_copies, read_metadata
from audit.rig.provision import site_rows


def identical(record):
    """Every average is the same file, and so is every final model: on sites, on disks lost since, and ashore."""
    for paths, kind in ((record.averages, "averaged"), (record.finals, "finished")):
        yield from (f"{path} differs from {paths[0]}" for path in paths if path.read_bytes() != paths[0].read_bytes())
        for event in record.events(kind):
            if not paths or event["model_digest"] != read_metadata(paths[0], "skerry")["model_digest"]:
                yield f"{event['site']} reported another model as {kind}"


def digests(record):
    for path in record.averages[:1] + record.finals[:1]:
        manifest = read_metadata(path, "skerry")
        if arithmetic.model_digest(load_file(path)) != manifest["model_digest"]:
            yield f"the tensors of {path.name} do not match the manifest's digest"
        if arithmetic.seal(manifest) != manifest["seal"]:
            yield f"the manifest of {path.name} does not match its seal"
        if manifest.get("stage", "final") != path.stem:
            yield f"{path.name} says that it is {manifest.get('stage')}"


def listed(record):
    """Each site is in the manifest once, and a contributor with what it froze and with its rows as its weight."""
    names = [entry["site"] for entry in record.manifest["contributors"] + record.manifest["excluded"]]
    if sorted(names) != sorted(record.names):
        yield f"the manifest lists {names}"
    frozen = {(e["site"], e["digest"], e["weight"], e["steps"]) for e in record.events("frozen")}
    for site, entry in record.contributors.items():
        if (site, entry["digest"], entry["weight"], entry["steps"]) not in frozen:
            yield f"{site} never froze {entry}"
        if entry["weight"] != site_rows(site, record.settings["skewed"]):
            yield f"{site} has the weight {entry['weight']}"


def averaged(record):
    pieces = {site: record.contribution(site) for site in record.contributors}
    for site, copy in pieces.items():
        if copy is None or arithmetic.contribution_digest(copy) != record.contributors[site]["digest"]:
            yield f"no disk has a sound copy of the contribution of {site}"
            return
    cells = [
        [
            (entry["weight"], pieces[site])
            for site, entry in record.contributors.items()
            if record.names.index(site) in cell
        ]
        for cell in record.plan["cells"]
    ]
    average = load_file(record.averages[0])
    if extra := set(average) - {name for name in record.initial if not name.startswith("skerry.")}:
        yield f"the average also holds {extra}"
    for name, tensor in arithmetic.average(record.plan, record.initial, cells).items():
        if name.startswith("skerry.scales:"):  # the task's readings are standard, so nothing may be folded in
            if tensor[0].any() or (tensor[1] != 1).any():
                yield f"{name} scales readings that are standard"
        elif tensor.tobytes() != average[name].tobytes():
            yield f"{name} is not the weighted average"
        if not np.isfinite(tensor).all() or np.abs(tensor).max() > 1000:
            yield f"{name} is not finite, or has exploded"


def own_models(record):
    """A contribution is its site's last checkpoint, to within one step of its grid, and nearer to no other site's.

    With `averaged`, that puts each listed site's own model in the average once, at its weight, and no other.
    """
    lasts = [(machine.site, *last) for machine in record.machines for last in last_checkpoints(machine)]
    for site, entry in record.contributors.items():
        if not (pieces := record.contribution(site)):
            continue
        held = arithmetic.average(record.plan, record.initial, [[(entry["weight"], pieces)]])
        with np.errstate(all="ignore"):  # a checkpoint may have rotted
            errors = [{name: np.abs(weights[f"weights/{name}"] - held[name]) for name in held} for *_, weights in lasts]
            nearest = np.nanargmin([sum(np.square(each).sum() for each in error.values()) for error in errors])
        owner, label, _ = lasts[nearest]
        if (owner, label["steps"], label["weight"]) != (site, entry["steps"], entry["weight"]):
            yield f"the contribution of {site} is nearest to the checkpoint of {owner}: {label}"
        spacings = arithmetic.spacings(record.plan, pieces)
        for name, error in errors[nearest].items():
            if error.max() > 1.01 * spacings.get(name, 0) / entry["weight"] + 1e-7 * (name in spacings):
                yield f"{name} of {site} is {error.max():.3g} from its checkpoint"


def last_checkpoints(machine):
    """The label and tensors of the last sound one, on each disk that the machine has had."""
    for folder in machine.bundle.glob("**/state/checkpoints"):
        for path in sorted(folder.glob("*.safetensors"), reverse=True):
            with contextlib.suppress(SafetensorError, ValueError, KeyError):
                yield read_metadata(path, "label"), load_file(path)
                break


def decided_once(record):
    for event in record.events("decided"):
        if event.get("digest") != record.contributors.get(event["of"], {}).get("digest"):
            yield f"{event['site']} saw a decision that is not the manifest's: {event}"


def saved_is_kept(record):
    """A saved contribution is in the model, and three peers that acknowledged it have it whole."""
    for event in record.events("saved"):
        site, digest = event["site"], event["digest"]
        if record.contributors.get(site, {}).get("digest") != digest:
            yield f"the saved contribution of {site} is not in the model"
        peers = [machine for machine in record.machines if machine.site in event["keepers"] and machine.site != site]
        if len({machine.site for machine in peers if record.whole_copy(machine, site, digest)}) < 3:
            yield f"fewer than three of {event['keepers']} have what {site} called saved"


def saved_is_acknowledged(record):
    """The disks show only what keepers held in the end. So each must also have acknowledged before "saved"."""
    for machine in record.machines:
        acknowledged = set()
        for event in machine.history:
            if event["event"] == "acknowledged_by":
                acknowledged.add((event["keeper"], event["digest"]))
            elif event["event"] == "saved":
                silent = [keeper for keeper in event["keepers"] if (keeper, event["digest"]) not in acknowledged]
                if silent:
                    yield f"{machine.site} said saved before {silent} had acknowledged"


def survivors_are_saved(record):
    """The exception is a cell that has no third keeper left. No scenario leaves one without the bytes for a copy."""
    alive = [machine for machine in record.machines if not machine.gone and machine.final.exists()]
    saved = {event["site"] for event in record.events("saved")}
    for cell in record.plan["cells"]:
        members = {machine.site for machine in alive} & {record.names[index] for index in cell}
        if len(members) > 3:
            yield from (f"{site} was never saved" for site in sorted(members & set(record.contributors) - saved))


def decided_on_two_copies(record):
    """The exception, a cell that cannot afford them, arises in no scenario."""
    for site, entry in record.contributors.items():
        holders = {machine.site for machine in record.machines if record.whole_copy(machine, site, entry["digest"])}
        if len(holders - {site}) < 2:
            yield f"the contribution of {site} is in the model, and only {holders} have it"


def held_is_durable(record):
    """What a keeper said that it holds is on the disk that its next life finds, even after a power loss."""
    for machine in record.machines:
        for before, life in itertools.pairwise(machine.lives):
            if "found" not in life:
                continue
            copies = read_copies(machine.bundle / life["found"])
            for event in (event for event in before["events"] if event["event"] == "holding"):
                pieces = copies.get((record.names.index(event["of"]), event["digest"][:16]), {})
                if arithmetic.contribution_digest([pieces[p] for p in sorted(pieces)]) != event["digest"]:
                    yield f"{machine.site} has {len(pieces)} pieces in {life['found']} after {event}"


def resumed(record):
    """A life with an intact disk never starts behind the last checkpoint that an earlier life reported."""
    for machine in record.machines:
        reported = 0
        for life in machine.lives:
            if life["disk"] != "intact":
                reported = 0
            for event in life["events"]:
                if event["event"] in ("resumed", "checkpoint", "frozen") and event["steps"] < reported:
                    yield f"{machine.site} went back from {reported} steps: {event}"
                if event["event"] == "checkpoint":
                    reported = event["steps"]


def ticks_after_fetching(record, site, steps):
    """What the site's counter must be after so many steps of its own, for each model that it has fetched."""
    peers = [machine.ticks for machine in record.machines if machine.site != site]
    for machine in record.machines_of(site):
        for event in machine.events("up_to_date"):
            began = max(each["time"] for each in machine.events("started") if each["time"] <= event["time"])
            given = set().union(*(counts_between(ticks, began, event["time"]) for ticks in peers))
            if since := steps - event["steps"]:
                given &= {count_before_run(machine.ticks, event["time"])}
            yield from (inherited + since for inherited in given)


def counts_between(ticks, first_time, last_time):
    before = [count for at, count in ticks if at < first_time]
    return {*before[-1:], *(count for at, count in ticks if first_time <= at <= last_time)}


def count_before_run(ticks, time):
    """The count from which the unbroken run of steps set out that goes on after `time`. A later restart is another."""
    counts = [count for _, count in ticks[: sum(at <= time for at, _ in ticks) + 1]]
    jumps = [count - 1 for before, count in itertools.pairwise([None, *counts]) if count - 1 != before]
    return jumps[-1] if jumps else None


def steps_count_once(record):
    """The task counts its own steps in a buffer, so a contribution shows how many it really holds.

    A site that fetches a peer's model gives up its own, and holds that peer's steps and those that it takes afterwards.
    """
    for site, entry in record.contributors.items():
        if entry["steps"] > record.plan["training"]["steps"]:
            yield f"{site} claims {entry['steps']} steps"
        if pieces := record.contribution(site):
            held = arithmetic.average(record.plan, record.initial, [[(entry["weight"], pieces)]])
            if held["ticks"][0] not in [entry["steps"], *ticks_after_fetching(record, site, entry["steps"])]:
                yield f"{site} claims {entry['steps']} steps, and its weights hold {held['ticks'][0]}"


CHECKS = [
    identical,
    digests,
    listed,
    averaged,
    own_models,
    decided_once,
    saved_is_kept,
    saved_is_acknowledged,
    survivors_are_saved,
    decided_on_two_copies,
    held_is_durable,
    resumed,
    steps_count_once,
]
