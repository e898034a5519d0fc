# skerry beside its rivals

**Decision:** the docs compare skerry with tuned rivals, and drop the old figure for federated averaging. That was 18 on `gearbox`, for a few uncompressed averages of all sites. A tuned rival scores about 90 on a fifth of those bytes, so the old figure flattered skerry by far.

[The table](../docs/accuracy.md#beside-other-designs) has the scores, each of one run on seed 701. `experiments/peers/results.txt` has every run's settings, and `python -m experiments.peers.plot` draws them.

```sh
python -m experiments.peers.rivals "seed=701 budget=1 adjust=1 feedback=1 outer=muon outer_rate=0.003 batch=128 steps=4 cohort=4 laps=2 up=0.3 down=0.3 decay=1"
```

**The table understates federated averaging on 2.5 and 5 models.** Those runs took one local step, where four steps had scored 2.9 more on 1 model. Five more runs were stopped unfinished for lack of time. They were federated averaging with three or four steps on 2.5, 5 and 10 models, and DiLoCo on 2.5 and 5. Those on 5 and 10 had cohorts of 8 or 10, since we suspect that 4 are too noisy there. Run them next.
skerry refuses a budget under 1.09 models. Its run on 2.5 models had all its rows, and the others had 256 in a visit.
The plain design is the least sure figure, since only 32 sites trained and gossiped. With 16 sites and a quarter of the steps it scored 17.5 on 1 model, which is not comparable. There was no time for its other budgets.

## skerry does worse on 10 models

It made 1,836 passes and scored 96.82, where 827 passes on 5 models scored 98.76. Rounding is not the cause, since the exact weights scored 96.83.
The steering differed. On 5 models the decay rose to 0.013 and the steps grew 2.4 times. On 10 the decay was 0.0019 after a tenth of the run and 0.00025 after a fifth, and it never rose again. The steps did not grow, and owners bounded 3,191 blocks of gradients, where they had bounded none.
The withheld loss ended at 0.21, for 0.04. That looks like overfitting for want of decay, but no run has tested it. Both runs were resumed from their saved passes, and the decay had fallen before the first resumption. **This is open.**

## How bytes are counted

skerry bills a site for what it sends. It has no server, so some site pays for every byte. A rival's site therefore pays both for its uploads and for what the server sends it, and the fleet moves the same bytes under each design. Each site keeps 0.16 models to download the result.
If a server's sending were free, the rivals would have over twice the rounds. That was not run.

The rest of the count favours the rivals. Their messages cost their ideal entropy, with no headers, calls or lost packets. They keep no reserve for latecomers, withhold no rows, and seal nothing. Their server holds exact weights and its optimizer's state, and never fails.
skerry pays for all of that. Of 5 models it spends about 2.85 on views and gradients, and of 2.5 models only 1.07.

## The rivals

`experiments/peers/rivals.py` is one program. Sites form cohorts, which take turns, and a cohort stays for as many rounds as its bytes buy. Each message keeps its largest values, rounds them, and feeds its error back. A download is the difference between the server's weights and the cohort's last view.
The rate falls evenly to 0. Sites die as in skerry's simulator.

- **Federated averaging** takes local SGD steps. The server applies their mean with momentum, Adam or Muon.
- **DiLoCo** takes local AdamW steps, and the server uses Nesterov momentum. As published, all sites take part in every round. That would buy about 10 rounds for each model, where cohorts of 4 get 1,500. So it got cohorts too, and the published form was not run.
- **The plain design** is skerry with `align = false`. It has the planner's settings, and was not tuned.

## The search

There were 32 runs on seed 1, which `experiments/peers/tuning.txt` lists. Ten used a small copy on 0.6 models, and the others the real task on 1 model. Each difference below is between single runs, and some pairs differ in a second setting.

| Setting | Tried | What it showed |
| --- | --- | --- |
| Sites in a round | 1, 2, 4, 10 | 4 beat 10 by 4.7 on the small copy. From 1 to 4 it hardly matters |
| Local steps, and rows in each | 1, 2, 4; 64, 128, 256 | The most tried was best. Four steps of 128 rows score 91.9, and one of 256 scores 89.0 |
| The server's step | Nesterov, Adam, Muon | Adam beat Nesterov by 2.5 on the small copy. Muon beat Adam by about 4 with 256 rows, and tied with 64 |
| Its rate | Adam 0.0006 to 0.008; Muon 0.0015 to 0.006 | Muon at 0.003 beat 0.0015 by 2.7 |
| Values that a message keeps | 10%, 30%, 50% | Sparser downloads gained 2, for a third more rounds |
| Values in a turn's first download | 40%, 60%, 85% | No clear difference |
| Turns of each cohort | 1 to 4 | One turn lost 2 to 3 |
| Error feedback on uploads | Off, on | It gained 3.6 on the small copy |
| Logits adjusted by a site's classes | Off, on | It gained 3.9 on the small copy |
| Decay over the run | 0 to 2 | 2 lost 18 with 64 rows, and 1 did no visible harm |
| DiLoCo's rate and momentum | 0.0003 to 0.002; 0.5, 0.7, 0.9 | 0.001 with 0.9 failed, at 10. The best was 0.0007 with 0.7, at 84.4 |

**The rivals are still undertuned, so their scores are lower bounds.** They gained from every rise in local work, and we stopped at 512 rows a round for lack of processor time. Their settings for larger budgets were carried over from 1 model, with more turns and some decay. At the largest budgets their messages are denser, which saves time and may cost accuracy. DiLoCo had only five runs on the real task. Low-rank messages and Muon at the sites were not tried, nor was any other workload.

A wrong guess: we meant to tune on the small copy alone. It scored 90 on 0.6 models, and so said little about rates.
