"""A plain loop with AdamW, as a user would write it. Usage: own_loop.py TASK BUNDLE INDEX COUNT SEED STEPS"""

import importlib
import sys

import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.tasks.loading import SiteInfo

name, bundle, *numbers = sys.argv[1:]
index, count, seed, steps = map(int, numbers)
task = importlib.import_module(name)
model = task.build_model()
dataset = TensorDataset(*map(torch.as_tensor, task.site_data(SiteInfo(index, count, "", "", seed))))
optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, steps)

with skerry.join(bundle, model, optimizer) as run:
    for features, labels in run.batches(DataLoader(dataset, 32, shuffle=True)):
        loss = cross_entropy(model(features), labels)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        scheduler.step()
        run.record_loss(loss)
    run.final_model()
