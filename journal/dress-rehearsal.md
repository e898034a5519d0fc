# The dress rehearsal

## The question

Do 600 real sites, on default settings and 5 models, end by their deadline on one verified model that is within 2 points of centralized training, in all of Northwake's weather at once?
Whole passes have not run to their end on so many real nodes since 0.8.0. Shifts, standing owners, chosen rows and the damped step have met that size only in the simulators.

One machine cannot answer it. The sites need over 100 GB, and about 60 cores if their passes are to be timed by the links and not by the processors. We use eight machines of 8 cores.

## The answer

**No. The run missed its deadline by a fifth, and the 2 points by 0.34.** It did end on one model and within every cap. This is one run of bf5d1354, on seed 701.

| Check | Found |
| --- | --- |
| The final file, on the task's 30,291 held-out rows | 97.32, where centralized training on clean data scores 99.66. The gap is **2.34** |
| The same file, on 120,000 fresh rows | 97.36. The average scores 9.79 |
| The last site finished | After **71.9 of 60 minutes,** which stands for 86 of 72 hours |
| Passes | 622 of 666. **We ended them with `skerry finish --quick`,** about three minutes early, because our time on the machines ran out |
| Final models | One, with the same bytes at all 570 survivors |
| `skerry verify` | It recomputed the average bit for bit from 591 contributions, and the final model from that. It failed the run, for its accuracy alone |
| Excluded | 9 sites, which were all dead |
| The busiest site's bytes, of 22.6 MB | 21.1 by its meter, and 20.7 by the kernel's TCP counters with headers. Those miss each socket's last second |
| Suspects | All 30 sites with bad sensors were named, and no other |

## What was run

```sh
cp -r benchmarks/dress_rehearsal fleet
python -m benchmarks.machines roster HOST... > fleet/sites.csv
skerry provision fleet/fleet.toml --out run                            # then copy `run` to every machine
python -m benchmarks.machines run run HOST --faults fleet/faults.toml  # on each
python -m benchmarks.machines summarise run --baseline benchmarks/baselines/gearbox-600-701.json  # with the sites copied back
skerry verify run
```

It is Northwake's run, 72 times as fast: one hour, 3.26 Mbit/s and 17 ms. So it lasts 324 T, and a planned pass of 3.2 s stands for 230 s. Training, gossip and the merge had default settings.

- **Outages.** Spells of 2, 6, 20 and 60 minutes, scaled likewise, were about equally common. A site had 34 of them, and was offline for 14.6% of the time. The fleet file stated `offline` and `outage`.
- **A region.** 150 sites were dark for 5 minutes, which stand for 6 hours. That was meant for the passes, but the average was so late that it struck its end.
- **Deaths.** 30 sites died silently: 6 in training, 6 just after the cutoff, 15 later in the merge, and 3 in the seal.
- **Bad sensors.** At 30 sites, two of the eight sensors were flipped, stuck or in another unit.

These things differ from the real job.

- **The model has 1.1M parameters,** where we wanted 10M and Northwake has 50M. We had 84 core-hours. By arithmetic, the gradients of a plan at 10M alone need about 95, and its sites' memory needs over twice our machines.
- Calls and handshakes do not shrink with the model, so they weigh 44 times as much in this budget. There was no VPN. With its 80 bytes a packet, so small a model would get no standbys.
- Each site paced, delayed and cut its own link. No packets were lost, and no link was slow.
- 75 sites shared a virtual machine, whose speeds can differ by a factor of 2. Each trainer was a thread of its daemon. Memory peaked at 11 GB a machine, and the load was about 3 of 8 during the passes.
- No site restarted. During the passes we ran one `fetch --current`, which took 97 s, and once copied the sites' records.
- There is no calm twin.

## Why it was late

| Seconds for | Planned | Taken |
| --- | --- | --- |
| Deciding who contributes | 2.5 for the whole average, or 80 more with a silent site | **758** |
| Summing and spreading, with the region dark | | 155 |
| A pass, in the mean | 3.2 | 3.8, with 25.8 members in a step |
| From the order until the seal was decided | 12 | 85 |
| Until the last site had the file | | 52 more |

**The average took a quarter of the whole run, which stands for 18 hours.** The median contribution was saved 16 s after the cutoff. All then waited for nine dead sites, six of which had died in training.
Once members have come and gone, a cell waits up to 12% of the passes' time for a silent one, which is 321 s here. Six cells decided after 364 to 470 s.
One took 756 s. That fits the rule for members that keep losing their own link: they waited twice as long, and counted only their time online.

The passes give up at most a fifth of their time for a slow average, and make up what they lose to absent sites. So they kept to their full number, and the run was late by about the average's time.
No simulated storm had shown this, since `--dead` kills sites only after the cutoff, and nearly always after the average.

**One half is mended.** The long wait is now added once, and not doubled. In a simulated cell whose members keep leaving, the average waits 459 s for 904. That has not run on real nodes.
**The other half is open.** A single dead site still costs over a tenth of the merge, and the plan leaves no time for it. Counting a site's silence from before the cutoff would spare those that died in training.
The better cure may be to begin the passes without the silent sites, since their contributions are worth little: the average scores 10.

## Why it fell short

The learning simulator ends at 98.9 on this seed, with deaths but no outages and no bad sensors. One run cannot divide the 1.5 points between their causes.

- The rate had not finished falling. The order came at 94% of the progress, and `fetch --current` had scored 92.0 after 423 passes. So the last passes might have closed the gap, and we do not know.
- Steps had 25.8 members of 33, so the passes had about three quarters of the planned gradients.
- Bad sensors leave nobody out of the passes, so 5% of the gradients were wrong.

Bytes did not limit it: the median survivor sent 17.6 MB. Upkeep took 2.3 MB of that, where 0.4 are planned, and the average 1.5, where 0.5 are planned.

## What 2,000 sites would need

They were not run. By arithmetic from this run, they need about 300 GB and 200 cores. At these rates their passes are limited by time, and an hour's run would take about 270 core-hours.
