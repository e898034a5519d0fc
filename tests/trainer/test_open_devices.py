"""Open bugs: sound programs fail on a GPU, or are refused. Small stand-ins play the device, the compiler and torch."""

import copy
import math
from itertools import islice
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.nn import functional as F
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.data import DataLoader

import skerry
from skerry.data import devices
from skerry.formats.score import Metric
from skerry.merge.align.whole.steering import Steering
from skerry.passes.source.task_gradients import TaskGradients
from skerry.passes.whole.task_source import TaskSource
from skerry.tasks.failures import UnfitTraining
from skerry.tasks.model import initial_model, layout_of
from skerry.tasks.tracing.probe import difference
from skerry.trainer.feed import Feed
from skerry.trainer.loss_check import LossCheck
from tests.tasks.test_ranges import SITES, task_of


def open_case(value, raises, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=raises, reason=reason))


class OnDevice(torch.Tensor):
    """Like one on a GPU, it stays there until it is moved, and cannot index a tensor on the CPU."""

    is_cpu = False

    @classmethod
    def __torch_function__(cls, func, types, args=(), kwargs=None):
        if func is torch.Tensor.__getitem__ and not isinstance(args[0], cls) and isinstance(args[1], cls):
            raise IndexError("indices should be either on cpu or on the same device as the indexed tensor")
        result = super().__torch_function__(func, types, args, kwargs)
        if func is torch.Tensor.cpu or (func is torch.Tensor.to and str(args[1:2]).count("cpu")):
            return result.as_subclass(torch.Tensor)
        return result


@pytest.mark.parametrize("place", [torch.Tensor, open_case(OnDevice, IndexError, "the labels stay on the device")])
def test_whole_passes_take_batches_that_a_loader_has_put_on_the_gpu(place):
    def collate(rows):
        return [each.as_subclass(place) for each in torch.utils.data.default_collate(rows)]

    rows = [*zip(torch.randn(400, 3), torch.arange(400) % 2, strict=True)]
    task = task_of(CONTRACT=skerry.Contract(skerry.Classes()), collate=collate, site_data=lambda _: rows)
    gradients = TaskGradients(task, model := nn.Linear(3, 2), task.site_data(SITES[0]), SITES[0])
    source = TaskSource(gradients, model, 0, Metric.named("balanced_accuracy"))
    assert source.begin_pass(Steering(classes=(200, 200)), 32) == 32


@pytest.mark.filterwarnings("ignore:.*weight_norm. is deprecated")
@pytest.mark.parametrize("device", ["cpu", open_case("cuda", RuntimeError, "deepcopy takes only leaf tensors")])
def test_a_model_with_weight_norm_can_be_tried_at_a_site_with_a_gpu(monkeypatch, device):
    model, x = nn.utils.weight_norm(nn.Linear(3, 2)), torch.ones(1, 3)
    monkeypatch.setattr(devices, "device_of", lambda _: torch.device(device))
    assert devices.host_copy(model)(x).equal(model(x))


@pytest.mark.parametrize("device", ["cpu", open_case("meta", AssertionError, "the live module's step runs on the CPU")])
def test_a_trial_leaves_the_metric_of_a_lightning_module_where_it_was(monkeypatch, device):
    lightning = pytest.importorskip("lightning")
    from skerry.frameworks.lightning import _training_loss

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net, self.metric = nn.Linear(3, 1), nn.Module()
            self.metric.total = torch.zeros(()).as_subclass(OnDevice)

        def training_step(self, batch, _):
            loss = self.net(batch).square().mean()
            self.metric.total = self.metric.total + loss.detach()  # as torchmetrics does
            return loss

    module, plugin = Module(), lightning.pytorch.plugins.Precision()
    trainer = SimpleNamespace(lightning_module=module, precision_plugin=plugin)
    monkeypatch.setattr(torch.cuda, "is_initialized", lambda: False)
    with devices.on_host(nn.Linear(1, 1, device=device)):
        _training_loss(trainer, module.net, copy.deepcopy(module.net), torch.ones(4, 3))
    assert isinstance(module.metric.total, OnDevice)


@pytest.fixture
def fresh_compiler():
    """Dynamo remembers which frames it has skipped, and how often it has compiled each."""
    torch.compiler.reset()
    yield
    torch.compiler.reset()


def with_its_own_random_numbers(graph, _):
    """A compiler which, like Inductor, draws a seed and makes its masks from that."""

    def run(*inputs):
        seed = torch.randint(2**31, ())
        with torch.random.fork_rng([]):
            torch.default_generator.manual_seed(int(seed))
            return graph(*inputs)

    return run


@pytest.mark.parametrize("dropout", [0, open_case(0.5, UnfitTraining, "the check expects to replay the same masks")])
def test_a_compiled_loop_with_dropout_is_not_refused_for_another_loss(fresh_compiler, dropout):
    def loss(model, batch):
        return F.cross_entropy(model(batch[0]), batch[1])

    torch.manual_seed(0)
    model, problems = nn.Sequential(nn.Linear(8, 32), nn.Dropout(dropout), nn.Linear(32, 3)), []
    twin, compiled = copy.deepcopy(model), torch.compile(model, backend=with_its_own_random_numbers)
    check = LossCheck(model, lambda: twin, loss, problems.append)
    for step in range(8):
        with check.around(batch := (torch.randn(8, 8), torch.randint(3, (8,))), step):
            loss(compiled, batch).backward()
    assert not problems


class MayMultiplyInBfloat16(TorchDispatchMode):
    """As a processor with AMX does."""

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        if func is torch.ops.aten.addmm.default and torch.get_float32_matmul_precision() == "medium":
            args = args[0], *(each.bfloat16().float() for each in args[1:])
        return func(*args, **(kwargs or {}))


@pytest.mark.parametrize("precision", ["highest", open_case("medium", AssertionError, "a CPU is taken for exact")])
def test_a_site_that_allows_a_medium_precision_computes_the_planned_function(monkeypatch, precision):
    def build_model():
        layers = [nn.Linear(64, 64) for _ in range(12)]
        for each in layers:
            nn.init.orthogonal_(each.weight)
        return nn.Sequential(*layers)

    model = initial_model(task_of(build_model=build_model), 0, None)
    monkeypatch.setattr(torch, "get_float32_matmul_precision", lambda: precision)
    with MayMultiplyInBfloat16():
        assert difference(model, None, layout_of(model).probe) is None


def by_inversion(tensor, mean, std, a, b, generator=None):
    low, high = (math.erf((end - mean) / std / 2**0.5) for end in (a, b))
    return tensor.detach().uniform_(low, high).erfinv_().mul_(std * 2**0.5).add_(mean)


def by_rejection(tensor, mean, std, a, b, generator=None):
    values = tensor.detach().normal_(mean, std)
    while (are_out := (values < a) | (values > b)).any():
        values.copy_(torch.empty_like(values).normal_(mean, std).where(are_out, values))
    return values


@pytest.mark.parametrize("way", [by_inversion, open_case(by_rejection, AssertionError, "only primitives are replaced")])
def test_a_truncated_normal_start_is_the_same_on_both_sides_of_torch_2_12(monkeypatch, way):
    def build_model():
        nn.init.trunc_normal_((model := nn.Linear(8, 8)).weight, std=0.02)
        return model

    weights = []
    for each in by_inversion, way:
        monkeypatch.setattr(nn.init, "_no_grad_trunc_normal_", each)
        weights.append(initial_model(task_of(build_model=build_model), 0, None).weight)
    assert torch.equal(*weights)


@pytest.mark.parametrize("on_gpu", [False, open_case(True, AssertionError, "its generator is rewound after each read")])
def test_a_loader_draws_other_noise_for_each_batch(monkeypatch, on_gpu):
    gpu = torch.Generator().manual_seed(0)
    stand_ins = {"is_initialized": lambda: True, "device_count": lambda: 1, "get_rng_state": lambda _: gpu.get_state()}
    stand_ins |= {"get_rng_state_all": lambda: [gpu.get_state()], "set_rng_state": lambda to, _: gpu.set_state(to)}
    for name, function in stand_ins.items():
        monkeypatch.setattr(torch.cuda, name, function)
    loader = DataLoader(range(4), collate_fn=lambda _: torch.rand((), generator=gpu if on_gpu else None).item())
    assert len({*islice(Feed().batches(loader), 4)}) == 4


@pytest.mark.parametrize("size", [1, open_case(1e-9, AssertionError, "nothing scales the loss, so it underflows")])
def test_the_passes_keep_small_gradients_of_a_loss_in_float16(size):
    """A loop's GradScaler keeps them. The factor stands for a mean over very many outputs."""

    def loss(model, batch):
        return size * F.mse_loss(model(batch[0]).half().float(), batch[1])

    rows, model = (torch.ones(400, 3), torch.full((400, 1), 5.0)), nn.Linear(3, 1)
    task = task_of(loss=loss, site_data=lambda _: rows)
    TaskGradients(task, model, task.site_data(SITES[0]), SITES[0]).backward(rows)
    assert model.bias.grad.item() < 0


@pytest.mark.parametrize(
    "device", ["cpu", open_case("meta", (RuntimeError, AssertionError), "Dynamo skips its frames")]
)
def test_a_compiled_part_of_a_model_stays_compiled_on_a_gpu(fresh_compiler, device):
    graphs = []
    part = torch.compile(nn.Linear(2, 2), backend=lambda graph, _: graphs.append(graph) or graph, fullgraph=True)
    with devices.ranges_checked(nn.Linear(1, 1, device=device)):
        nn.Sequential(part)(torch.ones(2))
    assert graphs
