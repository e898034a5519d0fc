"""An LSTM, whose four gates share each matrix."""

from torch import nn

from benchmarks.zoo.rows import SENSORS, STATES, source, window

site_data, heldout = source(window, STATES)


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.cells, self.head = nn.LSTM(SENSORS, 64, batch_first=True), nn.Linear(64, STATES)

    def forward(self, windows):
        return self.head(self.cells(windows)[0][:, -1])


def build_model():
    return Net()
