"""Opens a stored plan of any version. An earlier one is translated, and its run goes on by today's rules.

A plan's digest names its run in every bundle, state folder and manifest, so it must survive that. Versions 1 and 2 took
it over their own JSON, less the fields of version 2 that held their defaults. The translated plan carries that text.
"""

import json
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from skerry.formats.align import AlignPlan, SumSize
from skerry.formats.documents import read_file
from skerry.formats.plan import PLAN_VERSION, AlignSchedule, Plan

CORRECTION_BITS = 5.0
SEAL_SHARE = 0.1  # of what version 2 gave to aligning

_VERSION_2_DEFAULTS = {
    **dict.fromkeys(("stated_budget_bytes", "structure", "probe", "core", "updates", "metric", "own_fault_deadline_s")),
    **{"untraced": "", "changes": False, "billing": "sent", "overlay_bytes": 0, "least_rows": 1},
    **{"stays_until_told": False, "align_bytes": 0},
}


def read_plan(path: Path, *fix: str) -> Plan:
    return read_file(path, decode_plan, *fix)


def decode_plan(text: bytes) -> Plan:
    """Raises `msgspec.DecodeError` unless it is a plan."""
    stored = msgspec.json.decode(text, type=dict[str, Any])
    try:
        if stored.get("version", 1) >= PLAN_VERSION:
            return msgspec.json.decode(text, type=Plan)
        return _translated(_as_digested(json.loads(stored["stored"]) if stored.get("stored") else stored))
    except (KeyError, TypeError, AttributeError, ZeroDivisionError, json.JSONDecodeError) as error:
        raise msgspec.DecodeError(f"it is not a whole plan: {error!r}") from None


def _as_digested(stored: dict[str, Any]) -> dict[str, Any]:
    def trimmed(fields: dict[str, Any]) -> dict[str, Any]:
        return {name: value for name, value in fields.items() if value != _VERSION_2_DEFAULTS.get(name, ...)}

    plan = dict(stored)
    plan |= {name: trimmed(stored[name]) for name in ("layout", "link", "training", "merge", "budget")}
    plan["sites"] = [trimmed(site) for site in plan["sites"]]
    plan["layout"]["tensors"] = [trimmed(tensor) for tensor in plan["layout"]["tensors"]]
    later = {name: plan.pop(name, None) for name in ("align", "learning")}
    return plan | {name: value for name, value in later.items() if value and plan["version"] > 1}


def _translated(old: dict[str, Any]) -> Plan:
    """Version 2 had passes of all sites, before the commit. They become the closing, and pay for the seal."""
    fields = {name: value for name, value in old.items() if name not in ("align", "learning")}
    plan = msgspec.convert(fields | {"stored": msgspec.json.encode(old).decode()}, Plan)
    # Its layout has settled which readings are scaled. Today's trial could only refuse the model, in mid-run.
    plan = replace(plan, training=replace(plan.training, standardize=False))
    if plan.merge.own_fault_deadline_s is None:  # or a cell in which most cannot store would have no deadline at all
        plan = replace(plan, merge=replace(plan.merge, own_fault_deadline_s=plan.merge.store_deadline_s))
    if not (align := old.get("align")):
        return plan
    seal_bytes = round(SEAL_SHARE * align["allowance_bytes"])
    passes, pass_s = round((1 - SEAL_SHARE) * align["sums"]["passes"]), align["pass_s"]
    sums = AlignPlan(
        each_pass=msgspec.convert(align["sums"]["each_pass"], SumSize),
        laps=0,
        turn_passes=0,
        closing_passes=passes,
        width=len(plan.cells),
        correction_bits=CORRECTION_BITS,
        handover_bytes=plan.layout.model_bytes,
    )
    schedule = AlignSchedule(
        sums=sums,
        allowance_bytes=align["allowance_bytes"] - seal_bytes,
        pass_bytes=align["pass_bytes"],
        duration_s=align["duration_s"],
        expected_s=passes * pass_s + align["preview_s"],
        pass_s=pass_s,
        closing_pass_s=pass_s,
        handover_s=align["preview_s"],
        seal_s=align["preview_s"],
        gradient_s=align["gradient_s"],
    )
    budget = replace(plan.budget, align_bytes=max(0, plan.budget.align_bytes - seal_bytes), seal_bytes=seal_bytes)
    return replace(plan, align=schedule, budget=budget)
