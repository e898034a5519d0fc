"""A model of codes, whose table of embeddings is its last layer too."""

from torch import nn

from benchmarks.zoo.rows import CODES, code, source

site_data, heldout = source(code)
WIDTH = 32


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.head = nn.Embedding(CODES, WIDTH), nn.Linear(WIDTH, CODES, bias=False)
        self.body = nn.Sequential(
            nn.LayerNorm(2 * WIDTH), nn.Linear(2 * WIDTH, 128), nn.GELU(), nn.Linear(128, WIDTH), nn.LayerNorm(WIDTH)
        )
        self.head.weight = nn.init.normal_(self.table.weight, std=0.02)

    def forward(self, codes):
        return self.head(self.body(self.table(codes).flatten(1)))


def build_model():
    return Net()
