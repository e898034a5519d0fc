"""A user's own training loop, with a scheduler and clipping. Its argument is the site's bundle."""

import sys
from pathlib import Path
from types import SimpleNamespace

import torch
from torch.utils.data import DataLoader, TensorDataset

import skerry

bundle = Path(sys.argv[1])
sys.path.insert(0, str(bundle / "task"))
import task  # noqa: E402

dataset = TensorDataset(*task.site_data(SimpleNamespace(index=3)))
model = task.build_model()
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 100, 0.5)

with skerry.join(bundle, model, optimizer, rows=len(dataset)) as run:
    for features, labels in run.batches(DataLoader(dataset, 32, shuffle=True)):
        loss = torch.nn.functional.cross_entropy(model(features), labels)
        optimizer.zero_grad()
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
        run.record_loss(loss)
    torch.save(run.final_model().state_dict(), bundle / "mine.pt")
