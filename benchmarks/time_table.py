"""Where the time went in a run of `benchmarks.machines` with whole passes, as tables in Markdown.

    python -m benchmarks.time_table run

The folder needs observer/, every machine's samples/, and each site's events.jsonl and status.json.
journal/where-the-time-goes.md explains the columns.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np

from benchmarks import samples
from benchmarks.time_spent import Spent, Usage, usages
from skerry.daemon.event_log import read_events
from skerry.fleet.bundle import EVENTS_FILE, Bundle
from skerry.net.packets import Packets
from skerry.ops.provision import observer_folder, site_folder
from skerry.planning.forecast import forecast
from skerry.verify.record import Event

Times = Mapping[str, float]  # by site
Row = Sequence[object]

PASS_ROUND_TRIPS = 3  # as in the planner's floor
# Each stage ends with this event, and a site that is idle in it waits for what is named last.
AVERAGE = (
    ("Freeze the weights", "frozen", "a processor"),
    ("Save them at three peers", "saved", "its keepers"),
    ("Agree on the contributors", "manifest", "the slowest site"),
    ("Sum, spread and write", "averaged", "other sites' sums"),
)
PASS = (
    ("Hear of the pass", "visit", "the roster"),
    ("Owners make the changes", "visit_followed", "their states"),
    ("Fetch the changes", "visit_updated", "owners and relays"),
    ("Compute the gradient", "visit_sent", "its trainer"),
    ("Owners gather the gradients", "visit_gathered", "slower members"),
    ("Owners step", "visit_stepped", "a processor"),
)
RESULT = (
    ("One site gathers the states", "result_gathered", "the last owners"),
    ("It writes the result", "result_written", "its trainer"),
)
SEAL = (
    ("Hear that the passes are over", "sealing", "the writer and its cell"),
    ("Fetch the result", "chunks_fetched", "the cell before"),
    ("Score it", "assessed", "its trainer"),
    ("Agree on the seal", "sealed", "the slowest site"),
    ("Write the final model", "finished", "a processor"),
)


class Run:
    def __init__(self, folder: Path) -> None:
        self.plan = plan = Bundle.open(observer_folder(folder)).plan
        self.cutoff = plan.start_unix_s + plan.cutoff_s
        self.rate_bytes_s = float(np.median([site.up_bytes_s for site in plan.sites]))
        self.events = defaultdict[str, list[Event]](list)
        logged = (event for site in plan.sites for event in read_events(site_folder(folder, site.name) / EVENTS_FILE))
        for event in sorted(logged, key=lambda event: event["time"]):
            self.events[event["event"]].append(event)
        self.usage, self.peak_bytes, sites = dict[str, Usage](), Counter[str](), {s.name: s for s in plan.sites}
        for machine in map(samples.read_samples, (folder / samples.FOLDER).iterdir()):
            self.usage |= usages(machine, sites)
            for name, used in (each for sample in machine for each in sample.sites.items()):
                self.peak_bytes[name] = max(self.peak_bytes[name], used.daemon_peak_bytes + used.trainer_peak_bytes)
        self.passes = sorted({event["number"] for event in self.events["visit_stepped"]})

    def times(self, event: str, number: int | None = None) -> Times:
        """When each site last logged that."""
        return {each["site"]: each["time"] for each in self.events[event] if number in (None, each.get("number"))}

    def began(self, number: int) -> float:
        """When that pass's roster went out, or the next one's if there was none."""
        return next(event["time"] for event in self.events["visit"] if event["number"] >= number)

    def spent(self, begin: float, end: float) -> Spent:
        """By all sites."""
        return Spent.total(each.between(begin, end) for each in self.usage.values())


class Stage(NamedTuple):
    """One stage, on one occasion."""

    marks_s: Sequence[float]  # from the phase's start, until half of the sites, 90% and all had finished
    spent: Spent  # by all sites, up to the 90%
    tail_s: Sequence[float]  # how much later the last tenth began than the others, and what more they spent on each


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))
def main(folder: Path) -> None:
    run = Run(folder)
    heads = "Half", "90%", "Last", "Computing", "Sending", "Receiving", "Disk", "Waiting", "For", "The last tenth"
    _table(("Phase", "Half", "90%", "Last", "Took", "Limit", "Times that", "Planner's floor"), phase_rows(run))
    _table(("Stage", *heads), stage_rows(run))
    _table(("Pass", "Took", "Gradients", "Lots", "Stepped", "Members in a step", "MB a member"), pass_rows(run))
    _table(("Seconds for", "Count", "Median", "Slowest 5%", "Slowest 1%", "Slowest"), request_rows(run))
    _table(("Check", "Found"), check_rows(run))


def phase_rows(run: Run) -> Iterator[Row]:
    plan, sites, passes = run.plan, len(run.usage), len(run.passes)
    assert plan.align and plan.align.visits
    reached = next(event for _, event, _ in SEAL[::-1] if run.events[event])  # a run may have been stopped early
    ends = [run.times(event) for event in ("averaged", "visit_stepped", "sealing", reached)]
    lasts = [run.cutoff, *(max(each.values()) for each in ends)]
    average_bytes, passes_bytes = (run.spent(*lasts[n : n + 2]).sent_bytes for n in (0, 1))
    member_bytes = passes_bytes / sum(len(run.times("visit", number)) for number in run.passes)
    result_bytes = Packets(0).sent_bytes(run.events["chunks_fetched"][-1]["bytes"])
    hops_s, expected = PASS_ROUND_TRIPS * plan.link.round_trip_s, forecast(plan)
    passes_s, planned_s = (
        passes * (each / run.rate_bytes_s + hops_s) for each in (member_bytes, plan.align.visits.visit_bytes)
    )
    limits_s = average_bytes / sites / run.rate_bytes_s, passes_s, 0, result_bytes / run.rate_bytes_s
    floors_s = (
        expected.commit_floor_s,
        planned_s,
        0,
        Packets(0).sent_bytes(plan.align.sums.handover_bytes) / run.rate_bytes_s,
    )
    names = "The average", f"{passes} passes", "Writing the result", f"The seal, until `{reached}`", "The whole merge"
    takes_s = [*np.diff(lasts), lasts[-1] - run.cutoff]
    columns = names, [*ends, ends[-1]], takes_s, [*limits_s, sum(limits_s)], [*floors_s, sum(floors_s)]
    for name, times, took_s, limit_s, floor_s in zip(*columns, strict=True):
        yield name, *_marks_s(times, run.cutoff), took_s, limit_s, f"{took_s / limit_s:.1f}" if limit_s else "", floor_s


def stage_rows(run: Run) -> Iterator[Row]:
    """The first pass is left out, since it has no states or changes to fetch."""
    last_step = run.events["visit_stepped"][-1]["time"]
    phases = {
        "The average": (AVERAGE, [(run.cutoff, None)]),
        "A pass": (PASS, [(run.began(number), number) for number in run.passes[1:]]),
        "The result": (RESULT, [(last_step, None)]),
        "The seal": (SEAL, [(run.events["result_written"][-1]["time"], None)]),
    }
    for title, (names, occasions) in phases.items():
        yield [f"**{title}**"]
        found = [stages(run.usage, [run.times(event, number) for _, event, _ in names], at) for at, number in occasions]
        for (name, _, awaited), *each in zip(names, *found, strict=True):
            if each := list(filter(None, each)):
                shares = _shares(Spent.total(stage.spent for stage in each))
                marks_s, tail_s = np.median([s.marks_s for s in each], 0), np.mean([s.tail_s for s in each], 0)
                yield name, *marks_s, *shares, awaited, _cause(tail_s)
    for name, begin, end in ("passes", run.began(1), last_step), ("merge", run.cutoff, np.inf):
        yield (
            f"**All sites, in the whole {name}**",
            "",
            "",
            "",
            *_shares(run.spent(begin, end)),
            "their turn",
        )


def pass_rows(run: Run) -> Iterator[Row]:
    for number in run.passes:
        begin, end, members = run.began(number), run.began(number + 1), run.times("visit", number)
        lots = sum(event["number"] == number for event in run.events["visit_followed"])
        steps = [event["members"] for event in run.events["visit_stepped"] if event["number"] == number]
        sent_bytes = run.spent(begin, end).sent_bytes / len(members)
        counts = len(run.times("visit_sent", number)), lots, len(steps)
        yield number, end - begin, *counts, f"{np.mean(steps):.1f}", f"{sent_bytes / 1e6:.1f}"


def request_rows(run: Run) -> Iterator[Row]:
    passes = run.passes[1:]
    requests_s = {
        "A pass, from one roster to the next": [run.began(number + 1) - run.began(number) for number in passes],
        "A member's gradient, from the roster": [
            time - run.began(number) for number in passes for time in run.times("visit_sent", number).values()
        ],
    }
    for event in run.events["transfer"]:
        if event["peer"] != event["site"] and run.began(passes[0]) < event["time"] < run.began(passes[-1] + 1):
            requests_s.setdefault(f"One transfer of {event['wanted'].lower()}", []).append(event["moving_s"])
    for name, each in requests_s.items():
        yield name, len(each), *np.percentile(each, [50, 95, 99, 100])


def check_rows(run: Run) -> Iterator[Row]:
    digests = {event["site"]: event["model_digest"] for event in run.events["finished"]}
    billed = {event["site"]: event["spent"] for event in run.events["bytes"]}
    counted = {site: usage.between(0, np.inf) for site, usage in run.usage.items()}
    budgets, total = {site.name: site.budget_bytes for site in run.plan.sites}, Spent.total(counted.values())
    yield "Sites that finished", f"{len(digests)} of {len(budgets)}"
    yield "Different final models", len(set(digests.values()))
    yield "MB sent, by each site's ledger", _spread(billed.values(), 1e6)
    yield "MB sent, by the kernel", _spread((each.sent_bytes for each in counted.values()), 1e6)
    yield (
        "Sites over their budget",
        sum(max(billed[site], counted[site].sent_bytes) > budgets[site] for site in counted),
    )
    yield "Bytes that TCP sent again", f"{total.resent_bytes / total.sent_bytes:.1%}"
    yield "Time without a processor, against computing", f"{total.queued_s / total.computing_s:.1%}"
    yield "MB of memory, the daemon's peak plus the trainer's", _spread(run.peak_bytes.values(), 1e6)


def stages(usage: Mapping[str, Usage], ends: Sequence[Times], began: float) -> Iterator[Stage | None]:
    """A site begins each stage when it has ended the one before. None stands for a stage that no site ended."""
    reached = defaultdict(lambda: began)
    for times in ends:
        spans = {site: (reached[site], max(reached[site], time)) for site, time in times.items()}
        reached.update((site, end) for site, (_, end) in spans.items())
        yield _stage(usage, spans, began) if spans else None


def _stage(usage: Mapping[str, Usage], spans: Mapping[str, tuple[float, float]], began: float) -> Stage:
    marks_s = _marks_s({site: end for site, (_, end) in spans.items()}, began)
    most = began + marks_s[1]
    spent = Spent.total(usage[site].between(min(begin, most), min(end, most)) for site, (begin, end) in spans.items())
    in_order = sorted(spans, key=lambda site: spans[site][1])
    costs_s = np.array([(spans[site][0], *usage[site].between(*spans[site]).times_s) for site in in_order])
    others = int(0.9 * len(spans))
    return Stage(marks_s, spent, costs_s[others:].mean(0) - costs_s[: max(1, others)].mean(0))


def _marks_s(times: Times, began: float) -> list[float]:
    return list(np.percentile(list(times.values()), [50, 90, 100]) - began)


def _shares(spent: Spent) -> list[str]:
    return [f"{each / (sum(spent.times_s) or 1):.0%}" for each in spent.times_s]


def _cause(tail_s: Sequence[float]) -> str:
    """What cost the last tenth a second or more, largest first."""
    causes = "began {} s later", "computed {} s more", "sent for {} s more", "received for {} s more"
    causes += "were on disk {} s more", "waited {} s more"
    largest = sorted(zip(tail_s, causes, strict=True), reverse=True)
    return ", ".join(cause.format(round(more_s)) for more_s, cause in largest if more_s >= 1)


def _spread(amounts: Iterable[float], unit: float) -> str:
    return "{:,.0f} at the median, {:,.0f} at most".format(*np.percentile(list(amounts), [50, 100]) / unit)


def _table(heads: Row, rows: Iterable[Row]) -> None:
    for row in heads, ["---"] * len(heads), *rows:
        cells = [f"{each:,.0f}" if isinstance(each, float) else str(each) for each in row]
        click.echo("| " + " | ".join(cells + [""] * (len(heads) - len(cells))) + " |")
    click.echo()


if __name__ == "__main__":
    main()
