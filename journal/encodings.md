# How a contribution is encoded

This is format version 1. [Version 2](commit-codec.md) keeps its exact sums on a shared grid, and changes the rest. The
script `encodings_of_a_run.py` is at `45970f6`.

A site sends about four contributions and one final model in the merge, so their sizes set the merge window. Chosen:
weighted changes, rounded at random onto a power-of-two grid and entropy coded, with the exact sum as the final message.
At 3 bits a whole merge is 0.60 to 0.87 M, and cost at most 0.13 point in fleets of 12 sites or more.

The figures come from finished rehearsals. `python experiments/merge/encodings_of_a_run.py DIR TASK` takes each site's
last checkpoint, and merges them again in each way. "Cost" is the held-out accuracy lost against the exact average:
the worst of three rounding seeds, of two for the convolutional net, and of one above 4 bits. "Merge" is the busiest
site's bulk bytes plus 7% for headers, computed from the encoded sizes. Votes add about 0.02 M.

## Fixed-width blocks against a shared grid

96 sites, the 1M-parameter turbine model. Sizes are in bits a value.

| Encoding | Contribution | Final message | Merge | Error, as a share of the change | Cost |
| --- | --- | --- | --- | --- | --- |
| Lossless | 26.9 | 26.9 | 4.46 M | 0 | 0 |
| Blocks of 256 with a scale each, 8 bits | 8.06 | 32 | 2.16 M | 0.25% | 0.00 |
| Blocks, 4 bits | 4.06 | 32 | 1.64 M | 4.2% | 0.03 |
| Blocks, 3 bits | 3.06 | 32 | 1.51 M | 9.0% | 0.05 |
| Grid, 10 bits | 10.02 | 17.4 | 1.89 M | 0.09% | 0.00 |
| Grid, 4 bits | 4.02 | 11.2 | 0.90 M | 3.8% | 0.03 |
| Grid, 3 bits | 3.02 | 10.4 | 0.75 M | 7.9% | 0.01 |
| Grid, 2 bits | 2.02 | 8.4 | 0.55 M | 28% | 0.09 |

The guess was that entropy coding would win on error for each bit. It barely does, and at 2 bits it often loses. The
gain is in the final message. Blocks have a different scale at every site, so their sum is a float32, which alone is
1.07 M on the wire (0.90 M compressed). On a shared grid the exact sum takes about bits + log2(sites) + 0.6.

The grid also protects small tensors. On the convolutional net, at the same overall error, 3-bit blocks cost up to 1.48
points and the grid 0.11. The likely cause is that the grid gives a tensor one more bit for each factor of four by which
it is smaller than the largest.

Zstandard's Huffman stage is 0.2 to 0.7 bit above the entropy on pieces of 1,750 values, and worst where the values are
nearly all zero (`python experiments/merge/entropy_coders.py`). Deflate's Huffman-only mode was 0.1 bit better at 3 bits,
and more below that. But it spends a whole bit on every zero, and frozen tensors and high bytes are long runs of zeros.

## How few bits are enough

| Fleet | 1.5 bits | 2 | 2.5 | 3 | 4 | Merge at 3 bits | The planner's least |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 sites, 43k parameters | 31.45 | 4.20 | 1.51 | 0.49 | 0.01 | 0.60 M | 5.8 bits |
| 12 sites, turbine, preconditioned optimizer | | 0.13 | | 0.13 | 0.04 | 0.60 M | 5.5 |
| 16 sites, turbine | 0.37 | 0.26 | 0.05 | 0.07 | 0.01 | 0.61 M | 5.3 |
| 16 sites, convolutional with BatchNorm | | 0.35 | | 0.11 | 0.05 | 0.64 M | 5.3 |
| 96 sites, turbine | 0.10 | 0.09 | 0.06 | 0.01 | 0.03 | 0.75 M | 4.0 |
| 600 sites, 43k parameters (`--pieces 25`) | 0.08 | 0.05 | 0.03 | 0.03 | 0.00 | 0.87 M | 3.0 |

The leanest that cost under 0.2 point were 2.5 bits at 16 sites (0.53 M), and 1.5 bits at 96 (0.44 M) and at 600
(0.57 M). The planner stays well above that, because the first row shows that a narrow model in a small fleet is far
less forgiving, and it cannot know the model's tolerance.

Each row is one training run. All but the second used plain SGD and an earlier gossip, and the 96 sites got three
quarters of their steps. The 600-site row uses the narrow model, cut into pieces as large as the 1M model's.

## Details that mattered

- **Sizes between whole bits.** A power-of-two grid changes the size a whole bit at a time, a quarter of a 4-bit
  contribution. Mixing two neighbouring grids in sixteenths keeps sums exact. The 1M model lands within 2% of its limit.
- **Light sites.** A site that fills its size uses a grid in proportion to its weight, so the lightest site would set
  the sum's grid. Sites below half the typical weight therefore send less. Without gossip nobody knows that weight, and
  the sum was 2.3 bits larger at 96 sites.
- **Buffers are not rounded.** A variance of 1e-6 beside one of 1e3 has no common grid. They travel as float64 changes,
  which cost the convolutional net 0.2 bit a value.
- **Memory.** A float64 copy of the change and whole-tensor masks took the codec to 1.31 GB at 50M parameters, with two
  states held. Working in chunks, with float32 changes, brought that to 1.18 GB
  (`python experiments/merge/codec_speed.py 5e7 1188 10.8`, which also gives 5 s to encode and 2 s to assemble on one
  core of an AMD EPYC).

## Adding within a group of keepers first

A closed group holds all four of its contributions, so it could send their sum to the slices' workers. The sizes are
measured at 96 sites. [The merge window](merge-window.md) has the protocol's timings.

| Precision | Slices a site sends now | The sum of four | Slices with it | Saving |
| --- | --- | --- | --- | --- |
| 3 bits | 2.5 bits | 5.5 | 1.2 | 0.04 of 0.75 M |
| 10 bits | 8.5 | 12.0 | 2.6 | 0.20 of 1.89 M |
| Lossless | 23.5 | 43.1 | 9.4 | 0.47 of 4.46 M |
