# A model's structure comes from a traced forward pass

**Decision:** the plan runs the model once on a made-up batch, cuts autograd's graph at each layer, and reads from
gradients which unit reaches which column (`tasks/tracing/`). The plan holds the result, so all sites use one core.

## The problem

We had matched layers by their widths and the order of declaration, and had argued in [core](core.md) that a wrong match
costs little. It cost 25 points where an input was as wide as a hidden layer declared before it, since the core froze the
weights of most of that input. An autoencoder's error was ten times as large on outputs past the 128th.

| On 4 real nodes | Guessed | Traced | Centralized |
| --- | --- | --- | --- |
| Two sensors into one hidden layer, accuracy | 74 | 99.5 | 99.5 |
| An autoencoder beside a classifier, error on outputs past the 128th | 0.19 | 0.021 | 0.020 |

## Options

Only the last was built. The others fail on models that we had to take.

| Option | Why not |
| --- | --- |
| `torch.fx` | Needs no batch, but fails on control flow and knows no shapes |
| `torch.export` | Needs a batch too, and fails on branches that depend on values. Each operator would need a rule for where units go |
| Each site traces on its own rows | Two sites could take different branches and get different cores, and `plan` could not print it |
| Marking units with NaN, or running twice with other values | Changes which branches run, and needs several passes for each width tried |
| **A `TorchFunctionMode` that cuts the graph** | Autograd knows every operator already, and values stay real |

For each layer's input we take two gradients: of a random sum, and of that sum with each term times its column. Their
ratio at an earlier layer's unit is the column that it reaches. If the ratios lie on a line, the units are alike and may
be cut. One test thus covers residuals, concatenation, pooling and flattening, and leaves whole what is split into gates,
mixed by attention, or unknown. Norms tie every unit to every other, so their gradient is passed straight through.

A transformer's residual stream is therefore whole, and only its feed-forward layers narrow. One of 50M weights keeps 27M
where 10.7M were asked for. We have not measured whether cutting its stream would be better.

## Finding a batch

Rows are usually not readable where the plan is made. We try forms with one open size, and bisect on whether a layer was
given too many columns. That found a batch for all six built-in workloads and all 20 users' tasks that we tried, in 10 to
210 ms. Real rows are the fallback and not the first choice: they can take minutes to read, and a plan should not depend on
whether a disk is mounted. Tracing 50M weights takes 4 s for a perceptron and 8 s for a transformer. A search that could
not succeed took 49 s and 2.4 GB, until we stopped at 8M values in one layer's output. It now takes 3 s.

## Telling another function

A site with another activation has the same tensors and initial weights, contributed, and cost 5 points. A digest of the
operators would differ between spellings, devices and versions of torch, and a digest of the results between processors.
So the plan holds 32 results in each mode, and three quarters must agree within 0.1%. That tells ReLU from leaky ReLU.
Dropout is turned off, noise is drawn portably, and a last layer of zeros is given weights, or it would hide the rest.
The check takes 0.3 to 0.8 s at 50M. It has been tried across precisions, but not between a GPU and a CPU.
