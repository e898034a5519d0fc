"""`vibration` with a narrow residual net of 16 layers: a quick task for the learning simulator."""

from torch import nn

from skerry.tasks.vibration import ANY_CLASS_ANYWHERE, heldout, site_data, site_heldout  # noqa: F401


class Residual(nn.Sequential):
    def forward(self, values):
        return (values + super().forward(values)).relu()


def build_model():
    def normalised(inputs, outputs, taps=3, stride=1):
        return [nn.Conv1d(inputs, outputs, taps, stride, taps // 2, bias=False), nn.BatchNorm1d(outputs)]

    layers = []
    for inputs, outputs, stride in ((2, 16, 4), (16, 24, 2), (24, 32, 2)):
        layers += [*normalised(inputs, outputs, 9, stride), nn.ReLU()]
        layers += [Residual(*normalised(outputs, outputs), nn.ReLU(), *normalised(outputs, outputs)) for _ in range(2)]
    return nn.Sequential(*layers, nn.AdaptiveAvgPool1d(1), nn.Flatten(), nn.Linear(32, 10))
