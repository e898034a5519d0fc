"""The seal: one decision, on bytes that a quorum holds and has judged, which alone lead to the final model."""

import numpy as np
from safetensors.numpy import load_file

from audit.checks import arithmetic
from audit.record import read_metadata

SHARED_FIELDS = ("run", "plan", "initial_digest", "bits", "contributors", "excluded")


def whole_correction(machine, name):
    """Its chunks, or None unless the machine has exactly those that the name stands for."""
    pieces = machine.chunk_lists.get(name[:24], {})
    chunks = [pieces[piece] for piece in sorted(pieces) if piece]
    return chunks if arithmetic.correction_id(chunks) == name else None


def corrected(record):
    """The final model is the average plus the one listed correction, bit for bit, and lists the same sites."""
    average, final = load_file(record.averages[0]), load_file(record.finals[0])
    of_average, changes = read_metadata(record.averages[0], "skerry"), {}
    yield from (f"the manifests differ in {key}" for key in SHARED_FIELDS if of_average[key] != record.manifest[key])
    if record.manifest["average_digest"] != of_average["model_digest"]:
        yield "the final model names another average"
    if len(record.corrections) > 1 or of_average.get("corrections") or set(final) != set(average):
        yield f"the corrections are {record.corrections}, and the tensors {set(final)}"
    for entry in record.corrections:
        if chunks := next(filter(None, (whole_correction(each, entry["id"]) for each in record.machines)), None):
            changes = arithmetic.correction(record.plan, chunks)
        else:
            yield f"no disk has the correction {entry['id']}"
    yield from (f"it moves {name}" for name, (change, _) in changes.items() if name not in average and change.any())
    for name, tensor in average.items():
        expected = arithmetic.corrected(tensor, *changes.get(name, np.zeros((2, *tensor.shape))))
        if expected.tobytes() != final[name].tobytes():
            yield f"{name} is not the average plus the correction"
        if not np.isfinite(final[name]).all() or np.abs(final[name]).max() > 1000:
            yield f"{name} is not finite, or has exploded"


def sealed_once(record):
    """Every site that ever learned of a seal learned this one, and none finished before it had."""
    sealed = (record.corrections[0]["id"] if record.corrections else None), record.manifest.get("cut_short")
    for machine in record.machines:
        for life in machine.lives:
            has_learned = not record.align
            for event in life["events"]:
                if event["event"] == "sealed" and (event["correction"], event["cut_short"]) != sealed:
                    yield f"{machine.site} learned another seal: {event}"
                has_learned |= event["event"] == "sealed"
                if event["event"] == "finished" and not has_learned:
                    yield f"{machine.site} finished without a seal"


def held_by_a_quorum(record):
    """Most members of most cells have the sealed bytes, on some disk of theirs. So has every site that finished."""
    for entry in record.corrections:
        holders = {machine.site for machine in record.machines if whole_correction(machine, entry["id"])}
        cells = [{record.names[site] for site in cell} for cell in record.plan["cells"]]
        if 2 * sum(2 * len(cell & holders) > len(cell) for cell in cells) <= len(cells):
            yield f"only {sorted(holders)} hold the correction"
        if lacking := {machine.site for machine in record.machines if machine.final.exists()} - holders:
            yield f"{sorted(lacking)} finished, and could not serve the correction"


def judged(record):
    """By more than half of the weight."""
    weights = {site: entry["weight"] for site, entry in record.contributors.items()}
    judged_weight = record.manifest.get("judged_weight", 0)
    if record.corrections and not sum(weights.values()) / 2 < judged_weight <= sum(weights.values()):
        yield f"the correction was judged by a weight of {judged_weight}, out of {sum(weights.values())}"
    scores = record.manifest.get("withheld")
    if record.corrections and not (
        scores and (scores["final_loss"] <= scores["average_loss"] or scores["final"] > scores["average"])
    ):
        yield f"the correction did not beat the average: {scores}"


CHECKS = [corrected, sealed_once, held_by_a_quorum, judged]
