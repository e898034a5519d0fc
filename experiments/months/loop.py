"""A user's own loop: loop.py TASK KIND DATA BUNDLE."""

import runpy
import sys
from types import SimpleNamespace

import torch
from torch import nn

import skerry

path, kind, data, bundle = sys.argv[1:]
task = runpy.run_path(path)
rows, model = task["site_data"](SimpleNamespace(data=data)), task["build_model"]()
optimizer = torch.optim.Adam(model.parameters(), 0.002)
loss = {"classes": nn.CrossEntropyLoss, "flags": nn.BCEWithLogitsLoss, "targets": nn.MSELoss}[kind]()

with skerry.join(bundle, model, optimizer, rows=len(rows)) as run:
    for features, labels in run.batches(torch.utils.data.DataLoader(rows, 32, shuffle=True)):
        optimizer.zero_grad()
        loss(model(features), labels if kind == "classes" else labels.float()).backward()
        optimizer.step()
    run.final_model()
