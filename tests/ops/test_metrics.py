import asyncio
import json
import re
import shutil
import subprocess
from contextlib import suppress
from importlib import resources
from urllib.request import ProxyHandler, build_opener

import pytest

from skerry.budget.account import Account
from skerry.budget.ledger import Ledger
from skerry.daemon import metrics
from skerry.daemon.metrics import SiteCollector
from skerry.daemon.snapshot import Snapshot, TrainerStatus
from skerry.formats.status import SiteStatus, Waiting
from tests.rehearsal.test_faults_file import PLAN

RULES = resources.files("skerry.ops") / "alerts.yml"


def snapshot(**sent):
    site = SiteStatus(
        site="north",
        phase="training",
        elapsed_s=1,
        clock_error_s=0,
        budget_bytes=10**8,
        bytes_spent=sum(sent.values()),
        bytes_by_purpose=sent,
        saved=False,
        outcome="unknown",
        reason=None,
        pieces_held=0,
        pieces=8,
        waiting=(Waiting("a quorum of its cell", ("east",)),),
        unreachable=(),
        model_digest=None,
    )
    return Snapshot(time=0, pid=1, running=True, site=site, trainer=TrainerStatus(loss=1), history=(), score=None)


def test_a_counter_falls_neither_at_a_refund_nor_at_a_restart(tmp_path):
    def scrapes(*snapshots):
        collector = SiteCollector(PLAN, iter(snapshots).__next__, tmp_path / "counters.json")
        for _ in snapshots:
            (sent,) = (metric for metric in collector.collect() if metric.type == "counter")
            yield {sample.labels["purpose"]: sample.value for sample in sent.samples}

    high = {"gossip": 900, "strangers": 60}
    assert list(scrapes(snapshot(**high), snapshot(gossip=850))) == [high, high]
    assert list(scrapes(snapshot(), snapshot(gossip=950))) == [high, high | {"gossip": 950}]


@pytest.mark.parametrize(("metered", "is_local"), [(True, False), (False, False), (True, True)])
def test_scrapes_from_other_machines_are_charged_and_end_within_their_share(project, monkeypatch, metered, is_local):
    project.fleet.write_text(project.fleet.read_text() + f"\n[metrics]\nmetered = {json.dumps(metered)}\n")
    project.set(budget="10 MB")
    project.provision()
    bundle, events, sizes = project.bundle("north"), [], []
    ledger = Ledger(bundle.plan.budget, budget_bytes := bundle.plan.sites[0].budget_bytes)
    if not is_local:
        monkeypatch.setattr(metrics, "_is_local", lambda *_: "metrics_failed" in events)

    def scrape():
        (target,) = json.loads(bundle.metrics_path.read_text())[0]["targets"]
        with build_opener(ProxyHandler({})).open(f"http://{target}/metrics") as answer:
            return len(answer.read())

    async def run():
        account = Account(ledger, None, None)
        serving = asyncio.create_task(metrics.serve_metrics(bundle, snapshot, account, lambda e, **_: events.append(e)))
        await asyncio.sleep(0)
        with suppress(OSError):
            while len(sizes) < 40:
                sizes.append(await asyncio.to_thread(scrape))
        while len(sizes) < 40 and events.count("metrics") < 2:
            await asyncio.sleep(0.01)
        assert await asyncio.to_thread(scrape)  # from this machine
        serving.cancel()

    asyncio.run(run())
    if metered and not is_local:
        assert 0 < sum(sizes) < ledger.spent <= 0.005 * budget_bytes
        assert events == ["metrics", "metrics_failed", "metrics"]
    else:
        assert (len(sizes), ledger.spent) == (40, 0)


def test_the_rules_use_only_metrics_that_sites_serve(tmp_path):
    served = {metric.name for metric in SiteCollector(PLAN, snapshot, tmp_path / "counters.json").collect()}
    assert set(re.findall(r"skerry_\w+", RULES.read_text())) <= served


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus")
def test_each_rule_fires_for_a_troubled_site_and_none_for_a_healthy_one(tmp_path):
    def case(alerts, values):
        labels = '{run="r",site="s",instance="i",job="skerry",'
        series = [
            {"series": (name if "{" in name else name + "{}").replace("{", labels), "values": f"{value}x300"}
            for name, value in values.items()
        ]
        firing = [{"labels": f'{{alertname="{alert}"}}', "value": 1} for alert in alerts]
        check = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "5h", "exp_samples": firing}
        return {"interval": "1m", "input_series": series, "promql_expr_test": [check]}

    healthy = {
        "up": "1",
        'skerry_phase{state="training"}': "1",
        'skerry_phase{state="finished"}': "0",
        'skerry_outcome{state="excluded"}': "0",
        "skerry_steps": "0+1",
        "skerry_loss": "1",
        "skerry_clock_error_seconds": "2",
        "skerry_spent_bytes": "50",
        "skerry_budget_bytes": "100",
        "skerry_elapsed_seconds": "0+60",
        "skerry_deadline_seconds": "99999",
    }
    troubled = healthy | {
        "up": "0",
        'skerry_outcome{state="excluded"}': "1",
        "skerry_steps": "7",
        "skerry_loss": "0+1",
        "skerry_clock_error_seconds": "-90",
        "skerry_spent_bytes": "99",
        "skerry_deadline_seconds": "600",
        "skerry_waiting_for": "1",
        "skerry_aligning_cut_short": "1",
        "skerry_model_of_use": "0",
    }
    last_month = {'skerry_phase{state="finished"}': "1"}
    done = healthy | last_month | {"up": "0", 'skerry_phase{state="training"}': "0"}
    (died := case(["SkerrySiteDown"], healthy | {"up": "0"}))["input_series"] += [
        {"series": each["series"].replace('"r"', '"earlier"'), "values": "1x60 stale"}
        for each in case([], last_month)["input_series"]
    ]
    every_alert = re.findall(r"alert: (\w+)", RULES.read_text())
    tests = {
        "rule_files": [str(RULES)],
        "tests": [case([], healthy), case([], done), died, case(every_alert, troubled)],
    }
    (tmp_path / "tests.yml").write_text(json.dumps(tests))
    for command in (["check", "rules", RULES], ["test", "rules", tmp_path / "tests.yml"]):
        done = subprocess.run(["promtool", *command], capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus")
@pytest.mark.parametrize("has_finished", [False, True])
def test_a_site_that_left_ten_days_ago_is_down_only_if_it_had_not_finished(tmp_path, has_finished):
    labels = 'job="skerry",instance="north"'
    series = [
        {"series": f"up{{{labels}}}", "values": "1x60 0x3000"},
        {"series": f'skerry_phase{{{labels},run="r",state="finished"}}', "values": f"{has_finished:d}x60 stale"},
    ]
    firing = {"expr": 'count(ALERTS{alertname="SkerrySiteDown",alertstate="firing"})', "eval_time": "10d"}
    firing["exp_samples"] = [] if has_finished else [{"labels": "{}", "value": 1}]
    test = {"interval": "5m", "input_series": series, "promql_expr_test": [firing]}
    tests = {"rule_files": [str(RULES)], "evaluation_interval": "2h", "tests": [test]}
    (tmp_path / "tests.yml").write_text(json.dumps(tests))
    done = subprocess.run(["promtool", "test", "rules", tmp_path / "tests.yml"], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
