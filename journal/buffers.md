# Buffers that suit the averaged weights

**Decision:** sites average changing buffers by gossip. For the end of the run they hold them still, and all copy one
site's (`learning/statistics/buffers.py`). `plan` refuses a buffer that gossip cannot carry.

## The problem

Each site's own model was good, the average was exact, `verify` passed, and the final model was useless. Spectral norm's
vectors have no set sign, so their average is short, and the layer divides by nearly nothing. A codebook's entries have no
set order. The merge cannot mend that, because the final model must stay the average of the contributions.

## What each step gained

Squared error of the plain average, with a site's own in brackets, from single runs of `experiments/structure/buffers.py`.

| Buffers are | Spectral norm | Codebook | A codebook that churns | The same, 16 sites |
| --- | --- | --- | --- | --- |
| Left alone | 1e13 (0.007) | 0.59 (0.010) | 0.46 (0.010) | |
| Averaged by gossip | 0.0074 | 0.010 | 0.35 (0.052) | 0.67 (0.085) |
| **And then held and copied** | 0.0074 | 0.010 | 0.024 | 0.032 |

We thought averaging was the whole answer, since it passed both cases that we had been given. A harder one showed
otherwise. With 300 entries for 40 clusters, spare entries restart all the time and steal rows from used ones, so no entry
keeps its meaning. Sending the whole book in every round made that worse (0.58 against 0.41 on a book of 19,200 values),
because each average is a set of points between clusters. A copy is always a valid book, and the average of copies is
that book. The churning codebook still ends at two to three times a site's own error when left alone.

Holding needs the owner in eval mode. In training mode spectral norm takes one more power iteration before it uses its
vectors, so the weights would adapt to another function than the one that is shipped.

## Not chosen

- **Refreshing after the average,** by forward passes on the averaged weights. It mends the book (0.41 to 0.010), but the
  final model would no longer be the average, and sites would get different ones.
- **Leaving it to aligning.** Passes on fixed buffers mend spectral norm even without gossip (0.0096, against 24,000 for
  the plain average), but not a codebook (0.56). So a plan without gossip is refused in both cases.
- **A rule for each kind of module.** A user's codebook is their own class.

## The others

A teacher is a linear function of its student's past, so its average is right. It only needed its bytes planned: tracing
marks what a training pass changes, and any frozen weight that starts as a copy of a trained one. On 4 nodes it scores
94.0, and 92.7 without aligning, against 94.0 centralized. Quantization observers average well (92.9 against 93.4), once
they start from 0 in place of infinity, with their final shapes.
