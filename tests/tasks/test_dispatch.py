import subprocess
import sys

import torch

from skerry.tasks.portable import PortableArithmetic

PROGRAM = """
import sys
from skerry.tasks.model import describe
describe("skerry.tasks.tiny", 0)
print(sys.modules.keys() & {"torch._dynamo", "sympy"})
"""


def test_describing_a_model_does_not_import_the_compiler():
    assert subprocess.check_output([sys.executable, "-c", PROGRAM], text=True) == "set()\n"


def test_compiled_code_does_not_get_portable_arithmetic_compiled():
    graphs = []

    @torch.compile(backend=lambda graph, _: graphs.append(graph) or graph)
    def draw(values):
        return values.uniform_()

    with PortableArithmetic(0):
        plain = torch.empty(4).uniform_()
    with PortableArithmetic(0):
        compiled = draw(torch.empty(4))
    assert compiled.equal(plain) and not graphs
