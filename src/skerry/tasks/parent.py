"""What a run takes from its `init_from` file: each tensor as far as it fits, and the scales that it was trained for.

Where the model has grown, the new classes, targets or sensors are taken to come last. New rows start as in a new
model. New columns start at zero, so that the model computes what its parent did until it learns to use them.
"""

from pathlib import Path

import numpy as np
from safetensors import SafetensorError
from safetensors.numpy import load_file

from skerry.errors import BadInput
from skerry.formats.layout import Layout
from skerry.tensors.files import read_manifest
from skerry.tensors.scales import Scales, unfold
from skerry.tensors.state import State

LEAST_FIT = 0.5  # of the file's values; a file of which less fits is another model's


class Parent:
    """`fresh` is the state of a new model."""

    def __init__(self, path: Path, layout: Layout, fresh: State) -> None:
        try:
            found = load_file(path)
        except (OSError, SafetensorError) as error:
            raise BadInput(f"init_from: cannot read {path} as a safetensors file ({error}). Check the path.") from error
        manifest = read_manifest(path)
        self.name, self.scales = (manifest.run, manifest.scales) if manifest else (path.name, Scales())
        self._fresh, self._loaded, self._news = fresh, dict[str, np.typing.NDArray[np.generic]](), list[str]()
        for spec in layout.own_tensors:
            values = [found.pop(name) for name in (spec.name, *spec.aliases) if name in found]
            shape = values[0].shape if values else None
            grew = shape is not None and len(shape) == len(spec.shape) and all(map(int.__le__, shape, spec.shape))
            if grew:
                self._loaded[spec.name] = values[0]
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

    @property
    def changes(self) -> str:
        anew = [f"These start anew: {', '.join(self._news)}."] * bool(self._news)
        unused = [f"The model has no use for {', '.join(self._unused)}."] * bool(self._unused)
        return " ".join([f"init_from: {self.name} fits the model in part.", *anew, *unused]) if anew or unused else ""

    def scales_for(self, layout: Layout) -> Scales:
        """Of the layers that it gives weights to. A column that it has no scales for is taken as it comes."""
        scales = Scales()
        for scaling in layout.scalings:
            if scaling.weights[0][0] in self._loaded:
                means, spreads = self.scales.get(scaling.name, ((), ()))
                more = scaling.size - len(means)
                scales[scaling.name] = (*means, *[0.0] * more), (*spreads, *[1.0] * more)
        return scales

    def state(self, layout: Layout) -> State:
        """In the units that train, by the scales that the layout gives."""
        raw = {name: values.copy() for name, values in self._fresh.items()}
        for name, values in self._loaded.items():
            raw[name][tuple(map(slice, values.shape[:1]))] = 0
            raw[name][tuple(map(slice, values.shape))] = values
        state = dict(unfold(layout, raw, {each.name: each.given for each in layout.scalings if each.given}))
        for name, fresh in self._fresh.items():
            if (values := self._loaded.get(name, fresh[:0] if fresh.ndim else fresh)).shape[:1] != fresh.shape[:1]:
                state[name] = np.concatenate([state[name][: len(values)], fresh[len(values) :]])
        return state
