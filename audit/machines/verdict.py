"""Judges a gathered folder, which has no scenario to make claims. They are derived from its list of faults.

A fault is {"fault", "elapsed_s", "sites"}, with "until_s" if it lasted. Three kinds promise more than the usual checks:

- "minority": the sites were cut off from before the cutoff, until the rest had had time to finish.
- "no quorum": from before the cutoff, no side had a majority of any cell.
- "holders": the sites hold a saved contribution, and were all unreachable from before its pieces were added.
"""

import itertools
import json

from audit.record import Record, read_lines


def first_s(record, machines, kind):
    """When the first of these machines logged such an event, on the run's clock. Theirs must be right."""
    times = [event["time"] for machine in machines for event in machine.events(kind)]
    return min(times, default=float("inf")) - record.plan["start_unix_s"]


def silent_stalls(record):
    """When the observer saw an overdue spread that had gained no piece since its last look, and named nobody."""

    def pieces(view):
        return {name: answer["site"]["pieces_held"] for name, answer in view["sites"].items()}

    views = [json.loads(view["stdout"]) for view in record.views if view["exit"] == 0]
    for before, view in itertools.pairwise(views):
        stands_still = set(view["phases"]) == {"spreading"} and pieces(before) == pieces(view)
        if view["overdue"] and stands_still and not view["waiting"]:
            yield round(view["elapsed_s"])


def claims(record, fault):
    struck = [machine for machine in record.machines if machine.site in fault["sites"]]
    match fault["fault"]:
        case "minority":
            for machine in record.machines:
                finished_s = first_s(record, [machine], "finished")
                on_time = (finished_s > fault["until_s"]) == (machine in struck)
                yield (
                    "the majority finishes during the cut, and the minority after",
                    on_time,
                    (machine.site, finished_s),
                )
            for machine in struck:
                yield "a site that was cut off exits with 3", machine.lives[-1]["exit"] == 3, machine.site
            times = [event["time"] for event in record.events("decided") if event["of"] in fault["sites"]]
            silent_s = min(times, default=0) - record.plan["start_unix_s"] - record.plan["cutoff_s"]
            yield "nobody is excluded within the grace period", silent_s >= record.plan["merge"]["grace_s"], silent_s
        case "no quorum":
            decided_s = first_s(record, record.machines, "decided")
            yield "nobody decides without a quorum", decided_s > fault["until_s"], decided_s
        case "holders":
            averaged_s = first_s(record, record.machines, "averaged")
            yield "nobody has the average without the holders", averaged_s > fault["until_s"], averaged_s
            shown = [json.loads(view["stdout"])["sites"].values() for view in record.views if view["exit"] == 0]
            named = [set(wait["sites"]) for view in shown for answer in view for wait in answer["site"]["waiting"]]
            yield "the observer is told who is needed", set(fault["sites"]) in named, ""


def write_log(folder):
    log = {"faults": json.loads((folder / "faults.json").read_text()), "views": read_lines(folder / "views.jsonl")}
    (folder / "log.json").write_text(json.dumps(log | {"claims": []}))
    record = Record(folder)
    stalls = list(silent_stalls(record))
    made = [
        ("every machine has a record", len(record.machines) == len(record.names), len(record.machines)),
        ("the observer looked", bool(record.views), ""),
        ("an overdue merge that stands still names what it waits for", not stalls, stalls),
    ]
    if record.finals:
        made += [claim for fault in record.faults for claim in claims(record, fault)]
    log["claims"] = [{"text": text, "holds": holds, "seen": str(seen)} for text, holds, seen in made]
    (folder / "log.json").write_text(json.dumps(log, indent=1))
