# Real learning on virtual time

**Problem.** In a storm, 600 real sites scored 82.4, and their calm twin 93.6. No test could have shown that. The protocols' simulator fakes the learning, and the learning simulator fakes the weather. The two real runs took 120 core-hours.

**Decision.** `python -m simulator.learning` runs the shipped learning inside the protocols' simulator. It takes a fleet file and a faults file, as a rehearsal does. Each seed is run in calm and under the faults, and both final files are scored.

| Part | What runs |
| --- | --- |
| The plan and the bundles | The shipped planner and `write_bundles` |
| Training and gossip | The learning simulator, in lock step. It leaves each site a real checkpoint |
| The average, the passes and the seal | The shipped `Site`, with the real codec and real bytes on simulated links |
| A daemon's learning | The shipped `FolderLearner`, `SiteDesk` and `TrainerServer`, with real files |
| A trainer | The shipped `Follower`, on a thread that runs only while the simulation waits for it |
| Time | A hook on the model charges for each row, and that clock limits a gradient's rows. Owners pay for each weight. `--slowness` scales both |

A seed fails if it ends over 2 points below its twin, if a living site gets no final file or another one, or if a budget is passed. `--keep FOLDER` then stores its faults as a list, which `--faults FILE.json` replays. To study one cause at a time, call `prepare` once and `run` with any list of `Strike`s.

## Options

| Option | Verdict |
| --- | --- |
| A stand-in desk that calls the arithmetic of `merge.align.whole` | Not built. It would be a second desk, and could hide the bugs of the first, such as late readings |
| Calling the follower's steps without a thread | Not built. It needs the follower's private parts |
| The whole trainer, with `join` | Not built. It reads real clocks and sockets in many places |
| A failing seed stored as its number | Any change to the drawing of faults would make it another test |
| Batches of 64 rows in the default fleet | Eight sites took 47 s of one core, and 33 s with batches of 256, at about the same score |

## First figures

The default fleet has 48 sites in four cells, and a model of 52,000 parameters for 40 faults, on a budget of 8 models. Its arithmetic is 20 times as slow as usual, like that of a model of a million. The plan has 108 passes and standbys.
In the default storm, each site is offline for 15% of the time, in spells of 10 s. A quarter of the fleet is gone for 30 s, two sites die, and three restart, one of them on an empty disk.

    python -m simulator.learning --seeds 0:3

| Seed | The average | Calm | Storm | Passes, calm and storm | Gradients in a step of the storm, of 12 | The mean visit of the storm, for 2.4 s |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 17.0 | 87.7 | **78.6** | 121, 68 | 9.0 | 5.4 s |
| 1 | 17.1 | 88.1 | **74.8** | 120, 52 | 8.7 | 6.7 s |
| 2 | 17.2 | 88.4 | **79.9** | 121, 70 | 9.4 | 4.8 s |

So the storm costs 8 to 13 points here, and all three seeds fail. One seed with its twin takes about five minutes of one core.

The size of the loss is that of the real run, but its causes need not be. This storm loses about half of its passes, where the real one lost a sixth. Upkeep takes 0.3 MB of a site's 1.7 MB here, against 0.13 in calm, and it does not shrink with the model. Gradients keep their 1,300 rows, which are all that a site has, and senders' views are fresh.

Ending the passes [for all cells together](bug-144-returning-cell-trains-alone.md) is not the cause. With the earlier rule for bytes, the same storms scored 77.1, 77.5 and 79.1, after 61, 57 and 69 passes.

Sketched passes run too. One seed of eight sites scored 68.6 in calm, and 66.7 in the storm.

Two runs in processes with other hash seeds gave the same final digests and times. Other processors may round otherwise.

## What it leaves out

- Faults before the cutoff do not touch training. A site that is wiped then has nothing to contribute, and no checkpoint records whom its site has met in gossip.
- Trainers never fail or hang. A full disk refuses the databases' writes, but not the files of the average and the views.
- There is no parent, no kept rows and no loop of the user's own. Sketched passes are not told whether the site has counted any classes.
- Faults that wait for an event, cuts of one direction and old disks are refused.
- `verify` is not run. The manifest is at hand.
- Scores by site are on the task's `site_heldout`, which never trains, but which the seal may read.

`tests/simulator/test_learning.py` has its tests.
