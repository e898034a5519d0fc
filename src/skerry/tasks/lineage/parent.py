"""What a run takes from its `init_from` file: each tensor as far as it fits, and the scales that it was trained for.

Where the model has grown, the plan says which columns are new: see `tasks.lineage`. New rows start as in a new model.
New columns start at zero, so that the model computes what its parent did until it learns to use them.
"""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from safetensors import SafetensorError
from safetensors.numpy import load_file

from skerry.errors import BadInput
from skerry.formats.layout import Layout
from skerry.formats.lineage import Added, Ancestor, Form, Taught
from skerry.formats.manifest import ancestry, taught_by
from skerry.formats.structure import SCALES_PREFIX, Scaling
from skerry.tasks.lineage.fingerprint import made_up_state
from skerry.tensors.files import read_manifest
from skerry.tensors.scales import Scales, unfold
from skerry.tensors.state import State

LEAST_FIT = 0.5  # of the file's values; a file of which less fits is another model's
NO_MANIFEST = "that file has no manifest, so nothing shows whose rows trained it"


class Parent:
    """`fresh` is the state of a new model."""

    def __init__(self, path: Path, layout: Layout, fresh: State) -> None:
        try:
            found = load_file(path)
        except (OSError, SafetensorError) as error:
            raise BadInput(f"init_from: cannot read {path} as a safetensors file ({error}). Check the path.") from error
        manifest = read_manifest(path)
        self.name, self.scales = (manifest.run, manifest.scales) if manifest else (path.name, Scales())
        self.form, self.taught = (manifest.form, taught_by(manifest)) if manifest else (Form(), Taught())
        self.ancestors = ancestry(manifest) if manifest else (Ancestor(path.name, gap=NO_MANIFEST),)
        self.scales = self.form.idle_scales | self.scales
        self.has_classes = bool(manifest and manifest.scorecard and manifest.scorecard.classes)
        self.has_quantities = bool(manifest and manifest.class_mix.are_quantities) and not self.has_classes
        self.growth: dict[str, tuple[int, ...]] = {}  # of each larger tensor, along each axis
        self._fresh, self._loaded, self._news = fresh, dict[str, np.typing.NDArray[np.generic]](), list[str]()
        for spec in layout.own_tensors:
            values = [found.pop(name) for name in (spec.name, *spec.aliases) if name in found]
            shape = values[0].shape if values else None
            grew = shape is not None and len(shape) == len(spec.shape) and all(map(int.__le__, shape, spec.shape))
            if grew:
                self._loaded[spec.name] = values[0]
            if grew and shape != spec.shape:
                self.growth[spec.name] = tuple(map(int.__sub__, spec.shape, values[0].shape))
            if shape != spec.shape:
                has = "no such tensor" if shape is None else list(shape)
                self._news.append(f"{'the end of ' * grew}{spec.name} ({list(spec.shape)}; the file has {has})")
            found |= {spec.name: values[0]} if values and not grew else {}
        fitting, unused = (sum(values.size for values in each.values()) for each in (self._loaded, found))
        if fitting < LEAST_FIT * (fitting + unused) or not fitting:
            odd = self._news[0] if self._news else f"its {min(found)}, which the model lacks"
            raise BadInput(
                f"init_from: most of {path} does not fit the model, such as {odd}. Use a file of this model."
            )
        self._unused = sorted(found.keys() - fresh.keys())
        anew = [f"{each.name} starts anew" for each in layout.own_tensors if each.name not in self._loaded]
        self.misfit = [*anew, *(f"the model has no use for {each}" for each in self._unused), ""][0]

    @property
    def changes(self) -> str:
        anew = [f"These start anew: {', '.join(self._news)}."] * bool(self._news)
        unused = [f"The model has no use for {', '.join(self._unused)}."] * bool(self._unused)
        return " ".join([f"init_from: {self.name} fits the model in part.", *anew, *unused]) if anew or unused else ""

    def records(self, scaling: str) -> bool:
        """Whether its file says what that layer's scales were, if only that they changed nothing."""
        return scaling in self.scales or bool(self.scales and (self.form.scaled is None or scaling in self.form.scaled))

    def idle_scales(self, layout: Layout) -> Scales:
        """Those that the layout has no place for, of layers whose weights it takes as they are."""
        used = {each.name for each in layout.scalings}
        whole = {name.rpartition(".")[0] for name in self._loaded} - {name.rpartition(".")[0] for name in self.growth}
        return {name: each for name, each in self.scales.items() if name not in used and layer_of(name) in whole}

    def scales_for(self, layout: Layout) -> Scales:
        """Of the layers that it gives weights to. A column that it has no scales for is taken as it comes."""
        scales = Scales()
        for scaling in layout.scalings:
            if scaling.weights[0][0] in self._loaded:
                known, values = (
                    np.array(self.scales.get(scaling.name, ((), ()))),
                    np.repeat([[0.0], [1.0]], scaling.size, 1),
                )
                values[:, np.delete(np.arange(scaling.size), [*new_columns(layout, scaling)])[: known.shape[1]]] = known
                scales[scaling.name] = tuple(map(tuple, values.tolist()))
        return scales

    def news_in(self, layout: Layout, scaling: Scaling) -> tuple[int, ...]:
        """The columns of a scaling that it has no weights for."""
        grown = self.growth.get(scaling.weights[0][0], (0, 0))[scaling.transposed]
        grown *= scaling.outputs or scaling.groups == scaling.size > 1  # the second has a row for each input
        return new_columns(layout, scaling) or tuple(range(scaling.size - grown, scaling.size))

    def state(self, layout: Layout) -> State:
        """In the units that train, by the scales that the layout gives."""
        inherited = layout.inheritance
        raw = _placed(self._loaded, self._fresh, inherited.added)
        state = dict(unfold(layout, raw, {each.name: each.given for each in layout.scalings if each.given}))
        for name, growth in self.growth.items():
            old = _old_places(self._loaded[name], self._fresh[name], inherited.added.get(name))[0]
            if growth[0]:
                kept, state[name] = state[name][old], self._fresh[name].copy()
                if name in inherited.blended:  # added up in order, for the same bits everywhere
                    state[name][:] = np.add.accumulate(kept.astype(np.float64))[-1] / len(kept)
                state[name][old] = kept
        return state

    def made_up_state(self, added: Mapping[str, Added]) -> State:
        """With the weights of its fingerprint in place of its own."""
        return _placed(made_up_state(self._loaded), made_up_state(self._fresh), added)


def layer_of(scaling: str) -> str:
    return scaling.removeprefix(SCALES_PREFIX).partition(":")[0]


def new_columns(layout: Layout, scaling: Scaling) -> tuple[int, ...]:
    added = layout.inheritance.added.get(scaling.weights[0][0])
    return added.places if added and not scaling.outputs else ()


def _placed(old: State, fresh: State, added: Mapping[str, Added]) -> State:
    raw = {name: values.copy() for name, values in fresh.items()}
    for name, values in old.items():
        if values.shape == raw[name].shape:
            raw[name][...] = values
        else:
            places = _old_places(values, raw[name], added.get(name))
            raw[name][places[0]] = 0
            raw[name][np.ix_(*places)] = values
    return raw


def _old_places(old: NDArray[Any], new: NDArray[Any], added: Added | None) -> list[NDArray[np.intp]]:
    """Along each axis."""
    places: list[NDArray[np.intp]] = [*map(np.arange, old.shape)]
    if added:
        places[added.axis] = np.delete(np.arange(new.shape[added.axis]), added.places)
    return places
