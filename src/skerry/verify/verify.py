"""Checks a final model, a rehearsal's folder or a fetched folder, as far as the evidence in it goes."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from skerry.errors import BadInput
from skerry.fleet.bundle import FINAL_FILE, SITES_DIR, file_digest
from skerry.formats.manifest import Manifest
from skerry.formats.plan import Plan
from skerry.tensors.files import read_manifest, read_state
from skerry.tensors.state import State, tensors_digest
from skerry.verify import promises, record
from skerry.verify.average import Average
from skerry.verify.contributions import CellSum, audited_pieces, sum_audit, sum_stored
from skerry.verify.fetched import FetchedFolder
from skerry.verify.record import RunRecord, SiteRecord, is_rehearsal
from skerry.verify.units import as_averaged
from skerry.verify.verdict import Check, Verdict, except_for, judged, listed, unchecked, verdict_of


@dataclass(frozen=True)
class _Final:
    """A final model whose file is sound."""

    manifest: Manifest
    state: State


def verify(path: Path) -> Verdict:
    if not path.exists():
        raise BadInput(f"{path}: no such file or folder.")
    if is_rehearsal(path):
        return _verify_rehearsal(RunRecord(path))
    if (fetched := FetchedFolder(path)).summaries_path.is_file():
        return _verify_fetched(fetched)
    if path.is_dir() and not (path := path / FINAL_FILE).is_file():
        raise BadInput(f"{path.parent} holds no final model. Give a model file, or the folder of `local` or `fetch`.")
    check, final = _open_final(path, None)
    average = unchecked(1, "average", "the contributions are not in a model file; verify the run's folder")
    return verdict_of("model", [check, average], final.manifest if final else None)


def _verify_rehearsal(run: RunRecord) -> Verdict:
    checks, gaps = [promises.everyone_finished(run), promises.within_budget(run)], promises.gaps(run)
    if not run.finished:
        return verdict_of("rehearsal", [unchecked(1, "file", "no site has finished"), *checks], None, gaps)
    digests = {site.name: file_digest(site.final_path) for site in run.finished}
    commonest = Counter(digests.values()).most_common(1)[0][0]
    others = [f"{name} holds another file" for name, digest in digests.items() if digest != commonest]
    check, final = _open_final(next(s.final_path for s in run.finished if digests[s.name] == commonest), run.plan)
    identical = judged(1, "identical", others, f"{len(digests):,} sites hold the same bytes")
    checks = [except_for((site.name for site in run.sites if _may_have_had_a_model(site)), identical), check, *checks]
    if final is None:
        return verdict_of("rehearsal", checks, None, gaps)
    checks.append(promises.manifest_matches_events(run, final.manifest))
    try:
        sums = sum_stored(run.folder / SITES_DIR, run.plan, final.manifest)
    except ValueError as error:
        sums = []
        checks.append(judged(1, "average", [f"a stored contribution is malformed: {error}"], ""))
    else:
        checks.append(_check_stored(run, final, sums))
    holders = {site: names for cell in sums for site, names in cell.holders.items()}
    checks += [
        promises.saved_are_counted(run, final.manifest),
        promises.keepers_hold_copies(run, holders),
        promises.steps_count_once(run, final.manifest),
        promises.excluded_are_told(run, final.manifest),
        promises.near_baseline(run, final.manifest),
    ]
    return verdict_of("rehearsal", checks, final.manifest, gaps)


def _may_have_had_a_model(site: SiteRecord) -> bool:
    return site.disk_is_gone and not site.final_path.is_file() and (not site.events or bool(site.named("finished")))


def _verify_fetched(folder: FetchedFolder) -> Verdict:
    plan, snapshots = folder.plan(), folder.summaries()
    if not folder.final_path.is_file():
        raise BadInput(f"{folder.path} holds no final model yet. Run `skerry fetch` again once a site has finished.")
    check, final = _open_final(folder.final_path, plan)
    if final is None:
        return verdict_of("fetched", [check], None)
    reports = promises.from_reports(plan, final.manifest, [snapshot.site for snapshot in snapshots.values()])
    gaps = {site.name: "no answer to `fetch`" for site in plan.sites if site.name not in snapshots}
    return verdict_of("fetched", [check, _check_audit(folder, plan, final), *reports], final.manifest, gaps)


def _open_final(path: Path, plan: Plan | None) -> tuple[Check, _Final | None]:
    try:
        manifest, state = read_manifest(path), read_state(path)
    except BadInput as error:
        return judged(1, "file", [str(error)], ""), None
    if manifest is None:
        return judged(1, "file", [f"{path} has no manifest, so it is not a run's final model"], ""), None
    problems = [*_file_problems(manifest, state), *(_plan_problems(manifest, state, plan) if plan else ())]
    check = judged(
        1, "file", problems, f"the tensors and the manifest match their digests, {manifest.model_digest[:12]}"
    )
    return check, None if problems else _Final(manifest, state)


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


def _check_stored(run: RunRecord, final: _Final, sums: list[CellSum]) -> Check:
    if altered := [site for cell in sums for site in cell.altered]:
        return judged(1, "average", [f"no stored copy of {site} matches its digest" for site in altered], "")
    if missing := [site for cell in sums for site in cell.missing]:
        return unchecked(1, "average", f"no site holds the contribution of {listed(missing)} any more")
    return _check_average(run.folder, run.plan, final, range(run.plan.merge.pieces), sums)


def _check_audit(folder: FetchedFolder, plan: Plan, final: _Final) -> Check:
    pieces = audited_pieces(folder, plan, final.manifest)
    if not pieces:
        return unchecked(1, "average", "no piece of every contribution is here; use `skerry fetch --audit N`")
    try:
        sums = sum_audit(folder, plan, final.manifest, pieces)
    except ValueError as error:
        return judged(1, "average", [f"an audited piece is malformed: {error}"], "")
    return _check_average(folder.path, plan, final, pieces, sums)


def _check_average(folder: Path, plan: Plan, final: _Final, pieces: Sequence[int], sums: list[CellSum]) -> Check:
    path = folder / record.INITIAL_FILE
    if not path.is_file():
        return unchecked(1, "average", f"the initial weights, {path}, are missing")
    if tensors_digest(initial := read_state(path)) != plan.initial_digest:
        return judged(1, "average", [f"{path} is not the model that the run started from"], "")
    contributors = final.manifest.contributors
    weight = sum(contributor.weight for contributor in contributors)
    averaged, slack = as_averaged(plan.layout, final.state, final.manifest.scales)
    wrong = Average(plan, pieces).differences((cell.amounts for cell in sums), weight, initial, averaged, slack)
    part = "" if len(pieces) == plan.merge.pieces else f", in {len(pieces)} random pieces of {plan.merge.pieces:,}"
    part += f"; {len(slack)} tensors were then put into raw units, and agree to float32's rounding" if slack else ""
    problems = [f"{name} is not the average of the contributions" for name in wrong]
    return judged(1, "average", problems, f"recomputed bit for bit from {len(contributors):,} contributions{part}")
