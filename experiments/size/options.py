"""The settings of one run of the twin."""

from dataclasses import dataclass, fields

SITES = 600


@dataclass(frozen=True)
class Options:
    task: str = "gearbox"  # or narrow, or the name of any other built-in workload
    model: str = "mlp"  # or transformer, for those two
    width: int = 256  # of the MLP. Makes and rows grow with its square, and a transformer has as many weights
    seed: int = 1
    wrong: float = 0.0  # the share of all rows whose targets are those of another row, at every visit
    bad: float = 0.0  # the share of sites that have a quarter of their sensors flipped
    dead: float = 0.0  # of the sites: a third at once, and the others at any time

    passes: int = 800
    members: int = 30
    rows: int = 0  # of a member in a visit. By default 128 at a width of 256, and more with its square
    rate: float = 0.06
    momentum: float = 0.92
    decay: float = -1.0  # by default 5 for classes and 0.3 for quantities
    damp: float = 0.0  # the power by which a step is shortened along the `top` strongest inputs of past totals
    side: int = 4096  # of the blocks that step

    up: float = 0.75  # bits of factors for each weight. 0 sends exact gradients
    up_side: int = 4096  # of the blocks that are factored
    factor_bits: float = 2.8
    kept: float = 0.85
    rest: float = 0.0  # the grid on which what the factors leave is rounded
    white: float = 0.0  # the power by which the strongest shared directions are weakened before coding
    top: float = 0.125  # their share of all directions
    predict: float = 0.0  # of a member's last message, which its owner holds and the member subtracts

    down: float = 1.06  # mean bits of a change for each weight. 0 sends exact views
    even: int = 1  # one spacing for all changes, in steps. Otherwise each goes by its own spread, as shipped
    shaping: float = 0.25
    dead_zone: float = 0.2
    groups: int = 1  # of a cell, each with a view of its own that makes up for the others' errors
    offset: float = 1.0  # how much of those errors it makes up for
    ahead: float = 0.0  # views aim this many steps ahead
    smooth: float = 0.0  # the memory of a running mean of steps, which then stands for the last
    boost: float = 0.0  # or beyond the weights, by this share of their change

    shift: int = 0  # cells that rotate. 0 is all
    stay: int = 8  # their laps
    widen: float = 1.0  # the progress from which all cells rotate
    rolling: int = 0  # cells are replaced one at a time
    limit: float = 0.0  # shifts grow wider while joining cells' loss is over this many times that of leaving ones

    pool: int = 0  # times the rows, which a member scores with its last view
    score: str = "slope"  # the length of the loss's gradient by the outputs; the loss's `root`; or a label's `miss`
    undo: float = 1.0  # the power to which the bias is undone
    mend: float = 0.0  # that power rises to 1, by this power of the progress
    uniform: float = 0.1  # of the draws
    start: float = 0.0  # the progress from which rows are chosen
    doubt: int = 0  # the bias is wholly undone for rows whose loss is above that of a blind guess

    central: int = 0  # rows in a batch of centralized training, which then takes `passes` steps
    adamw: float = 0.0  # its rate, in place of Muon

    @classmethod
    def of(cls, line: str) -> "Options":
        kinds = {each.name: each.type for each in fields(cls)}
        return cls(**{name: kinds[name](value) for name, value in (pair.split("=") for pair in line.split())})

    @property
    def scale(self) -> float:
        return (self.width / 256) ** 2

    @property
    def visit_rows(self) -> int:
        return self.rows or round(128 * self.scale)
