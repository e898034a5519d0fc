"""One HTML page about a run, which needs no other file, no script and no network."""

import base64
from dataclasses import dataclass

import jinja2

from skerry.budget.meter import COMMIT_PURPOSES, MERGE_PURPOSES
from skerry.daemon.snapshot import withheld_scores
from skerry.fleet.units import format_bytes, format_duration, format_time
from skerry.formats.lineage import shapers_in
from skerry.formats.manifest import ancestry
from skerry.planning.forecast import forecast
from skerry.report.data import RunData, SiteData
from skerry.report.drawing import MOST_NAMED
from skerry.report.plots import draw_plots
from skerry.report.scorecard import sections
from skerry.report.scores import explained_scores
from skerry.verify.findings import not_judged
from skerry.verify.signoff import signoff
from skerry.verify.summary import merge_floor_s
from skerry.verify.wording import NOT_JUDGED, describe_losses, seal_rows


@dataclass(frozen=True)
class Headline:
    label: str
    value: str
    note: str


def render_page(run: RunData) -> str:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("skerry.report", "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters |= {
        "bytes": format_bytes,
        "duration": format_duration,
        "time": format_time,
        "url": _data_url,
        "by_name": dict,
    }
    manifest, card = run.verdict.manifest, run.verdict.scorecard
    rows = seal_rows(withheld := withheld_scores(run.plan, manifest, (x.snapshot for x in run.sites)), None, card)
    return environment.get_template("page.html").render(
        run=run,
        manifest=manifest,
        contributors={entry.site: entry for entry in manifest.contributors} if manifest else {},
        signoff=signoff(run.verdict),
        scores=[*explained_scores(run, withheld)] if manifest else [],
        parents=[*shapers_in(ancestry(manifest))][-2::-1] if manifest else [],
        headlines=_headlines(run),
        seal_rows=[row for row in rows if row[0] != NOT_JUDGED],
        sections=sections(card) if card else [],
        unjudged=list(not_judged(card, has_parent=bool(run.plan.parent), most=MOST_NAMED)),
        most_named=MOST_NAMED,
        plots=draw_plots(run),
        troubles=[(site.plan.name, trouble) for site in run.sites if (trouble := _trouble(site))],
    )


def _data_url(svg: bytes) -> str:
    return f"data:image/svg+xml;base64,{base64.b64encode(svg).decode()}"


def _headlines(run: RunData) -> list[Headline]:
    plan, manifest = run.plan, run.verdict.manifest
    headlines = []
    if manifest:
        counts = f"{len(manifest.contributors):,} of {len(plan.sites):,}"
        headlines.append(Headline("Contributors", counts, f"{len(manifest.excluded):,} excluded"))
    else:
        headlines.append(Headline("Final model", "none", "no site holds a sound one"))
    if (metric := run.metric) and (value := run.score(metric.name)) is not None:
        baseline = metric.of(run.baseline)
        note = "on held-out rows" if baseline is None else f"centralized: {metric.format(baseline)}"
        headlines.append(Headline(metric.label, metric.format(value), note))
    busiest = max(run.sites, key=lambda site: site.sent_bytes / site.plan.budget_bytes)
    budget = f"of a budget of {format_bytes(busiest.plan.budget_bytes)}"
    headlines.append(Headline("Most sent by a site", format_bytes(busiest.sent_bytes), budget))
    if sent_bytes := sum(site.sent_bytes for site in run.sites):
        by_purpose = run.bytes_by_purpose
        share = sum(by_purpose[purpose.name.lower()] for purpose in MERGE_PURPOSES) / sent_bytes
        note = f"of {format_bytes(sent_bytes)} in all"
        if plan.align:
            commit = sum(by_purpose[purpose.name.lower()] for purpose in COMMIT_PURPOSES) / sent_bytes
            note += f": the average {commit:.0%}, aligning {share - commit:.0%}"
        headlines.append(Headline("Bytes in the merge", f"{share:.0%}", note))
    if manifest and plan.align:
        note = describe_losses(manifest.corrections[0]) if manifest.corrections else "no correction was sealed"
        turns = max((s.snapshot.site.align.turn for s in run.sites if s.snapshot and s.snapshot.site.align), default=0)
        headlines.append(
            Headline("Aligning", f"{run.passes:,} passes", f"in {turns} turns; " * (1 < turns < run.passes) + note)
        )
    if (window_s := run.window_s) is not None:
        floor_s, model_s = merge_floor_s(plan, run.passes), forecast(plan).model_time_s
        note = f"{window_s / model_s:.2f} T; the floor is {floor_s / model_s:.2f} T"
        headlines.append(Headline("Merge window", format_duration(window_s), note))
    return headlines


def _trouble(site: SiteData) -> str:
    """What an operator should know about this site, if anything."""
    notes = [f"{fault.kind.replace('_', ' ')} injected at {format_duration(fault.elapsed_s)}" for fault in site.faults]
    if site.snapshot is None:
        return "; ".join([*notes, "no report"])
    status, trainer = site.snapshot.site, site.snapshot.trainer
    if status.phase != "finished":
        notes.append(f"last seen {status.phase.replace('_', ' ')}")
        notes += [f"waiting for {wait.what} ({', '.join(wait.sites)})" for wait in status.waiting]
    return "; ".join(filter(None, [*notes, trainer.problem, trainer.warning, trainer.skips]))
