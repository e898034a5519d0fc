"""skerry local fleet.toml --out run --loop 'python with_accelerate.py'

It also logs to TensorBoard: tensorboard --logdir run/sites
"""

import sys

import task
import torch
from accelerate import Accelerator
from torch.utils.tensorboard import SummaryWriter

import skerry


def loss_of(model, batch):
    return torch.nn.functional.cross_entropy(model(batch[0]), batch[1])


bundle, accelerator, model = sys.argv[1], Accelerator(mixed_precision="bf16"), task.build_model()
model, optimizer, loader = accelerator.prepare(model, torch.optim.AdamW(model.parameters(), 3e-3), task.loader())

with (
    skerry.join(bundle, model, optimizer, loss=loss_of) as run,
    SummaryWriter(f"{bundle}/tensorboard", purge_step=run.steps) as board,  # hides the steps that a crash undid
):
    for batch in run.batches(loader):
        accelerator.backward(loss := loss_of(model, batch))
        optimizer.step()
        optimizer.zero_grad()
        board.add_scalar("loss", loss.item(), run.steps)
    torch.save(run.final_model().state_dict(), f"{bundle}/net.pt")
