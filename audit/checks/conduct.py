"""Promises 4 and 5: survivors finish and know their outcome, nobody is excluded without cause, and budgets hold."""

import itertools
import json

TAKING_PART = {"frozen", "holding", "stored", "proposing"}
ERROR = "unreadable row ["  # of audit/rig/task.py


def survivors_finish(record):
    if not record.finals and record.doomed != set(record.names):
        yield "no site has a final model"
    for machine in record.machines:
        if not machine.gone and not machine.final.exists() and machine.site not in record.doomed:
            yield f"{machine.site} has no final model; exit {machine.lives[-1]['exit']}; see {machine.bundle}"
        if machine.final.exists() and not machine.average.exists():
            yield f"{machine.site} has a final model, and no average"


def told(record):
    """A site that holds the model says why it was excluded and exits with 3, or exits with 0."""
    reasons = {entry["site"]: entry["reason"] for entry in record.manifest["excluded"]}
    for event in record.events("excluded"):
        if event["site"] not in reasons:
            yield f"{event['site']} was told that it is excluded, and is not"
    for machine in record.machines:
        if machine.gone or not machine.final.exists():
            continue
        reason, status = reasons.get(machine.site), machine.status["site"]
        if machine.lives[-1]["exit"] != (3 if reason else 0):
            yield f"{machine.site} exited with {machine.lives[-1]['exit']}; reason for exclusion: {reason}"
        if reason and not (machine.events("excluded") and status["outcome"] == "excluded" and status["reason"]):
            yield f"{machine.site} was not told of its exclusion: {status}"


def excluded_for_cause(record):
    excluded = record.manifest["excluded"]
    yield from (f"no fault struck {entry}" for entry in excluded if entry["site"] not in record.struck)


def catches_up_first(record):
    """Without its disk, a site takes no part until it has caught up, and sends what the margin allows for one life.

    On an old or damaged disk, it may find a copy that it had before.
    """
    for machine in record.machines:
        held = [event for each in record.machines_of(machine.site) for event in each.events("holding")]
        for life in (life for life in machine.lives if life["disk"] != "intact"):
            for event in itertools.takewhile(lambda event: event["event"] != "caught_up", life["events"]):
                sent = sum(event.get("by_purpose", {}).values())
                if event["event"] == "holding" and life["disk"] in ("old", "damaged"):
                    began = life["events"][0]["time"]
                    if any(each["digest"] == event["digest"] and each["time"] < began for each in held):
                        continue
                if event["event"] in TAKING_PART or sent > record.plan["budget"]["margin_bytes"] / 2:
                    yield f"{machine.site} had not caught up at {event}"


def no_crashes(record):
    for machine in record.machines:
        twinned = len(record.machines_of(machine.site)) > 1
        for event in machine.events("failed"):
            problem = event.get("problem", "")
            if not (twinned and "another copy" in problem) and not (machine.retired and "key was retired" in problem):
                yield f"{machine.site}: {event}"
        sabotaged = any(f["fault"] == "sabotage" and machine.site in f["sites"] for f in record.faults)
        if not sabotaged and "Traceback" in (machine.bundle / "output.log").read_text():
            yield f"there is a traceback in {machine.bundle}/output.log"


def observer_is_told_the_truth(record):
    for view in record.views:
        if view["exit"] != 0:
            yield f"status exited with {view['exit']}: {view['stderr']}"
            continue
        for name, answer in json.loads(view["stdout"])["sites"].items():
            status = answer["site"]
            outcome = "contributed" if name in record.contributors else "excluded"
            if status["outcome"] not in ("unknown", outcome) or (status["saved"] and outcome == "excluded"):
                yield f"{name} is {outcome}, and showed {status}"


def errors_stay_home(record):
    """An exception that quotes a row is in no answer to the observer, and in no file at any other site."""
    yield from ("the observer was sent an exception's text" for view in record.views if ERROR in view["stdout"])
    for machine in record.machines:
        if not record.settings["sabotage"].get(str(record.names.index(machine.site)), "").startswith("quote"):
            files = (path for path in machine.bundle.rglob("*") if path.is_file())
            yield from (f"{path} has an exception's text" for path in files if ERROR.encode() in path.read_bytes())


def within_budget(record):
    """By the kernel's count, over all of a site's lives and machines."""
    for site in record.plan["sites"]:
        sent = sum(machine.sent_bytes for machine in record.machines_of(site["name"]))
        if sent > site["budget_bytes"]:
            yield f"{site['name']} sent {sent} bytes of a budget of {site['budget_bytes']}"


def meter_misses_nothing(record):
    """A meter that misses more than the plan's margin would overspend in a run that used its whole budget."""
    for site in record.names:
        machines = record.machines_of(site)
        reading = "ceiling" if all(machine.gone for machine in machines) else "spent"  # the dead take no last reading
        sent = sum(machine.sent_bytes for machine in machines)
        metered = max((event[reading] for machine in machines for event in machine.events("bytes")), default=0)
        if sent > metered + record.plan["budget"]["margin_bytes"]:
            yield f"{site} sent {sent} bytes, and its meter shows {metered}"


def claims_hold(record):
    yield from (f"{claim['text']}: {claim['seen']}" for claim in record.claims if not claim["holds"])


ALWAYS = [claims_hold, survivors_finish, catches_up_first, no_crashes, within_budget, meter_misses_nothing]
CHECKS = [told, excluded_for_cause, observer_is_told_the_truth, errors_stay_home]
