"""Which cell makes each pass, and the views that cells are sent."""

import torch

from .coding import entropy, pulls_for, spread, whole_numbers
from .options import SITES
from .step import pace_at

WINDOW = 40  # passes, after which the spacing is set again to meet the bits


class Rota:
    """Iterates over cells, each with whether it joins and whether it leaves. All make the same number of passes.

    A round gives every cell one shift. `forgetting` is the loss of joining cells over that of leaving ones.
    """

    def __init__(self, options):
        self._options, self.cells = options, SITES // options.members
        self.widths, self.forgetting, self._losses = [], [], {True: [], False: []}

    def note(self, joins, loss):
        self._losses[joins].append(loss)

    def __iter__(self):
        options, cells = self._options, self.cells
        laps, width, done = options.passes // cells, options.shift or cells, 0
        while done < laps:
            stay = min(options.stay, max(0, round(options.widen * laps) - done))
            width = width if stay > 1 else cells
            stay = stay if width < cells else 1
            self.widths.append(width)
            yield from self._round(width, stay)
            done += stay
            if self._losses[True] and self._losses[False]:
                joined, left = (torch.stack(self._losses[each]).log() for each in (True, False))
                self.forgetting.append(float((joined[width:] - left[:-width]).mean().exp()))
                if options.limit and self.forgetting[-1] > options.limit:
                    width = min(each for each in range(2 * width, 2 * cells + 1) if each >= cells or cells % each == 0)
                    width = min(width, cells)
            self._losses = {True: [], False: []}

    def _round(self, width, stay):
        turns = [(cell, lap) for cell in range(self.cells) for lap in range(stay)]
        if self._options.rolling:
            turns.sort(key=lambda turn: turn[0] * stay / width + turn[1])
        else:
            turns.sort(key=lambda turn: (turn[0] // width, turn[1]))
        return ((cell, stay > 1 and lap == 0, stay > 1 and lap == stay - 1) for cell, lap in turns)


class Views:
    def __init__(self, stepper, options):
        self._stepper, self._options, self._first = stepper, options, [each.weights.clone() for each in stepper.stacks]
        self.held, self.small = {}, {}  # by cell: each group's stacks, and the tensors that are not rounded
        self._spacing, self._bits, self.spent, self._pulls = 12.0 if options.even else 1.7, [], [], {}

    def update(self, cell, visit, joins):
        options, stacks, progress = self._options, self._stepper.stacks, (visit + 0.5) / self._options.passes
        self.small[cell] = [each.detach().clone() for each in self._stepper.small]
        if not options.down:
            self.held[cell] = [[(each.weights + options.ahead * each.last_step).bfloat16() for each in stacks]]
            return
        if cell not in self.held:
            self.held[cell] = [[each.clone() for each in self._first] for _ in range(options.groups)]
        bits = 0
        for at, stack in enumerate(stacks):
            if options.shaping and visit % 8 == 1:
                self._pulls[at] = pulls_for(stack.momentum, options.shaping)
            aim, owed = stack.weights + options.ahead * stack.last_step, 0
            for view in (group[at] for group in self.held[cell]):
                view *= (view * aim).sum((1, 2), keepdim=True) / view.square().sum((1, 2), keepdim=True)
                behind = (aim - view) * (1 + options.boost) + options.offset * owed
                unit = stack.stride * pace_at(progress) if options.even else spread(behind) * (0.35 if joins else 1)
                points = whole_numbers(behind / (self._spacing * unit), options.dead_zone, self._pulls.get(at, ()))
                view += points * (self._spacing * unit)
                owed = owed + aim - view
                bits += entropy(points[:, visit % 8 :: 8]) * view.numel() / options.groups
        self._bits.append(bits / sum(each.weights.numel() for each in stacks))
        if len(self._bits) == WINDOW:
            self.spent.append(float(torch.stack(self._bits).mean()))
            debt, left = sum(self.spent) - options.down * len(self.spent), options.passes / WINDOW - len(self.spent)
            over = self.spent[-1] - options.down + debt / max(1, min(left, 8))
            self._spacing *= 2 ** max(-0.5, min(0.5, over * (0.7 if options.even else 0.4)))
            self._bits = []
