"""The role and the rate of each parameter, as the contract's `weights` and the kinds of layers give them."""

from dataclasses import replace
from fnmatch import fnmatchcase

from msgspec import UNSET, structs
from torch import Tensor, nn

from skerry.errors import BadInput
from skerry.fleet.units import list_names
from skerry.formats.layout import Layout
from skerry.formats.roles import Weights
from skerry.tasks.contract import Contract


def stated_weights(contract: Contract, model: nn.Module) -> dict[Tensor, Weights]:
    """The first pattern that fits any of a parameter's names applies. A convolution's filters are a matrix."""
    named, stated = _named(model), dict[Tensor, Weights]()
    for pattern, facts in reversed(list(contract.weights.items())):
        stated |= {weight: facts for name, weight in named.items() if fnmatchcase(name, pattern)}
    layers = (each for each in model.modules() if isinstance(each, nn.modules.conv._ConvNd))
    for weight in (each for layer in layers for each in layer.parameters() if each.ndim > 2):
        facts = stated.get(weight, Weights())
        stated[weight] = replace(facts, role=facts.role or "matrix")
    return stated


def with_stated(layout: Layout, contract: Contract, model: nn.Module) -> Layout:
    """For the planner and for sketched passes, which do not have the contract."""
    facts = stated_weights(contract, model) if contract.weights else {}
    stated = {name: facts[weight] for name, weight in _named(model).items() if weight in facts}
    tensors = tuple(structs.replace(each, stated=stated.get(each.name, UNSET)) for each in layout.tensors)
    return structs.replace(layout, tensors=tensors)


def check_patterns(contract: Contract, model: nn.Module, place: str) -> None:
    names = list(_named(model))
    for pattern in contract.weights:
        if not any(fnmatchcase(name, pattern) for name in names):
            raise BadInput(
                f'{place}: "{pattern}" in the contract\'s weights fits no parameter of the model, which has '
                f"{list_names(names, 12)}. A * stands for any text."
            )


def _named(model: nn.Module) -> dict[str, Tensor]:
    """By the names of the model's file."""
    return {name: each for name, each in model.state_dict(keep_vars=True).items() if isinstance(each, nn.Parameter)}
