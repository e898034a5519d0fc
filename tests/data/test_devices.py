"""What keeps a GPU sound, as far as a CPU can show it. tests/trainer/test_cuda.py has the rest."""

from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.nn import functional as F

from skerry.daemon.folder import StateFolder
from skerry.data import devices
from skerry.data.devices import on_host, ranges_checked, tolerated
from skerry.tasks.failures import blamed
from skerry.trainer import jobs, trial_run

ELSEWHERE = nn.Linear(1, 1, device="meta")
BROKEN = RuntimeError("CUDA error: device-side assert triggered")
TABLE = torch.rand(3, 3)
LOOKUPS = {
    "embedding": lambda at: F.embedding(at, TABLE),
    "bag": lambda at: F.embedding_bag(at[None], TABLE),
    "subscript": lambda at: TABLE[torch.tensor([True, False, False]), at],
    "gather": lambda at: TABLE.gather(1, at[None]),
    "labels": lambda at: F.cross_entropy(TABLE[:2], torch.cat([at, torch.tensor([-100])])),
    "a map of labels": lambda at: F.cross_entropy(TABLE[:1, :, None], at[None]),
    "chances": lambda at: F.binary_cross_entropy(TABLE[0, :1], at / 2),
}


@pytest.mark.parametrize("name", LOOKUPS)
def test_a_value_out_of_range_never_reaches_its_kernel(name):
    wanted = LOOKUPS[name](torch.tensor([2]))
    with ranges_checked(ELSEWHERE):
        assert LOOKUPS[name](torch.tensor([2])).equal(wanted)
        with pytest.raises(IndexError, match="a value is out of range in"):
            LOOKUPS[name](torch.tensor([3]))


def test_a_trial_stays_on_the_cpu_wherever_a_loss_moves_its_batch():
    with on_host(ELSEWHERE):
        moved = TABLE.cuda(), TABLE.to("cuda:1"), TABLE.to(torch.device("cuda"), torch.half), TABLE.to(device="cuda")
        assert all(each.is_cpu for each in (*moved, torch.ones(1, device="cuda")))


def test_no_error_of_a_device_is_swallowed_or_blamed_on_the_task(tmp_path):
    with tolerated():
        raise RuntimeError("mat1 and mat2 shapes cannot be multiplied")
    with pytest.raises(RuntimeError, match=devices.FAILED_ASSERTION), blamed("a step", tmp_path), tolerated():
        raise BROKEN


def test_a_site_whose_batch_has_broken_the_gpu_goes_on_without_it(tmp_path, monkeypatch):
    def train(_, device):
        used.append(device)
        if device != "cpu":
            raise BROKEN

    settings = SimpleNamespace(changed_ns=lambda _: 0)
    used, bundle = [], SimpleNamespace(holds_earlier_run=False, state_dir=tmp_path, path=tmp_path, settings=settings)
    monkeypatch.setattr(jobs, "train", train)
    monkeypatch.setattr(jobs, "training_device", lambda: "cuda")
    failure, second = (jobs.run_job("train", bundle, use_gpu=True) for _ in range(2))
    assert failure and not second and used == ["cuda", "cpu"] and StateFolder(tmp_path).no_gpu.exists()


def test_the_gpu_with_the_most_free_memory_is_taken(monkeypatch):
    taken = []
    cuda = SimpleNamespace(is_available=lambda: True, device_count=lambda: 3, set_device=taken.append)
    cuda.mem_get_info = lambda index: ([1, 9, 5][index], 10)
    monkeypatch.setattr(trial_run, "torch", SimpleNamespace(cuda=cuda))
    assert (trial_run.training_device.__wrapped__(), taken) == ("cuda", [1])
