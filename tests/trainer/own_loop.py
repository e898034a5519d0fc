"""A user's own training loop, with a shuffling loader, a scheduler that `join` is not told of, and a GradScaler."""

import os
import signal

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

import skerry
from tests.trainer import task


def train(bundle_path, signal_at=None, raise_at=None, device="cpu"):
    torch.manual_seed(7)
    model, data = task.build_model().to(device), TensorDataset(*task.rows(0, 100))
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    scaler = torch.amp.GradScaler(device, growth_interval=25)
    with skerry.join(bundle_path, model, optimizer, rows=len(data), extra={"scaler": scaler}) as run:
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 500)
        for batch in run.batches(DataLoader(data, 16, shuffle=True)):
            if signal_at and run.steps == signal_at[0]:
                os.kill(os.getpid(), signal.Signals[signal_at[1]])
            if run.steps == raise_at:
                raise ValueError("the gearbox fell off")
            optimizer.zero_grad()
            with torch.autocast(device, enabled=device == "cuda"):
                loss = task.loss(model, [part.to(device) for part in batch])
            scaler.scale(loss).backward()
            scaler.unscale_(optimizer)
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            scaler.step(optimizer)
            scaler.update()
            scheduler.step()
            run.record_loss(loss)
            run.record_accuracy(torch.tensor(50.0))
        torch.save(run.final_model().state_dict(), bundle_path / "returned.pt")
