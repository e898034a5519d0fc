"""How long each way of checkpointing 50 million parameters and AdamW's state holds up training.

python -m experiments.training.checkpoint_stall
"""

import os
import tempfile
import time
from pathlib import Path

import torch

from benchmarks.large_task import build_model
from skerry.daemon.checkpoints import Checkpoint, Checkpoints, Label
from skerry.tasks.model import state_of
from skerry.trainer.tree import flatten


def timed(work):
    began_s = time.perf_counter()
    return work(), time.perf_counter() - began_s


def main(folder):
    model = build_model()
    optimizer = torch.optim.AdamW(model.parameters())
    model(torch.zeros(2, 96)).sum().backward()
    optimizer.step()
    label = Label(steps=1, weight=1, typical_weight=1.0, behind=False)

    def pickle_in_place():
        with (folder / "pickled").open("wb") as file:
            torch.save([model.state_dict(), optimizer.state_dict()], file)
            file.flush()
            os.fsync(file.fileno())

    def copy():
        return Checkpoint(label, state_of(model), flatten(optimizer.state_dict()))

    for _ in range(3):
        _, pickle_s = timed(pickle_in_place)
        checkpoint, copy_s = timed(copy)
        _, write_s = timed(lambda checkpoint=checkpoint: Checkpoints(folder / "ours", print).write(checkpoint))
        print(f"torch.save and fsync {pickle_s:.2f} s; copy {copy_s:.2f} s, then hash, write and sync {write_s:.2f} s")


if __name__ == "__main__":
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
