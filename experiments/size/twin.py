"""A twin of whole passes in torch, which a GPU can take to 50M parameters. See journal/size.md.

    python -m experiments.size.twin "width=512 shift=5 pool=6" "task=wakes up=0" FILE_OF_SUCH_LINES

It has the shipped step, factors and views. It has no packets, gossip, seal or rounded states, its decay is fixed,
small tensors are exact, and its bits are entropies. Lines that the file $RESULTS has are skipped, and several
processes that are given the same lines share them. The folder $ROWS keeps rows, and which lines were begun: remove
its `claims` to run a stopped line again.
"""

import hashlib
import os
import sys
import time
from contextlib import contextmanager
from functools import partial
from itertools import count
from pathlib import Path

import torch

from .choosing import are_doubtful, chosen, needs
from .coding import Whitening, factored, in_blocks
from .options import SITES, Options
from .problems import DEVICE, FOLDER, WITHHELD, Net, Wide, losses, rows_for, scores
from .shifts import Rota, Views
from .step import Stepper, pace_at

CHUNK = 2048 if DEVICE == "cpu" else 1 << 16  # rows at once
CODED = 1 << (21 if DEVICE == "cpu" else 29)  # values at once
RENEWED = 40  # passes between two whitenings


class Run:
    def __init__(self, options):
        self.options = options
        self.rows = rows = rows_for(options.task, options.width, options.seed, options.wrong, options.bad)
        torch.manual_seed(options.seed)
        self.model = Net(options, rows)
        self.decay = options.decay if options.decay >= 0 else 5.0 if rows.y.ndim == 1 else 0.3
        self.stepper, self.trace = Stepper(self.model, options, self.decay), []
        self._chunk = CHUNK // (4 if options.model == "transformer" else 1)

    def traced(self, step):
        if (step + 1) % (self.options.passes // 5) == 0:
            self.stepper.hold()
            self.trace.append(scores(self.model, self.rows))

    def taps(self, at, weights):
        """After a backward pass: each wide layer, its inputs, and the gradients of its outputs."""
        Wide.taps = taps = []
        loss = losses(self.model(self.rows.x[at]), self.rows.y[at])
        Wide.taps = None
        (loss * weights).sum().backward()
        return taps


class Central(Run):
    def train(self):
        options, stepper = self.options, self.stepper
        decay = self.decay / options.passes / (options.adamw or 1) / 0.535
        adamw = torch.optim.AdamW(self.model.parameters(), betas=(0.9, 0.95), weight_decay=decay, fused=True)
        for step in range(options.passes):
            stepper.hold()
            for at in torch.randint(len(self.rows.x), (options.central,)).split(self._chunk):
                for layer, inputs, slopes in self.taps(at, 1 / options.central):
                    stack, place = stepper.places[layer]
                    stack.total[place] += slopes.flatten(0, -2).T @ inputs.flatten(0, -2)
            if options.adamw:
                for layer, (stack, place) in stepper.places.items():
                    layer.weight.grad = stack.total[place].clone()
                    stack.total[place] = 0
                adamw.param_groups[0]["lr"] = options.adamw * pace_at((step + 0.5) / options.passes)
                adamw.step()
                adamw.zero_grad()
            else:
                stepper.step((step + 0.5) / options.passes)
            self.traced(step)
        return f"epochs={options.passes * options.central / len(self.rows.x):.1f}"


class Fleet(Run):
    def train(self):
        options, stepper, counts = self.options, self.stepper, self.rows.counts
        rota, self._views = Rota(options), Views(stepper, options)
        self._starts, self._bits = counts.cumsum(0) - counts, {}
        self._left_out, self._predicted, self._whitenings = {}, {}, {}
        deaths = torch.where(torch.rand(SITES) < options.dead, 1.5 * torch.rand(SITES) - 0.5, 2)
        laps = [count() for _ in range(rota.cells)]
        for visit, (cell, joins, leaves) in enumerate(rota):
            progress, sites = (visit + 0.5) / options.passes, slice(cell, SITES, rota.cells)
            at, weights = self._drawn(cell, sites, next(laps[cell]), progress)
            self._views.update(cell, visit, joins)
            sizes = counts[sites] / counts.float().mean()
            shares = sizes / (4 * sizes).clamp(min=1).pow((1 - progress**4) / 2) * (deaths[sites] > progress)
            self._gather(cell, visit, at, weights / options.visit_rows, shares)
            if joins or leaves:
                withheld = self._starts[sites, None] + torch.arange(WITHHELD)
                rota.note(joins, losses(self._outputs(withheld), self.rows.y[withheld.flatten()]).mean())
            stepper.step(progress)
            self.traced(visit)
            if leaves:
                self._forget(cell)
        sizes = {stack: stack.weights.numel() for stack in stepper.stacks}
        up = sum(float(torch.stack(bits).mean()) * sizes[stack] for stack, bits in self._bits.items() if bits)
        up, down = up / sum(sizes.values()), sum(self._views.spent) / max(1, len(self._views.spent))
        models = (up + down) * options.passes * options.members / SITES / 32
        shifts = f" forgetting={','.join(f'{each:.2f}' for each in rota.forgetting)}" * bool(rota.forgetting)
        widths = f" widths={','.join(str(each) for each in rota.widths if each < rota.cells)}" * bool(options.limit)
        return f"up={up:.2f} down={down:.2f} models={models:.2f}{shifts}{widths}"

    def _forget(self, cell):
        """What was left out a shift ago is of no use, and would fill the memory."""
        for held in (self._left_out, self._predicted):
            for key in [key for key in held if key[0] == cell]:
                del held[key]

    @torch.no_grad()
    def _outputs(self, at):
        return torch.cat([self.model(self.rows.x[each]) for each in at.flatten().split(self._chunk)])

    @contextmanager
    def _last_view(self, cell):
        exact = [each.data for each in self.stepper.small]
        self.stepper.hold(self._views.held[cell][0])
        for each, seen in zip(self.stepper.small, self._views.small[cell], strict=True):
            each.data = seen
        yield
        for each, now in zip(self.stepper.small, exact, strict=True):
            each.data = now

    def _drawn(self, cell, sites, lap, progress):
        options, rows = self.options, self.options.visit_rows
        is_chosen = options.pool and lap and progress >= options.start
        length = rows * options.pool if is_chosen else rows
        places = (lap * length + torch.arange(length)) % (self.rows.counts[sites, None] - WITHHELD)
        at = self._starts[sites, None] + WITHHELD + places
        if not is_chosen:
            return at, torch.ones(at.shape)
        with self._last_view(cell):
            outputs, targets = self._outputs(at), self.rows.y[at.flatten()]
        need, doubtful = needs(outputs, targets, options).view(at.shape), are_doubtful(outputs, targets).view(at.shape)
        places, weights = chosen(need, doubtful, rows, options, progress)
        return at.gather(1, places), weights

    def _gather(self, cell, visit, at, weights, shares):
        """Leaves the total of what owners read in each stack."""
        views, first = self._views.held[cell], 0
        at_once = max(1, self._chunk // at.shape[1])
        made = {stack: stack.weights.new_empty((len(at), *stack.weights.shape), dtype=torch.bfloat16) for stack in self.stepper.stacks if self.options.up}  # fmt: skip  # noqa: E501
        for view, group in zip(views, torch.arange(len(at), device="cpu").chunk(len(views)), strict=True):
            self.stepper.hold(view)
            for members in map(len, group.chunk(-(-len(group) // at_once))):
                some, first = slice(first, first + members), first + members
                scaled = weights[some] * shares[some, None]
                for layer, inputs, slopes in self.taps(at[some].flatten(), scaled.flatten()):
                    stack, place = self.stepper.places[layer]
                    if made:
                        inputs, slopes = (each.reshape(members, -1, each.shape[-1]) for each in (inputs, slopes))
                        made[stack][some, place] = slopes.mT @ inputs
                    else:
                        stack.total[place] += slopes.flatten(0, -2).T @ inputs.flatten(0, -2)
        for stack, gradients in made.items():
            self._send(cell, visit, stack, gradients)

    def _send(self, cell, visit, stack, wanted):
        options, key = self.options, (cell, stack)
        bits = self._bits.setdefault(stack, []) if visit % 41 == 20 else None
        if options.white:
            self._learn_whitenings(visit, stack, wanted[visit % len(wanted)])
        if key in self._left_out:
            wanted.add_(self._left_out.pop(key), alpha=options.kept)
        guess = self._predicted.get(key)
        if guess is not None:
            wanted.sub_(guess.mul_(options.predict))
        received = []
        for part in wanted.split(max(1, CODED // stack.weights.numel())):
            code = partial(factored, options=options, bits=bits)
            read = in_blocks(code, self._whitened(stack, part, 1).flatten(0, 1), options.up_side).view(part.shape)
            part.sub_(read := self._whitened(stack, read, -1))
            stack.total += read.sum(0)
            received += [read] * bool(options.predict)
        if options.kept:
            self._left_out[key] = wanted
        if options.predict:
            stack.total += 0 if guess is None else guess.sum(0, dtype=torch.float32)
            self._predicted[key] = torch.cat(received) + (0 if guess is None else guess)

    def _learn_whitenings(self, visit, stack, gradients):
        if stack not in self._whitenings:
            settings = self.options.top, self.options.white
            self._whitenings[stack] = [Whitening(len(gradients), size, *settings) for size in gradients.shape[1:]]
        for whitening, seen in zip(self._whitenings[stack], (gradients.mT, gradients), strict=True):
            whitening.see(seen)
            if visit % RENEWED == 0 or visit in (4, 12):
                whitening.renew()

    def _whitened(self, stack, values, power):
        if not self.options.white:
            return values
        of_outputs, of_inputs = self._whitenings[stack]
        return of_inputs.applied(of_outputs.applied(values.mT, power).mT, power)


def is_claimed(line):
    (claims := FOLDER / "claims").mkdir(parents=True, exist_ok=True)
    try:
        (claims / hashlib.sha1(line.encode()).hexdigest()).touch(exist_ok=False)
    except FileExistsError:
        return False
    return True


def lines_of(arguments):
    """A file is read again after each run, so lines may be added to it."""
    results = Path(os.environ.get("RESULTS", os.devnull))
    while True:
        lines = (line for each in arguments for line in ([each] if "=" in each else Path(each).read_text().split("\n")))
        done = {each.split(" => ")[0] for each in results.read_text().splitlines()} if results.exists() else ()
        if not (line := next((each for each in lines if each and each not in done and is_claimed(each)), None)):
            return
        yield line, results


def main():
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    torch.set_default_device(DEVICE)
    torch.set_float32_matmul_precision("high" if DEVICE == "cuda" else "medium")
    for line, results in lines_of(sys.argv[1:]):
        options, began_s = Options.of(line), time.monotonic()
        run = (Central if options.central else Fleet)(options)
        spent = run.train()
        trace, last = " ".join(f"{each[0]:.1f}" for each in run.trace[:-1]), run.trace[-1]
        said = f"{line} => {' '.join(f'{each:.2f}' for each in last)} | {trace} | {spent} | {DEVICE}"
        print(said := f"{said} {time.monotonic() - began_s:.0f} s", flush=True)
        with results.open("a") as file:
            print(said, file=file)


if __name__ == "__main__":
    main()
