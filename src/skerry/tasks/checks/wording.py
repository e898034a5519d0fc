"""How a refusal gives the line to add."""

from skerry.tasks.contract import Contract


def line_to_add(contract: Contract, *arguments: str) -> str:
    if contract.predicts or contract.has_split or contract.outputs:
        return f"write this in the task's CONTRACT: {', '.join(arguments)}"
    return f"add `import skerry` and this line to the task: CONTRACT = skerry.Contract({', '.join(arguments)})"
