"""Promises 1 to 3: one model, which is the average of what was saved, with each step counted once."""

import itertools

import numpy as np
from safetensors.numpy import load_file

from audit.checks import arithmetic
from audit.record import read_copies
from audit.rig.provision import site_rows


def identical(record):
    """Every final model is the same file: on sites, on disks that were lost since, and ashore."""
    first = record.finals[0].read_bytes()
    yield from (f"{path} differs from {record.finals[0]}" for path in record.finals if path.read_bytes() != first)
    for event in record.events("finished"):
        if event["model_digest"] != record.manifest["model_digest"]:
            yield f"{event['site']} reported another model"


def digests(record):
    manifest = record.manifest
    if arithmetic.model_digest(load_file(record.finals[0])) != manifest["model_digest"]:
        yield "the tensors do not match the manifest's digest"
    if arithmetic.seal(manifest) != manifest["seal"]:
        yield "the manifest does not match its seal"


def listed(record):
    """Each site is in the manifest once, and a contributor with what it froze and with its rows as its weight."""
    names = [entry["site"] for entry in record.manifest["contributors"] + record.manifest["excluded"]]
    if sorted(names) != sorted(record.names):
        yield f"the manifest lists {names}"
    frozen = {(e["site"], e["digest"], e["weight"], e["steps"]) for e in record.events("frozen")}
    for site, entry in record.contributors.items():
        if (site, entry["digest"], entry["weight"], entry["steps"]) not in frozen:
            yield f"{site} never froze {entry}"
        if entry["weight"] != site_rows(site):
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
    final = load_file(record.finals[0])
    if extra := set(final) - {name for name in record.initial if not name.startswith("skerry.")}:
        yield f"the final model also holds {extra}"
    for name, tensor in arithmetic.average(record.plan, record.initial, cells).items():
        if name.startswith("skerry.scales:"):  # the task's readings are standard, so nothing may be folded in
            if tensor[0].any() or (tensor[1] != 1).any():
                yield f"{name} scales readings that are standard"
        elif tensor.tobytes() != final[name].tobytes():
            yield f"{name} is not the weighted average"
        if not np.isfinite(tensor).all() or np.abs(tensor).max() > 1000:
            yield f"{name} is not finite, or has exploded"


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


def steps_count_once(record):
    """The task counts its own steps in a buffer, so a contribution shows how many it really holds."""
    for site, entry in record.contributors.items():
        if entry["steps"] > record.plan["training"]["steps"]:
            yield f"{site} claims {entry['steps']} steps"
        if pieces := record.contribution(site):
            held = arithmetic.average(record.plan, record.initial, [[(entry["weight"], pieces)]])
            if held["ticks"][0] != entry["steps"]:
                yield f"{site} claims {entry['steps']} steps, and its weights hold {held['ticks'][0]}"


CHECKS = [
    identical,
    digests,
    listed,
    averaged,
    decided_once,
    saved_is_kept,
    saved_is_acknowledged,
    survivors_are_saved,
    decided_on_two_copies,
    held_is_durable,
    resumed,
    steps_count_once,
]
