import pytest
import torch
from torch import nn

from skerry.errors import BadInput
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced


def pair():
    return nn.ModuleDict({"encoder": nn.Linear(16, 8), "decoder": nn.Linear(8, 16)})


@pytest.mark.parametrize("view", [torch.t, torch.flatten, torch.detach, lambda w: w[2:5], lambda w: w[:, ::2]])
@pytest.mark.parametrize("wrap", [nn.Parameter, nn.Buffer])
def test_a_second_tensor_in_a_weights_memory_is_refused_by_name(view, wrap):
    model = pair()
    model.decoder.tied = wrap(view(model.encoder.weight.data))
    with pytest.raises(BadInput, match=r"decoder\.tied and encoder\.weight are different tensors in the same memory"):
        layout_of(model)


def test_parts_of_one_block_that_lie_apart_and_one_tensor_with_two_names_are_accepted():
    model, block = pair(), torch.randn(8, 32)
    model.encoder.weight, model.decoder.weight = nn.Parameter(block[:, :16]), nn.Parameter(block[:, 16:].t())
    model.decoder.again = model.encoder.weight
    assert [spec.aliases for spec in layout_of(model).tensors] == [("decoder.again",), (), (), ()]


def test_the_tie_that_the_refusal_advises_is_not_scaled():
    class Autoencoder(nn.Module):
        def __init__(self):
            super().__init__()
            self.encoder = nn.Linear(16, 8)

        def forward(self, x):
            return nn.functional.linear(self.encoder(x), self.encoder.weight.t())

    layout = traced(layout_of(model := Autoencoder()), model)
    assert not layout.untraced and not layout.scalings
