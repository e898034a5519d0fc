"""The modes in which a loop's model scores rows, so that the scores are those of the model that ships.

That is eval mode, but a loop's body is sure to work only with outputs of the form that it gets in training. So each
module that the loop calls is tried in both, and goes to eval mode from the outermost level that keeps that form.
"""

import pickle
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import Tensor, nn
from torch.autograd.graph import saved_tensors_hooks

from skerry.data.devices import tolerated
from skerry.data.nested import leaves, with_leaves
from skerry.learning.align.modes import set_modes
from skerry.tasks.undo import random_state, random_state_kept
from skerry.trainer.aligning.loop_outputs import Hook


class ScoringModes:
    def __init__(self, model: nn.Module) -> None:
        self._model, self.are_known = model, False
        self._quiet: set[nn.Module] = set()  # beyond those that `set_modes` knows

    @contextmanager
    def applied(self) -> Iterator[None]:
        set_modes(self._model, dropout=False)
        with _in_eval_mode(self._quiet):
            yield

    @contextmanager
    def learning(self) -> Iterator[None]:
        """Around one step of the loop."""
        calls: list[tuple[nn.Module, Any, bytes]] = []  # the outermost one, while it lasts

        def before(module: nn.Module, *arguments: Any) -> None:
            if not (torch.compiler.is_compiling() or calls):
                calls.append((module, _copied(arguments), _drawn()))

        def after(module: nn.Module, _: object, outputs: Any) -> None:
            if not torch.compiler.is_compiling() and calls and calls[0][0] is module:
                if outputs is not None:  # or else it has raised
                    self._quiet |= _to_quieten(module, calls[0][1], outputs, has_drawn=calls[0][2] != _drawn())
                    self.are_known = True
                calls.clear()

        set_modes(self._model, dropout=False)
        with ExitStack() as undo, torch.compiler.set_stance("force_eager"):
            for module in (each for each in self._model.modules() if not isinstance(each, torch.jit.ScriptModule)):
                undo.enter_context(module.register_forward_pre_hook(Hook(before), with_kwargs=True))
                undo.enter_context(module.register_forward_hook(Hook(after), prepend=True, always_call=True))
            yield


def _to_quieten(module: nn.Module, arguments: Any, outputs: Any, *, has_drawn: bool) -> set[nn.Module]:
    """Empty if eval mode changes nothing."""
    level = [module]
    while level:
        quiet, (args, kwargs) = {each for top in level for each in top.modules()}, _copied(arguments)
        unseen = saved_tensors_hooks(Tensor.detach, lambda saved: saved)  # by a gradient checkpoint around this call
        with tolerated(), random_state_kept(), _in_eval_mode(quiet), unseen:
            if _form(shipped := module.forward(*args, **kwargs)) == _form(outputs):
                pairs = zip(leaves(shipped), leaves(outputs), strict=True)
                is_same = all(torch.equal(a, b) for a, b in pairs if isinstance(a, Tensor))
                return set() if is_same and not has_drawn else quiet
        level = [child for each in level for child in each.children()]
    return set()


@contextmanager
def _in_eval_mode(modules: set[nn.Module]) -> Iterator[None]:
    """The loop still goes backward. In eval mode cuDNN refuses that, and gradient checkpoints save no memory."""
    with ExitStack() as undo:
        for module in modules:
            name, value = ("dropout", 0.0) if isinstance(module, nn.RNNBase) else ("training", False)
            if not getattr(module, "gradient_checkpointing", False):
                undo.callback(setattr, module, name, getattr(module, name))
                setattr(module, name, value)
        yield


def _form(outputs: Any) -> Any:
    forms = ((each.shape, each.requires_grad) if isinstance(each, Tensor) else type(each) for each in leaves(outputs))
    return type(outputs), list(forms)


def _copied(arguments: Any) -> Any:
    copies = (each.detach().clone() if isinstance(each, Tensor) else each for each in leaves(arguments))
    return with_leaves(arguments, copies)


def _drawn() -> bytes:
    """It changes with each random number that is drawn."""
    parts = (each.numpy() if isinstance(each, Tensor) else each for each in leaves(random_state()))
    return pickle.dumps(list(parts))
