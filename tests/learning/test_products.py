import torch

from skerry.formats.layout import Layout, TensorSpec
from skerry.lab.simulate.products import quick_products


def test_quick_products_are_as_exact_as_float32_and_leave_no_setting_behind():
    values = torch.randn(1024, 512, generator=torch.Generator().manual_seed(0))
    with quick_products(Layout((TensorSpec("weight", (1024, 512), "float32", True, ()),))):
        product = values @ values.T
    assert (product - values.double() @ values.double().T).abs().max() < 2e-3  # bfloat16 would give 0.3
    assert torch.get_float32_matmul_precision() == "highest"
