"""A network of sines (Sitzmann et al. 2020). Its weights are small, because each layer multiplies them by 40."""

import math

from torch import nn

from benchmarks.zoo.rows import field, source

site_data, heldout = source(field)
WIDTH, GAIN = 80, 40.0


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.ModuleList(map(nn.Linear, [2, WIDTH, WIDTH, WIDTH], [WIDTH, WIDTH, WIDTH, 1]))
        for layer in self.layers:
            reach = 0.4 if layer.in_features == 2 else math.sqrt(6 / WIDTH) / GAIN
            nn.init.uniform_(layer.weight, -reach, reach)

    def forward(self, states):
        for layer in self.layers[:-1]:
            states = (GAIN * layer(states)).sin()
        return self.layers[-1](states)


def build_model():
    return Net()
