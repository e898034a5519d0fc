"""Checks a model file, a rehearsal's folder or a fetched folder, as far as the evidence in it goes."""

from collections import Counter
from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from skerry.daemon.folder import StateFolder
from skerry.daemon.site_model import leftover_models, read_site_model
from skerry.daemon.snapshot import Snapshot, scorecard_of, speak_for_fleet, suspects_of, withheld_scores
from skerry.errors import BadInput
from skerry.fleet.bundle import AVERAGE_FILE, FINAL_FILE, SETTINGS_FILE, SITE_MODEL_FILE, SITES_DIR, Bundle, file_digest
from skerry.fleet.state_owner import STATE_DIR
from skerry.formats.plan import Plan
from skerry.formats.score import BREACH, Scores, pooled_scores
from skerry.tensors.files import read_state
from skerry.tensors.state import tensors_digest
from skerry.verify import promises, record
from skerry.verify.average import Average
from skerry.verify.contributions import CellSum, audited_pieces, sum_audit, sum_stored
from skerry.verify.correction import stored_chunks
from skerry.verify.fetched import CURRENT_FILE, FetchedFolder
from skerry.verify.findings import got_worse, not_judged
from skerry.verify.models import Model, check_correction, open_model
from skerry.verify.record import RunRecord, SiteRecord, is_rehearsal
from skerry.verify.signoff import SUSPECT
from skerry.verify.task import UNRECORDED, loop_checks, task_checks
from skerry.verify.units import as_averaged
from skerry.verify.use import flaw_checks, notes, use_checks
from skerry.verify.verdict import Check, Gaps, Kind, Verdict, except_for, judged, listed, unchecked, verdict_of
from skerry.verify.wording import describe_unsealed


def verify(path: Path, *, is_mend_accepted: bool = False) -> Verdict:
    if not path.exists():
        raise BadInput(f"{path}: no such file or folder.")
    if is_rehearsal(path):
        return _verify_rehearsal(RunRecord(path))
    if (fetched := FetchedFolder(path)).summaries_path.is_file():
        return _verify_fetched(fetched, is_mend_accepted)
    of_bundle = []
    if path.name == SITE_MODEL_FILE and path.with_name(SETTINGS_FILE).is_file():
        of_bundle, path = [_check_site_model(Bundle.open(path.parent))], path.parent
    check, model = open_model(_newest_model(path, "Give a model file, or the folder of `local` or `fetch`"), None)
    average = unchecked(1, "average", "the contributions are not in a model file; verify the run's folder")
    task = task_checks(model.manifest, is_mend_accepted=is_mend_accepted) if model else []
    return _verdict("model", [*of_bundle, check, average, *task, *_unfinished(model, path.is_dir())], model)


def _unfinished(model: Model | None, is_folder: bool = True) -> list[Check]:
    """A folder stands for its run. An average can be checked alone by naming its file."""
    if model and model.manifest.stage == "current":
        return [judged(1, "sealed", [f"it is {describe_unsealed(model.manifest)}. Fetch the final model"], "")]
    problem = (
        "this folder holds only the average, from before the run's end. `skerry fetch --wait` brings the final model"
    )
    return [judged(4, "finished", [problem], "")] if model and is_folder and model.manifest.stage == "average" else []


def _check_site_model(bundle: Bundle) -> Check:
    if outcome := read_site_model(bundle):
        return judged(1, "site model", [], f"this run's: {outcome.words}. All other lines are of {FINAL_FILE}")
    problem = leftover_models(bundle) or "it is damaged, or was not made at this site from this run's final model"
    return judged(1, "site model", [problem], "")


def _newest_model(path: Path, advice: str) -> Path:
    for each in (path, path / FINAL_FILE, path / AVERAGE_FILE, path / CURRENT_FILE):
        if each.is_file():
            return each
    raise BadInput(f"{path} holds no final model, and no average. {advice}.")


def _verdict(
    kind: Kind,
    checks: list[Check],
    model: Model | None,
    gaps: Gaps | None = None,
    heldout: Scores | None = None,
    plan: Plan | None = None,
    snapshots: Iterable[Snapshot | None] = (),
    remarks: Iterable[str] = (),
) -> Verdict:
    if model is None:
        return verdict_of(kind, checks, None, gaps)
    manifest, reports, chosen = model.manifest, list(snapshots), plan.training.metric if plan else None
    withheld = withheld_scores(plan, manifest, reports) if plan else manifest.withheld
    card = scorecard_of(plan, manifest, reports) if plan else manifest.scorecard
    if breaches := [each.score[BREACH] for each in reports if each and each.score and BREACH in each.score]:
        heldout = {**(heldout or {}), BREACH: max(breaches)}
    use = use_checks(
        manifest, withheld, heldout, chosen, trusted=kind == "rehearsal", card=card, sealed=manifest.scorecard
    )
    suspects = (f"{SUSPECT}{each.site}: {each.reason}." for each in suspects_of([*filter(None, reports)], card))
    remarks = [*notes(manifest, withheld), *remarks, *suspects]
    verdict = verdict_of(kind, checks + use + flaw_checks(manifest), manifest, gaps, remarks)
    unjudged = not_judged(card, has_parent=bool(manifest.parent)) if manifest.stage == "final" else ()
    return replace(verdict, scorecard=card, worse=got_worse(card) if card else [], unjudged=[*unjudged])


def _verify_rehearsal(run: RunRecord) -> Verdict:
    checks, gaps = [promises.everyone_finished(run), promises.within_budget(run)], promises.gaps(run)
    averaged = [site.average_path for site in run.sites if site.average_path.is_file()]
    if not (paths := [site.final_path for site in run.finished] or averaged):
        return _verdict("rehearsal", [unchecked(1, "file", "no site has finished"), *checks], None, gaps)
    paths += [site.final_path for site in run.associates if run.finished and site.final_path.is_file()]
    path, others = _commonest(paths)
    average_path, other_averages = _commonest(averaged) if averaged else (path.with_name(AVERAGE_FILE), [])
    check, model = open_model(path, run.plan)
    if model and model.manifest.average_digest:
        others += [f"{site.name} has no {AVERAGE_FILE}" for site in run.finished if site.average_path not in averaged]
    problems = list(dict.fromkeys(others + other_averages))
    identical = judged(1, "identical", problems, f"{len(paths):,} sites hold the same bytes")
    checks = [except_for((site.name for site in run.sites if _may_have_had_a_model(site)), identical), check, *checks]
    if model is None:
        return _verdict("rehearsal", checks, None, gaps)
    manifest, holders = model.manifest, dict[str, list[str]]()
    databases = (StateFolder(site.folder / STATE_DIR).piece_db for site in run.finished)
    chunks_named = partial(stored_chunks, databases, run.plan.layout)
    average = check_correction(checks, run.plan, model, average_path, run.folder / record.INITIAL_FILE, chunks_named)
    checks.append(promises.manifest_matches_events(run, manifest))
    try:
        sums = sum_stored(run.folder / SITES_DIR, run.plan, manifest)
    except ValueError as error:
        checks.append(judged(1, "average", [f"a stored contribution is malformed: {error}"], ""))
    else:
        checks += [_check_stored(run, average, sums)] if average else []
        holders = {site: names for cell in sums for site, names in cell.holders.items()}
    checks += [
        promises.saved_are_counted(run, manifest),
        promises.keepers_hold_copies(run, holders),
        promises.steps_count_once(run, manifest),
        promises.excluded_are_told(run, manifest),
        promises.near_baseline(run, manifest),
    ]
    summary = run.document(record.SUMMARY_FILE)
    heldout = summary.get("score") if summary.get("model_digest") == manifest.model_digest else None
    return _verdict("rehearsal", checks, model, gaps, heldout, run.plan, (site.snapshot for site in run.finished))


def _commonest(paths: list[Path]) -> tuple[Path, list[str]]:
    digests = {path: file_digest(path) for path in paths}
    commonest = Counter(digests.values()).most_common(1)[0][0]
    others = [f"{path.parent.name} holds another file as {path.name}" for path in paths if digests[path] != commonest]
    return next(path for path in paths if digests[path] == commonest), others


def _may_have_had_a_model(site: SiteRecord) -> bool:
    return site.disk_is_gone and not site.final_path.is_file() and (not site.events or bool(site.named("finished")))


def _verify_fetched(folder: FetchedFolder, is_mend_accepted: bool) -> Verdict:
    plan, snapshots = folder.plan(), folder.summaries()
    check, model = open_model(_newest_model(folder.path, "Run `skerry fetch` again once a site has finished"), plan)
    if model is None:
        return _verdict("fetched", [check], None)
    checks = [check, *_unfinished(model)]
    paths = folder.average_path, folder.initial_path
    if average := check_correction(checks, plan, model, *paths, lambda _: folder.correction()):
        checks.append(_check_audit(folder, plan, average))
    checks += promises.from_reports(plan, model.manifest, [each.site for each in snapshots.values()], folder.terms())
    gaps = {site.name: "no answer to `fetch`" for site in plan.sites if site.name not in snapshots}
    gaps |= {name: f"no model when `fetch` asked (phase {each.site.phase})" for name, each in snapshots.items()}
    reports = list(snapshots.values()) if model.manifest.stage == "final" else []
    scores = {each.site.site: each.score for each in reports if each.score}
    heldout = pooled_scores([*scores.values()]) if speak_for_fleet(plan, model.manifest, scores) else None
    checks += task_checks(model.manifest, folder.task(), is_mend_accepted=is_mend_accepted)
    checks += loop_checks(snapshots.values())
    remarks = [UNRECORDED] * bool(folder.task() and not model.manifest.task)
    return _verdict("fetched", checks, model, gaps, heldout, plan, reports, remarks)


def _check_stored(run: RunRecord, final: Model, sums: list[CellSum]) -> Check:
    if altered := [site for cell in sums for site in cell.altered]:
        return judged(1, "average", [f"no stored copy of {site} matches its digest" for site in altered], "")
    if missing := [site for cell in sums for site in cell.missing]:
        return unchecked(1, "average", f"no site holds the contribution of {listed(missing)} any more")
    return _check_average(run.folder, run.plan, final, range(run.plan.merge.pieces), sums)


def _check_audit(folder: FetchedFolder, plan: Plan, final: Model) -> Check:
    pieces = audited_pieces(folder, plan, final.manifest)
    if not pieces:
        return unchecked(1, "average", "no piece of every contribution is here; use `skerry fetch --audit N`")
    try:
        sums = sum_audit(folder, plan, final.manifest, pieces)
    except ValueError as error:
        return judged(1, "average", [f"an audited piece is malformed: {error}"], "")
    return _check_average(folder.path, plan, final, pieces, sums)


def _check_average(folder: Path, plan: Plan, final: Model, pieces: Sequence[int], sums: list[CellSum]) -> Check:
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
