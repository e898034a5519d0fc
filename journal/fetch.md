# `fetch` rebuilds the model from pieces

## The problem

The final model has to come ashore over the same metered links, after the sites have spent most of their budgets.

## Options

Bytes are from `skerry plan` for 600 sites, a 200 MB model, 2 Mbit/s and a 1 GB budget.

| Option | Bytes | The busiest site pays | Outcome |
| --- | --- | --- | --- |
| Copy `final.safetensors` from one site | 200 MB | 200 MB, for 13 min | Not affordable: after a merge without faults a site has about 175 MB left, and less after repairs |
| Ranges of that file from many sites | 200 MB | 0.33 MB | Needs a second way of serving, metering and resuming |
| **The finished sum's pieces, from many sites** | 129 MB | About 0.2 MB | Chosen. It is the request that latecomers already make |

The price is that the shore needs the initial weights, so the first `fetch` loads the task and checks its digest. In
return the shore repeats the last step of the merge for itself, and must arrive at the digest that the sites report.

## Measured

12 real nodes in three cells, the 1M-parameter model, 2 Mbit/s, a budget of 5 models, and one site killed. The finished sum is
1.91 MB. Fetching it and the summaries cost the 11 sites 2.15 MB together and 0.24 MB at most, and one audited piece of each
contribution 0.44 MB more. The file was identical to the sites'.

## A resume that saved nothing

At first each site was asked for its whole share in one pull. Killing `fetch` after 1.6 s wasted all 1.17 MB that the
sites had sent, because no pull had completed: the second attempt cost the full 2.15 MB again. The unit test had passed,
since its sites answer at once. A site is now asked for an eighth of its share at a time. Killed after the sites had
sent 1.61 MB, `fetch` then needed 0.90 MB more: 2.51 MB in all, where it would have been 3.76 MB.
