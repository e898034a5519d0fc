"""Checks a model file against its manifest and its plan, and the final model against the average."""

import re
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from skerry.errors import BadInput
from skerry.formats.layout import Layout
from skerry.formats.manifest import Manifest
from skerry.formats.plan import Plan
from skerry.tensors.files import read_manifest, read_state
from skerry.tensors.scales import fold
from skerry.tensors.state import State, state_digest, tensors_digest
from skerry.verify.correction import corrected, name_of
from skerry.verify.units import as_averaged
from skerry.verify.verdict import Check, judged, listed, unchecked


@dataclass(frozen=True)
class Model:
    """One whose file is sound."""

    manifest: Manifest
    state: State


def open_model(path: Path, plan: Plan | None) -> tuple[Check, Model | None]:
    try:
        manifest, state = read_manifest(path), read_state(path)
    except BadInput as error:
        return judged(1, "file", [str(error)], ""), None
    if manifest is None:
        return judged(1, "file", [f"{path} has no manifest, so it is not a run's final model"], ""), None
    problems = [*_file_problems(manifest, state), *(_plan_problems(manifest, state, plan) if plan else ())]
    detail = f"the tensors and the manifest match their digests, {manifest.model_digest[:12]}"
    return judged(1, "file", problems, detail), None if problems else Model(manifest, state)


def check_correction(
    checks: list[Check],
    plan: Plan,
    final: Model,
    path: Path,
    initial_path: Path,
    chunks_named: Callable[[str], list[bytes] | None],
) -> Model | None:
    """Adds its check, and returns the model that should be the contributions' average. `path` is the average's."""
    manifest = final.manifest
    if manifest.average_digest is None:
        return final
    if not path.is_file():
        checks.append(unchecked(1, "correction", f"{path} is missing"))
        return final if manifest.is_average else None
    check, average = open_model(path, plan)
    if average is None or not _is_average_of(average.manifest, manifest):
        problem = check.detail if average is None else "it is not the average that the final model names"
        checks.append(judged(1, "correction", [f"{path.name}: {problem}"], ""))
        return None
    if manifest.keeps_parent:
        checks.append(_check_parent(plan, final, initial_path))
    elif not manifest.corrections:
        checks.append(judged(1, "correction", [], "none was sealed, and the final model is the average"))
    elif (chunks := chunks_named(name := manifest.corrections[0].id)) is None:
        checks.append(unchecked(1, "correction", "its bytes are not here"))
    else:
        problems = ["its bytes do not match its name"] * (name_of(chunks) != name)
        problems = problems or _correction_problems(plan.layout, average, final, chunks)
        detail = f"the final model is the average plus {name[:12]}, decoded anew"
        checks.append(judged(1, "correction", problems, detail))
    return average


def _check_parent(plan: Plan, final: Model, path: Path) -> Check:
    if not path.is_file():
        return unchecked(1, "correction", f"the initial weights, {path}, are missing")
    is_initial = tensors_digest(initial := read_state(path)) == plan.initial_digest
    is_initial &= state_digest(plan.layout.plain, fold(plan.layout, initial)[0]) == final.manifest.model_digest
    problems = ["the seal kept the parent, but the final model is not the one that the run started from"]
    return judged(1, "correction", problems * (not is_initial), "none was sealed, and the final model is the parent")


def _is_average_of(average: Manifest, final: Manifest) -> bool:
    named = "average", final.average_digest, final.contributors, final.excluded, final.scales
    return (average.stage, average.model_digest, average.contributors, average.excluded, average.scales) == named


def _correction_problems(layout: Layout, average: Model, final: Model, chunks: list[bytes]) -> list[str]:
    (before, slack_before), (after, slack) = (as_averaged(layout, m.state, m.manifest.scales) for m in (average, final))
    try:
        expected = corrected(layout, before, chunks)
    except (ValueError, IndexError) as error:
        return [f"it is malformed: {error}"]

    def agrees(name: str) -> bool:
        if name in slack:
            return bool((abs(after[name] - expected[name]) <= slack[name] + slack_before[name]).all())
        return after[name].tobytes() == expected[name].tobytes()

    aliases = {alias for tensor in layout.tensors if tensor.name in slack for alias in tensor.aliases}
    return [f"{name} is not the average plus the correction" for name in after if not (name in aliases or agrees(name))]


def _file_problems(manifest: Manifest, state: State) -> Iterator[str]:
    if tensors_digest(state) != manifest.model_digest:
        yield "the tensors do not match the manifest's digest"
    if manifest.sealed() != manifest:
        yield "the manifest does not match its seal"
    names = Counter([*(entry.site for entry in manifest.contributors), *(entry.site for entry in manifest.excluded)])
    yield from (f"{name} is listed {count} times" for name, count in names.items() if count > 1)
    if not manifest.contributors or min(entry.weight for entry in manifest.contributors) < 1:
        yield "the manifest has no contributors, or one without weight"
    if not all(re.fullmatch("[0-9a-f]{64}", entry.digest) for entry in manifest.contributors):
        yield "the manifest has a contributor without a digest"
    if manifest.average_digest and manifest.is_average and manifest.average_digest != manifest.model_digest:
        yield "the manifest lists no correction, and yet the model is not the average"
    if manifest.average_digest and not re.fullmatch("([0-9a-f]{64})?", "".join(c.id for c in manifest.corrections)):
        yield "the manifest does not name one correction"


def _plan_problems(manifest: Manifest, state: State, plan: Plan) -> Iterator[str]:
    stated = (manifest.run, manifest.plan, manifest.parent, manifest.initial_digest, manifest.bits)
    if stated != (plan.name, plan.digest, plan.parent, plan.initial_digest, plan.merge.bits):
        yield "the manifest is not that of this folder's plan"
    names = {entry.site for entry in manifest.contributors} | {entry.site for entry in manifest.excluded}
    if odd := sorted(names ^ {site.name for site in plan.sites}):
        yield f"the manifest and the roster differ in {listed(odd)}"
    planned = {name: (t.shape, t.dtype) for t in plan.layout.own_tensors for name in (t.name, *t.aliases)}
    if planned != {name: (values.shape, values.dtype.name) for name, values in state.items()}:
        yield "the tensors are not those of the plan's model"
