"""NASA's C-MAPSS FD001 as a task: remaining life from 30 cycles of 14 sensors, with engines dealt by lifetime.

FILES names the folder that holds the data. Scores are taken on the last window of each test engine, as is usual.
"""

import os
from functools import cache
from pathlib import Path

import numpy as np
from torch import nn

FILES, WINDOW, LONGEST_LIFE = Path(os.environ["FILES"]), 30, 125.0
SENSORS = [4 + sensor for sensor in (2, 3, 4, 7, 8, 9, 11, 12, 13, 14, 15, 17, 20, 21)]


class Reader(nn.Module):
    def __init__(self):
        super().__init__()
        self.memory, self.head = nn.LSTM(14, 96, 2, batch_first=True), nn.Linear(96, 1)

    def forward(self, x):
        return self.head(self.memory(x)[0][:, -1]).squeeze(1)


def build_model():
    return Reader()


@cache
def engines(name):
    table = np.loadtxt(FILES / name, dtype=np.float32)
    return [table[table[:, 0] == number][:, SENSORS] for number in range(1, 101)]


def site_data(site):
    own = np.array_split(np.argsort([len(each) for each in engines("train_FD001.txt")]), site.count)[site.index]
    series = (engines("train_FD001.txt")[number] for number in own)
    windows = [np.lib.stride_tricks.sliding_window_view(each, WINDOW, 0).transpose(0, 2, 1) for each in series]
    lives = [np.minimum(np.arange(len(each))[::-1], LONGEST_LIFE) for each in windows]
    return np.concatenate(windows), np.concatenate(lives)


def heldout():
    last = np.stack([each[-WINDOW:] for each in engines("test_FD001.txt")])
    return last, np.minimum(np.loadtxt(FILES / "RUL_FD001.txt"), LONGEST_LIFE)


if __name__ == "__main__":  # centralized training: SEED STEPS, and "withheld" to leave out what a fleet of 16 does
    import sys
    from types import SimpleNamespace

    import torch

    from skerry.data.batches import as_data, take
    from skerry.tasks.loading import SiteInfo
    from skerry.validation.split import Withholding

    torch.manual_seed(int(sys.argv[1]))
    torch.set_flush_denormal(True)
    sites = [as_data(site_data(SimpleNamespace(index=index, count=16)), "") for index in range(16)]
    if "withheld" in sys.argv:
        infos = [SiteInfo(index, 16, "", "", int(sys.argv[1])) for index in range(16)]
        sites = [Withholding(info).cut(data).training(data) for info, data in zip(infos, sites, strict=True)]
    x, y = map(torch.cat, zip(*(take(data, torch.arange(len(data))) for data in sites), strict=True))
    test_x, test_y = (torch.tensor(each, dtype=torch.float32) for each in heldout())
    x, test_x = ((each - x.mean((0, 1))) / x.std((0, 1)) for each in (x, test_x))
    y, test_y = ((each - y.mean()) / y.std() for each in (y, test_y))
    model, steps, scores = build_model(), int(sys.argv[2]), []
    optimizer = torch.optim.Adam(model.parameters())
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, 2e-3, total_steps=steps)
    for step in range(1, steps + 1):
        chosen = torch.randint(len(y), (128,))
        optimizer.zero_grad()
        nn.functional.mse_loss(model(x[chosen]), y[chosen]).backward()
        optimizer.step(), schedule.step()
        if step % 100 == 0:
            scores.append(100 * (1 - nn.functional.mse_loss(model(test_x), test_y) / test_y.var(correction=0)).item())
    print(f"R2 {scores[-1]:.1f} at the end, {max(scores):.1f} at best")
