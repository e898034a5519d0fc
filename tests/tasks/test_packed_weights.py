import pytest
from torch import nn

from skerry.errors import BadInput
from skerry.tasks.model import layout_of


def test_a_weight_that_bitsandbytes_has_packed_is_refused_by_name():
    model = nn.Sequential(nn.Linear(2, 2))
    model[0].weight.quant_state = object()
    with pytest.raises(BadInput, match=r"0\.weight is packed"):
        layout_of(model)
