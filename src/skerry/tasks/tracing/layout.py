"""The layout that a plan is made for: a model's tensors, and all that tracing can add to them."""

from collections.abc import Callable, Iterable, Iterator

import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from skerry.formats.layout import Layout
from skerry.formats.structure import Example, Structure
from skerry.tasks.objective import Loss
from skerry.tasks.observers import quantizers_in
from skerry.tasks.scaling.standardized import Standardized
from skerry.tasks.tracing.buffers import changing_tensors, frozen_copies, may_differ_by_choice
from skerry.tasks.tracing.examples import example_of, labels_for, search
from skerry.tasks.tracing.passes import MODES, Call, calls_of, first_weight, made_up, trial_pass
from skerry.tasks.tracing.probe import make_probe
from skerry.tasks.tracing.recorder import Recorder
from skerry.tasks.tracing.rewrites import rewritten_weights
from skerry.tasks.tracing.scalings import scalings, stated_scalings
from skerry.tasks.tracing.wiring import Wiring

ReadBatch = Callable[[], object]

INTEGERS = ((0, 1), (1,), (0,))  # a length may not be 0, and a table of one row has no 1
LONGEST_REASON = 120


def traced(
    layout: Layout,
    model: nn.Module,
    loss: Loss | None = None,
    readers: Iterable[ReadBatch] = (),
    earlier_copies: Iterable[tuple[str, str]] = (),
) -> Layout:
    """`readers` give real batches, of which only the shapes are used. They may fail, and are called only if need be.

    `earlier_copies` are those of the parent's run, since a moving average no longer equals its original.
    """
    trains = {name: weight.requires_grad for name, weight in model.named_parameters()}
    known = {copy: original for copy, original in earlier_copies if trains.get(copy) is False and trains.get(original)}
    copies = tuple((known | dict(frozen_copies(model))).items())
    reason = "no batch was found that it takes"
    changing = {frozen for frozen, _ in copies}
    layout = replace(layout, untraced=reason)
    for example, needs_loss in _examples(model, loss, readers):
        for integers in INTEGERS:
            try:
                calls, passes = _record(model, loss, example, integers, needs_loss)
                batch = made_up(example, integers, first_weight(model))
                wiring = Wiring(model, passes, rewritten_weights(model, calls, batch))
                scaled = scalings(model, wiring, dict(copies))
                structure = Structure(wiring.cuts(), wiring.norms(), copies, scalings=scaled)
            except Exception as error:
                cause = str(error).strip().partition("\n")[0][:LONGEST_REASON]
                layout = replace(layout, untraced=f"a made-up batch raises {type(error).__name__}: {cause}")
                continue
            changing |= changing_tensors(model, calls, made_up(example, integers, first_weight(model)))
            held = changing & may_differ_by_choice(model) - {frozen for frozen, _ in copies}
            structure = replace(structure, held=tuple(spec.name for spec in layout.tensors if spec.name in held))
            structure = replace(structure, has_quantizers=bool(quantizers_in(model)) or UNSET)
            probe = make_probe(model, loss, example, integers)
            return _marked(replace(layout, structure=structure, untraced="", probe=probe), changing)
    if isinstance(model, Standardized):  # which needs no trace
        layout = replace(layout, structure=Structure(scalings=stated_scalings(model)))
    return _marked(layout, changing)


def _marked(layout: Layout, changing: set[str]) -> Layout:
    tensors = (replace(spec, changes=not changing.isdisjoint((spec.name, *spec.aliases))) for spec in layout.tensors)
    return replace(layout, tensors=tuple(tensors)).with_scalings(layout.scalings)


def _examples(model: nn.Module, loss: Loss | None, readers: Iterable[ReadBatch]) -> Iterator[tuple[Example, bool]]:
    """Each with whether it counts only if the loss takes it. A search comes first, since rows may be slow to read."""
    inputs = search(model, lambda model, inputs: model(*inputs))
    if inputs is None and loss is not None:
        inputs = search(model, lambda model, inputs: loss(model, [*inputs, inputs[0]]))
    if inputs is not None and loss is None:
        yield Example(items=inputs), False
    elif inputs is not None:
        yield from ((Example(items=(*inputs, label)), True) for label in labels_for(model, inputs))
    for read in readers:
        try:
            example = example_of(read())
        except Exception:
            continue
        yield example, False
    if inputs is not None:
        yield Example(items=inputs), False


def _record(
    model: nn.Module, loss: Loss | None, example: Example, integers: tuple[int, ...], needs_loss: bool
) -> tuple[list[Call], list[Recorder]]:
    """The calls that work while training, and a record of each call in each mode in which it works."""
    calls, passes, errors = {}, [], []
    for name, call in calls_of(loss).items():
        if name == "unlabelled" and "labelled" in calls:
            break
        for training in MODES.values():
            recorder, batch = Recorder(), made_up(example, integers, first_weight(model))
            try:
                with trial_pass(model, training=training), torch.autocast("cpu", enabled=False):
                    recorder.record(model, call, batch, is_loss=name == "loss")
            except Exception as error:
                errors.append(error)
                continue
            passes.append(recorder)
            if training:
                calls[name] = call
    if not calls or (needs_loss and "loss" not in calls):
        raise min(errors, key=lambda error: isinstance(error, TypeError))  # which may only mean a wrong way to call it
    return list(calls.values()), passes
