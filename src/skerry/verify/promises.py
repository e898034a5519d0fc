"""The promises, checked against what the sites logged, what the launcher saw, and what they told the observer."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from skerry.errors import EXCLUDED_STATUS
from skerry.fleet.cells import KEEPERS
from skerry.fleet.units import format_bytes
from skerry.formats.manifest import Manifest
from skerry.formats.orders import Terms
from skerry.formats.plan import Plan
from skerry.formats.score import IN_POINTS, Metric, Scores, shown
from skerry.formats.status import SiteStatus
from skerry.verify import record
from skerry.verify.record import RunRecord, SiteRecord
from skerry.verify.traffic import spending
from skerry.verify.verdict import Check, except_for, judged, listed, unchecked

MOST_GAP = 2.0  # in points; or in percent of the baseline's headline, for a task that has no score in points


def most_gap(metric: Metric, baseline: float) -> float:
    return MOST_GAP if metric.name in IN_POINTS else MOST_GAP / 100 * abs(baseline)


def manifest_matches_events(run: RunRecord, manifest: Manifest) -> Check:
    """A manifest that was rewritten along with its digests still differs from what the sites logged."""
    outcomes = {entry.site: entry.digest for entry in manifest.contributors}
    outcomes |= {entry.site: entry.reason for entry in manifest.excluded}
    contributors = {entry.site: entry for entry in manifest.contributors}
    problems, average_digest = [], manifest.average_digest or manifest.model_digest
    for site in run.sites:
        for event in site.named("decided"):
            if outcomes[event["of"]] != event.get("digest", event.get("reason")):
                problems.append(f"{site.name} logged another decision about {event['of']}")
        if any(event["model_digest"] != manifest.model_digest for event in site.named("finished")):
            problems.append(f"{site.name} finished with another model")
        if any(event["model_digest"] != average_digest for event in site.named("averaged")):
            problems.append(f"{site.name} logged another average")
        frozen = [(event["digest"], event["weight"], event["steps"]) for event in site.named("frozen")]
        entry = contributors.get(site.name)
        if entry and not site.log_is_gone and (entry.digest, entry.weight, entry.steps) not in frozen:
            problems.append(f"{site.name} froze no contribution with the manifest's digest, weight and steps")
    detail = "it lists what the sites froze and their cells decided"
    return except_for(run.unlogged, judged(1, "manifest", problems, detail))


def saved_are_counted(run: RunRecord, manifest: Manifest) -> Check:
    acknowledged = _acknowledgements(run)
    saved = {key for key, keepers in acknowledged.items() if len(keepers) >= KEEPERS}
    claimed = {(site.name, event["digest"]) for site in run.sites for event in site.named("saved")}
    counted = {(entry.site, entry.digest) for entry in manifest.contributors}
    problems = [
        f"the saved contribution of {site} is not in the model" for site, _ in sorted((saved | claimed) - counted)
    ]
    problems += [f"{site} called itself saved on too few acknowledgements" for site, _ in sorted(claimed - saved)]
    detail = f"all {len(saved):,} saved contributions are in the model, once each"
    return except_for(run.unlogged, judged(2, "counted", problems, detail))


def keepers_hold_copies(run: RunRecord, holders: Mapping[str, Sequence[str]]) -> Check:
    """A contribution's site logs who acknowledged it, and the keeper's disk shows whether that was true."""
    gone = {*_lost_disks(run), *(site.name for site in run.sites if site.disk_is_gone)}
    copies = [(keeper, of) for (of, _), keepers in _acknowledgements(run).items() for keeper in keepers]
    absent = sorted((keeper, of) for keeper, of in copies if keeper not in holders.get(of, ()))
    problems = [
        f"{keeper} acknowledged the contribution of {of}, but has no whole copy"
        for keeper, of in absent
        if keeper not in gone
    ]
    unseen = [*run.unlogged, *(keeper for keeper, _ in absent if keeper in gone)]
    detail = f"all {len(copies) - len(absent):,} acknowledged copies are on their keepers' disks"
    return except_for(unseen, judged(2, "durable", problems, detail))


def steps_count_once(run: RunRecord, manifest: Manifest) -> Check:
    wiped, most_steps = _lost_disks(run), run.plan.training.steps
    problems = [problem for site in run.sites for problem in _resumption_problems(site, wiped.get(site.name, []))]
    problems += [
        f"{entry.site} counts {entry.steps:,} steps of {most_steps:,}"
        for entry in manifest.contributors
        if most_steps is not None and entry.steps > most_steps
    ]
    resumed = [site.name for site in run.sites if site.named("resumed")]
    if not problems and not resumed:
        return except_for(run.unlogged, unchecked(3, "resumed", "no site restarted from a checkpoint"))
    detail = f"{listed(resumed)} resumed from the last checkpoint"
    return except_for(run.unlogged, judged(3, "resumed", problems, detail))


def everyone_finished(run: RunRecord) -> Check:
    problems = []
    for site in run.sites:
        if not site.launch.lost and not site.final_path.is_file():
            waits = site.snapshot.site.waiting if site.snapshot else ()
            why = "".join(f", and waits for {wait.what} ({listed(wait.sites)})" for wait in waits[:1])
            why = why if site.events else " and no log, and is not recorded as lost"
            problems.append(f"{site.name} has no final model{why}")
    if not run.finished and not problems:
        problems.append("every site was lost")
    return judged(4, "finished", problems, "every surviving site holds the final model")


def excluded_are_told(run: RunRecord, manifest: Manifest) -> Check:
    excluded = {entry.site for entry in manifest.excluded}
    problems = []
    for site in run.finished:
        outcome, status = ("excluded", EXCLUDED_STATUS) if site.name in excluded else ("contributed", 0)
        if any(event["outcome"] != outcome for event in site.named("finished")):
            problems.append(f"{site.name} does not know that it {'was ' if status else ''}{outcome}")
        if site.name in excluded and not site.log_is_gone and not site.named("excluded"):
            problems.append(f"{site.name} was never told why it was excluded")
        if site.launch.exit_statuses[-1:] == [EXCLUDED_STATUS - status]:
            problems.append(f"{site.name} exited with {EXCLUDED_STATUS - status}, not {status}")
    told = sum(site.name in excluded for site in run.finished if site.events)
    detail = (
        f"{len(excluded):,} excluded, of which the {told:,} that finished were told" if excluded else "none excluded"
    )
    return except_for(run.unlogged, judged(4, "told", problems, f"each site knows its outcome: {detail}"))


def within_budget(run: RunRecord) -> Check:
    counter = "the sites' meters" if run.sites[0].launch.kernel_bytes is None else "the kernel's counters and the meter"
    uncounted = (site.name for site in run.sites if not site.events and site.launch.kernel_bytes is None)
    return except_for(uncounted, _budget_check(list(spending(run)), counter))


def near_baseline(run: RunRecord, manifest: Manifest) -> Check:
    summary, baseline = run.document(record.SUMMARY_FILE), run.document(record.BASELINE_FILE)
    if not (summary and baseline):
        return unchecked(5, "accuracy", "there is no baseline; use `skerry local --baseline`")
    if summary.get("model_digest") != manifest.model_digest:
        return judged(5, "accuracy", [f"{record.SUMMARY_FILE} scores another model"], "")
    if any(baseline.get(key, summary[key]) != summary[key] for key in ("sites", "seed")):
        return unchecked(5, "accuracy", f"{record.BASELINE_FILE} is for another number of sites, or another seed")
    ours, best = record.scores_in(summary), record.scores_in(baseline)
    metrics = [metric for metric in shown(best, run.plan.training.metric) if metric.name in ours]
    if not metrics:
        return unchecked(5, "accuracy", "the task has no held-out rows, or no score")
    metrics = metrics[:1] if metrics[0] == run.plan.training.metric and metrics[0].name in IN_POINTS else metrics
    models = [each.get("score", {}) for each in baseline.get("attempts", ())]
    if models and all(_gaps(metrics, each, best)[1] for each in models) and best.keys() <= models[0].keys():
        best = models[0]  # each figure is another model's, and none of them has all
    lines, problems = _gaps(metrics, ours, best)
    return judged(5, "accuracy", problems, "; ".join(lines))


def _gaps(metrics: Sequence[Metric], ours: Scores, best: Scores) -> tuple[list[str], list[str]]:
    """A line for each metric, and another for each that is too far behind."""
    lines, problems = [], []
    for metric in metrics:
        value, target = metric.of(ours), float(best[metric.name])
        digits = ".1f" if metric.name in IN_POINTS else ".4g"
        value = math.nan if value is None else value
        lines.append(f"{metric.words} {value:{digits}} against {target:{digits}}")
        is_judged = metric.name in IN_POINTS or len(metrics) == 1
        if is_judged and not (gap := metric.merit(target) - metric.merit(value)) <= most_gap(metric, target):
            problems.append(f"{lines[-1]}, a gap of {gap:{'.2f' if metric.name in IN_POINTS else '.3g'}}")
    return lines, problems


def from_reports(plan: Plan, manifest: Manifest, reports: Sequence[SiteStatus], terms: Terms) -> Iterator[Check]:
    """All that can be told from the statuses that the observer fetched."""
    if not reports:
        return
    told = [report for report in reports if report.model_digest or report.outcome != "unknown"]
    digests = {r.site: r.average_digest if manifest.stage == "average" else r.model_digest for r in reports}
    counted = {entry.site for entry in manifest.contributors}
    saved = [report.site for report in reports if report.saved]
    heard = {report.site for report in reports}
    planned = dict.fromkeys(site.name for site in plan.sites)
    silent = [name for name in planned | dict.fromkeys(manifest.shaped_by) if name not in heard]
    others = [
        f"{site} holds another model" for site, each in digests.items() if each not in (None, manifest.model_digest)
    ]
    if average := manifest.average_digest:
        others += [f"{r.site} holds another average" for r in reports if r.average_digest not in (None, average)]
    detail = f"{sum(map(bool, digests.values())):,} of {len(reports):,} sites report this model"
    without = [site for site, each in digests.items() if not each]
    yield except_for([*silent, *without], judged(1, "identical", others, detail))
    dropped = [f"the saved contribution of {site} is not in the model" for site in saved if site not in counted]
    detail = f"the {len(saved):,} sites that report being saved are in the model"
    yield except_for((site for site in silent if site not in counted), judged(2, "counted", dropped, detail))
    yield unchecked(3, "resumed", "that takes the sites' events, which stay at the sites")
    outcomes = dict.fromkeys(planned, "excluded") | dict.fromkeys(counted, "contributed")
    misled = [r.site for r in told if r.outcome != outcomes.get(r.site)]
    problems = [f"{site} has the wrong outcome" for site in misled]
    untold = sorted(heard - {report.site for report in told})
    yield except_for([*silent, *untold], judged(4, "told", problems, "each site knows its outcome"))
    caps = {site.name: terms.cap_bytes(site) for site in plan.everyone}
    reported = [(report.site, report.bytes_spent, caps[report.site]) for report in reports]
    yield except_for(silent, _budget_check(reported, "the sites' meters"))
    yield unchecked(5, "accuracy", "a baseline needs the pooled rows; rehearse with `skerry local --baseline`")


def gaps(run: RunRecord) -> dict[str, str]:
    """What the folder lacks of each site whose record is not whole."""
    found = dict.fromkeys(_lost_disks(run), "a fault replaced the disk")
    for site in run.sites:
        if missing := ["log"] * (not site.events) + ["disk"] * site.disk_is_gone:
            found[site.name] = f"{'lost for good, with ' if site.launch.lost else ''}no {' or '.join(missing)} here"
    return found


def _budget_check(amounts: Sequence[tuple[str, int, int]], counter: str) -> Check:
    problems = [f"{site} spent {sent:,} bytes of {budget:,}" for site, sent, budget in amounts if sent > budget]
    _, sent, budget = max(amounts, key=lambda entry: entry[1] / entry[2])
    return judged(5, "budget", problems, f"at most {format_bytes(sent)} of {format_bytes(budget)}, by {counter}")


def _acknowledgements(run: RunRecord) -> dict[tuple[str, str], set[str]]:
    keepers = defaultdict(set)
    for site in run.sites:
        for event in site.named("acknowledged_by"):
            if event["keeper"] != site.name:
                keepers[site.name, event["digest"]].add(event["keeper"])
    return keepers


def _lost_disks(run: RunRecord) -> dict[str, list[float]]:
    """When each site came back with an empty or old disk."""
    times = defaultdict(list)
    for fault in run.faults:
        if fault.action == "end" and fault.disk != "intact":
            times[fault.site].append(fault.time)
    return times


def _resumption_problems(site: SiteRecord, wiped_unix_s: Sequence[float]) -> Iterator[str]:
    """A checkpoint is logged once it is durable, so a site may resume from a newer one, but never from an older."""
    wipes: list[record.Event] = [{"event": "wiped", "time": time} for time in wiped_unix_s]
    durable_steps, owes_resumption, is_refused = 0, False, False
    events = site.named("started", "checkpoint", "resumed", "started_over")
    for event in sorted([*events, *wipes], key=lambda event: event["time"]):
        if event["event"] in ("wiped", "started_over"):
            durable_steps = 0 if is_refused or event["event"] == "wiped" else durable_steps
        elif event["event"] == "started":
            owes_resumption = durable_steps > 0
        else:
            if owes_resumption and event["event"] != "resumed":
                yield f"{site.name} started afresh, with a checkpoint at step {durable_steps:,}"
            elif event["steps"] < durable_steps:
                yield f"{site.name} went back to step {event['steps']:,}, with a checkpoint at {durable_steps:,}"
            durable_steps, owes_resumption, is_refused = event["steps"], False, event.get("is_refused", is_refused)
