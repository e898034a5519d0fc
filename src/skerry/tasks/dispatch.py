"""A dispatch mode that does not import torch's compiler, which takes as long as torch itself."""

import sys
from types import MethodType

import torch
from torch.utils._python_dispatch import TorchDispatchMode


class EagerMode(TorchDispatchMode):
    """For code that has already run once, and so has imported the compiler if it uses it."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        if "torch._dynamo" in sys.modules:
            uncompiled = torch.compiler.disable(type(self).__torch_dispatch__)  # type: ignore[no-untyped-call]
            vars(self)["__torch_dispatch__"] = MethodType(uncompiled, self)

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False
