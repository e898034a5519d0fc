import json
import re

import pytest
from click.testing import CliRunner

from skerry.cli.main import main
from tests.fleets import write_fleet


@pytest.fixture
def plan(tmp_path):
    run = {"name": "[red]gearbox", "task": "skerry.tasks.turbine", "budget": "5 models"}
    link = {"up": "500 kbit/s", "down": "500 kbit/s", "round_trip": "1.2s", "price": "4 EUR per GB"}
    path = write_fleet(tmp_path, 96, "2h", run=run, link=link)
    return lambda *options: CliRunner().invoke(main, ["plan", str(path), *options])


def test_options_replace_the_sites_and_the_budget(plan):
    result = json.loads(plan("--json", "--sites", "1000", "--budget", "12 MB").output)
    assert result["sites"] == sum(result["cells"]) == 1000
    assert sum(result["bytes_by_purpose"].values()) == result["sent_bytes"] < result["budget_bytes"] == 12_000_000
    assert result["bill"]["at_most"] == pytest.approx(48)


def test_the_text_gives_the_quorum_and_the_bill_and_keeps_names_as_text(plan):
    text = plan().output
    assert all(words in text for words in ("[red]gearbox: 96 sites in 3 cells", "17 of 32", "EUR"))
    assert "12 down in each cell" in text


def test_the_least_budget_that_a_refusal_names_is_enough_and_is_near_the_least(plan):
    least = float(re.search(r"([\d.]+)\s+models\)", plan("--budget", "0.2 models").output)[1])
    assert plan("--budget", f"{least} models").exit_code == 0
    assert plan("--budget", f"{0.9 * least:.3f} models").exit_code == 2


@pytest.mark.parametrize(
    ("budget", "words"),
    [("0.2 models", "Make it at least"), ("0.5 models", "a useful model"), ("800 Mb", "could be bits or bytes")],
)
def test_a_bad_budget_is_refused_with_the_fix(plan, budget, words):
    result = plan("--budget", budget)
    assert result.exit_code == 2
    assert words in result.output
