"""skerry calls the user's code, and never watches it to learn what it means: journal/the-contract.md.

Each list of exceptions may only shrink.
"""

import ast
from collections.abc import Iterator
from functools import cache
from pathlib import Path

import pytest

SOURCE = Path(__file__).parents[1] / "src" / "skerry"

MAY_OPEN_A_BATCH = {
    "tasks/contract.py": "it is the contract",
    "tasks/checks/": "they only refuse or warn",
    "tasks/tracing/": "their batches are made up",
    "tasks/lineage/fingerprint.py": "its batches are made up",
    "data/": "it makes the batches",
    "workloads/": "they are tasks",
    "tasks/targets.py": "it reorders the rows of all parts alike",
    "passes/judge/judged_rows.py": "it makes a Table's rows a Table again",
    "trainer/scoring.py": "likewise",
    "trainer/intake.py": "a task's batch follows its rows' numbers",
    "trainer/aligning/source.py": "likewise",
}
WATCHERS = {"TorchFunctionMode", "__torch_function__", "grad_fn", "signature"}
MAY_WATCH = {
    "tasks/tracing/": "it finds which layer feeds which",
    "tasks/checks/": "they only refuse or warn",
    "data/devices.py": "it keeps a trial off the GPU",
    "tasks/model.py": "it loads weights unseen by autograd",
    "tasks/scaling/standardized.py": "it finds the first input among keywords",
    "tasks/scaling/heads.py": "it finds which weights feed which last layer",
    "tasks/loading.py": "`heldout` may take an argument",
    "trainer/feed.py": "it reads the arguments of torch's DataLoader",
    "trainer/shadows.py": "it follows a loop's copies of the weights",
}
CEILINGS = {  # lines of Python in a folder and below it. To raise one, say in the journal what could not be deleted
    "budget": 900,
    "cell": 1500,
    "cli": 1900,
    "daemon": 4300,
    "data": 4800,
    "fleet": 2000,
    "formats": 4500,
    "frameworks": 600,
    "lab": 5200,
    "learning": 4100,
    "merge": 14900,
    "net": 4500,
    "ops": 5200,
    "passes": 3600,
    "planning": 2300,
    "report": 700,
    "storage": 700,
    "tasks": 6700,
    "tasks/checks": 1100,
    "tensors": 2200,
    "trainer": 6400,
    "validation": 1700,
    "verify": 2500,
    "workloads": 1800,
}


@cache
def modules() -> dict[str, ast.Module]:
    return {str(path.relative_to(SOURCE)): ast.parse(path.read_text()) for path in sorted(SOURCE.rglob("*.py"))}


def breaches(is_breach, exceptions) -> list[str]:
    others = {name: module for name, module in modules().items() if not name.startswith(tuple(exceptions))}
    return [f"{name}:{node.lineno}" for name, module in others.items() for node in ast.walk(module) if is_breach(node)]


def opens_a_batch(node: ast.AST) -> bool:
    is_unpacked = isinstance(node, ast.Assign) and isinstance(node.targets[0], ast.Tuple)
    if not (is_unpacked or isinstance(node, ast.Subscript | ast.Starred)):
        return False
    is_for_model = isinstance(value := node.value, ast.Call) and getattr(value.func, "id", "") == "for_model"
    return is_for_model or getattr(value, "id", "") == "batch"


def watches(node: ast.AST) -> bool:
    if isinstance(node, ast.Attribute) and node.attr == "signature":
        return getattr(node.value, "id", "") == "inspect"
    if isinstance(node, ast.ImportFrom):
        return node.module in ("inspect", "torch.overrides") and any(each.name in WATCHERS for each in node.names)
    names = (getattr(node, field, None) for field in ("attr", "name", "value"))
    return hasattr(node, "lineno") and any(isinstance(x, str) and x in WATCHERS - {"signature"} for x in names)


def test_only_the_contract_takes_a_batch_apart():
    assert breaches(opens_a_batch, MAY_OPEN_A_BATCH) == [], "use objective.parts(batch)"


def test_only_tracing_and_checks_watch_the_users_code():
    assert breaches(watches, MAY_WATCH) == [], "have the task state it in its contract"


@pytest.mark.parametrize(
    ("rule", "code"),
    [
        (opens_a_batch, "labels = batch[-1]"),
        (opens_a_batch, "*features, labels = for_model(rows, model)"),
        (opens_a_batch, "model(*batch)"),
        (watches, "inspect.signature(loss)"),
        (watches, "from torch.overrides import TorchFunctionMode"),
        (watches, "getattr(outputs, 'grad_fn')"),
        (watches, "outputs.grad_fn"),
    ],
)
def test_those_rules_find_a_breach(rule, code):
    assert any(map(rule, ast.walk(ast.parse(code))))


def checks() -> Iterator[tuple[str, ast.FunctionDef | ast.ClassDef]]:
    for name, module in modules().items():
        for node in module.body if name.startswith("tasks/checks/") else ():
            if isinstance(node, ast.FunctionDef | ast.ClassDef) and not node.name.startswith("_"):
                yield name, node


def test_a_check_returns_only_a_refusal_or_the_text_of_a_warning():
    allowed = {"BadInput", "BadInput | None", "str", "str | None"}
    returned = {f"{name}: {x.name}": ast.unparse(getattr(x, "returns", x)) for name, x in checks()}
    assert returned and {name: each for name, each in returned.items() if each not in allowed} == {}


def test_nothing_imports_what_a_check_has_guessed():
    def imports_a_guess(node):
        is_of_checks = isinstance(node, ast.ImportFrom) and node.module.startswith("skerry.tasks.checks")
        return is_of_checks and any(each.name.startswith("_") for each in node.names)

    assert breaches(imports_a_guess, ["tasks/checks/"]) == []


def test_no_folder_outgrows_its_ceiling():
    folders = {path.parent.name for path in SOURCE.glob("*/__init__.py")} | CEILINGS.keys()
    lines = {name: sum(path.read_text().count("\n") for path in (SOURCE / name).rglob("*.py")) for name in folders}
    assert {name: count for name, count in lines.items() if count > CEILINGS.get(name, 0)} == {}
