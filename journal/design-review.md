# A review of the code's design

## The problem

The packages were written at the same time, against agreed interfaces. That invites logic written twice, one word for
two ideas, and faults in the gaps between packages. So someone who had written none of it read the Python in `src/`, and
the checkers of the simulator and the audit.

Tools found little. A search for repeated lines gave 14 pairs, of which one was logic. `vulture` found one unused field
in `src/`, and `deptry` no library that is never imported. Nearly everything below came from reading: the repeats were of
ideas, in different words.

## Faults

Each of these has a test.

| Fault | What a user saw | Fix |
| --- | --- | --- |
| A site's initial weights go bad on its disk during training | The daemon waited for them for ever, because the file existed. Its cell waited with it. | The trainer derives them again |
| `fetch --out .` | It deleted any folder called `partial`, replaced any `summaries.json`, and took any `initial.safetensors` for the run's | It refuses a folder that holds one of its names and no plan |
| A buffer starts infinite and then changes, as a running minimum does | Its change is infinite, so no site could encode its contribution. That showed only at the cutoff. | Refused at the first step |
| A task imports from a folder without `__init__.py` | `provision` ended in a traceback from `modulefinder` | Such folders are followed |
| A damaged `score.json` | The daemon failed at every start | The model is scored again |

These were found by reading the protocols, not by a failing run.

| Fault | Fix |
| --- | --- |
| A slot decided twice was noticed inside a request's handler, where the transport only refused the call | The site stops |
| A site whose own vote was slow could catch up without its cell's clock, and then pass the cutoff by its own | It has not caught up until the clock is set |
| Weights that could not be encoded ended the daemon, and with it a keeper and a voter | The site excludes itself |
| One flipped bit in a key of the shelf failed every start | Such keys are skipped |
| A corrupt database asked for a restart that nobody would give | The daemon exits, and its service restarts it |

Five of the ten are of one kind: a file that goes bad, or is somebody else's, where the code had planned only for a file
that is missing.

## Structure

`make lint` checks five contracts on imports, which are in `pyproject.toml`. The packages form layers. Store, decide
and sum do not import each other. The daemon never reaches torch. The protocols import no socket, database or clock.
And `verify`'s average shares no arithmetic with the merge. The imports already obeyed them, but the documented order
was wrong: `storage/` lies below `tensors/`.

| Before | Now |
| --- | --- |
| Two readers of JSON documents, and two structs for their version | `formats/documents.py` |
| Exit statuses as numbers in five places; `verify` imported the daemon for one | `errors.py` |
| Options in `cli/output.py` and `cli/local.py`, or written again | `cli/options.py` |
| `report/record.py` described two kinds of folder, and three modules read the fetched one by hand | `report/fetched.py` |
| `lab/forks.py` held both the launcher's jobs and a site's process | `lab/process.py` has the second |
| The three modules of `read_rows` stood among the workloads | `tasks/reading/` |
| Twice each: one budget for all sites, shortening a list, the total weight, raising the file limit, a site's file names | Once |
| *Member*, *learner*, *standing*, *survey* and *ledger* each had two meanings | A cell has members and the launcher has actors; `status` gives an overview; an account has a ledger |
| `structlog` passed one line to one `write`, and only tests and the audit used `tomli-w` | Two dependencies fewer |

## What was left, and why

- **No top-level `store/`, `decide/`, `sum/` and `spread/`.** Each is one file of `merge/`, beside `training/` and
  `gossip/`. They share the shelf and the supply of pieces, so four packages would need a fifth.
- **The average is written three times:** in the codec, in `verify` and in the audit. So is the loss twice, in the
  recipe and in the baseline. A check that shares code with its subject checks nothing.
- **The built-in workloads stay in `tasks/`,** because fleet files name them.
- **Small repeats in the protocols:** a third JSON reader in `net/identity.py`. Gossip and the transport each have a
  `Greeting`, and gossip and the cell a `Tally`. None is worth changing audited code for alone.
- **`net/connection.py` holds both ends of a call,** in 320 lines. They share one stream and one loop over its frames.

## A second review

Another reader, who also wrote none of the code, read the changes since `0201c12`.

### Were the fault tests eased?

| Change | Verdict |
| --- | --- |
| The simulator's excuse for running dry, and the bytes that a restart may forget | As first written in `1f33092`. The excuse is stricter: it needs a rerun with more bytes, and cannot hide a lost contribution |
| A million parameters in every seed | As first written. The small mix is harsher on the budget and `make test` no longer runs it, so the testing page counts both |
| What still differs from the first scenario, since `fcbe891` | More small fleets, a fast link of 125 kB/s in place of 250, twice the steps, one more kind of fault, and a limit on callbacks that grows with the cell |
| A slow sender takes only its share of a simulated downlink | A correction, and no check changed. It is a kinder network, since the old one stalled healthy senders as TCP does not |
| Gossip as one chunk; helpers and fleet files moved; a planted bug follows its constant | As strict. The first applies only to timing |
| The model check | Unchanged |
| The audit | Stricter: it checks dead sites' meters and two more properties, and makes 218 intrusions on a tight budget and on an ample one. Two claims, that the right key still gets in afterwards and that a borrowed name is logged, are made only on the ample one |
| Four tests of the shut door skip without `CAP_NET_ADMIN` | **Looser** there: strangers can then keep new callers out, as the guarantees say. With it they run as before |

### Faults

Each has a test. Those that concern PyTorch are in [assumptions](assumptions.md#pytorch).

| Fault | Fix |
| --- | --- |
| Provisioning a run of the first release again, say to replace a machine, added a core to its plan. Its sites refuse a new plan | Such a run keeps its plan |
| A restarted site called nobody until a member answered. If its cell had finished and gone, it never got the model from another cell, as it had before | After the storing deadline it may call other cells |

Two fleets of 4 real sites were provisioned and started at `0201c12`. One was stopped in training and one while storing,
half by SIGTERM and half by SIGKILL. Both finished at `e4af604` with one model from 4 contributors, which `verify` passed.
All sites were upgraded together. Old and new sites cannot read each other's news of classes, so a mixed fleet was not tried.

### Structure

Twelve seeds gave the same trace before and after these moves.

| Before | Now |
| --- | --- |
| `merge/copies.py` held a keeper's duties, one copy's routes, and the size of a worker's batch | The routes are in `merge/copy.py`, and the size in `merge/routes.py` |
| `merge/average/sum.py` had a rule of its own for short budgets | It is with the others, in `merge/thrift.py` |
| The core, the optimizer and BatchNorm read a model's layers through each other | `gossip/layers.py` |
| Nothing said which files of `merge/` belong to which stage | Its `__init__.py` does |

## A third review

A third reader, who also wrote none of the code, read `src/` at `35cd2f6`, apart from most of the commands' printing, the
report's page, the launcher's faults and links, the fleet file's parsers and the workloads' data. The faults that this
found are in [assumptions](assumptions.md), with two exceptions:

| Fault | Fix |
| --- | --- |
| Any change to the planner gave a provisioned run a new plan, which its sites refuse. Only the core had been allowed for | A run keeps its plan while the fleet asks for the same |
| A last holder priced its remaining bytes without the VPN's overhead | It includes them |

A search for six repeated lines gave nine pairs, all alike in shape only, and `vulture` found nothing unused. No
hand-written part was found that a library does better.

| Before | Now |
| --- | --- |
| `merge/` listed its four stages among ten other files | What they share is in `merge/keeping/` and `merge/pieces/` |
| The default optimizer, loss and BatchNorm stood among the files of `join` | `training/recipe/`. A contract keeps the two from importing each other |
| `node/site.py` held both a site's life and the routing of requests | `node/reception.py` has the second |
| The planner and `fetch` imported the spread for a constant and a sum | Both are in `formats/` |
| *Survey* had two meanings again, and gossip's report stood among the stored formats | Gossip has an `Estimate`, and the report is with the mixer |
| Nothing said which half of `gossip/` runs in the daemon, or where to start in `training/` | Each `__init__.py` does |

Twelve seeds gave the same trace before and after the split of the site. Four gossiping sites gave the same weights, bit
for bit, before and after the changes to gossip and training: on three workloads, with the default optimizer and AdamW.

`merge/average/spread.py` still imports `decide` and `sum`, since it spreads what they make. `net/peers.py` still holds both typed
calls and what they have taught about each peer.

## A fourth review, for 0.3.0

A fourth reader, who wrote none of this release, searched the whole tree with scripts, and read the manual, each package's
map and the changed tests below. It did not read all of `src/`. The review changed no behaviour.

A count of names found nothing unused in `src/`. Ruff found three unused parameters. A search for repeated lines since
`45970f6` gave 27 pairs, 21 of them alike in shape only. The longest are the three hooks that each workload file defines.
An import contract forbids cycles, and holds. No code remains for 0.1.0 or 0.2.0.

| Before | Now |
| --- | --- |
| `trainer/run.py` both paced the loop and read the daemon's messages | `trainer/inbox.py` has the second |
| *Ashore*, *life*, *shelf* and *meeting* remained in names, comments, messages and the manual | The observer, an incarnation, the piece store, an exchange or a handshake. Three seeds gave the same trace before and after the simulator's renaming |
| `learning/` had no map, and that of `merge/` lacked aligning | Each `__init__.py` has one |
| The manual's overview showed the last release's merge, budget and folders | It shows today's, and where to start on three common changes |
| The changelog listed aligning as a feature only | It also gives the steps for a user's own loop, for alerts, and for turning it off |
| Two experiments called methods that had gone | One is mended, and the journal names the commit that has the other |

### Were tests eased?

| Change | Verdict | Now |
| --- | --- | --- |
| The codec's pieces had to be within 15% of even, and then only eight slices had | Looser than the code needs | Pieces are within 16% above 2 bits, and 32 slices within 15% from 2 bits. At 2 bits or fewer a piece may be 60% over, so this is **still looser** |
| A contribution fills 95% of its size, where it was 97% | Needed only at the new 0.5 bits | 97% from 1 bit |
| A large buffer that changes unplanned came back within 0.1, and then within 2% of its spread of 100 | **Looser, and the code is too:** at 4 bits its largest error is now 4.0 | 1.5% of the spread, at most 5% for any value, and integers exactly |
| Sums are compared with the audit's reader of the format | As strict, and more independent | |
| `plan` refuses 0.2 models, where it refused 1 | Right, since 1 model now suffices | The budget that the refusal names must work, and a tenth less must not |
| `read_rows` no longer quotes cells, and reads `1.234` as 1234 once told the decimal mark | As strict, but two cases were lost | Both have a test |
| The core has no last stretch | As strict for the new design. Its tests of shapes go through a version 1 plan's guess, and `test_tracing.py` has the traced ones | |
| The trainer's test fleets take at most 48 passes | No check changed. Longer stages are left to the rehearsals and the simulator | |
| The rehearsed partition turned aligning off after it failed | **Looser:** the default was no longer tested. The test was wrong, since its 40 s left the commit 7 s after the 30 s that aligning may take | A third case aligns, and lasts those 30 s longer |
| A contribution is the best pass, and no longer the site's model plus the correction | As strict for the new design. If no pass gains, both the old and the new test check only that nothing changed | |
| Passes cut a loss tenfold, and then only fivefold | Looser than the code needs, which gives 36-fold | Tenfold |
| Unused and frozen weights stay within 1e-6, and then 2e-3 | Needed only for unused weights in bfloat16 | 1e-6, and 1e-3 for those |
| Harmful passes stop within 70% of the plan, and then 80% | **Looser, and the code is too:** it stops at 46 of 60 | As it was |
| `clusters` took the place of `digits`, which had missed the 2 points | **Looser:** a synthetic task at 100 models, with a weaker baseline, replaced real data with BatchNorm. [The miss](rules.md#what-the-tests-hold) stands | `digits` is back, held above 93.5 and named as a miss |

### What was left

- **`Run` still has two jobs,** in 330 lines: pacing steps, and rolling unsound weights back. They share most of its state.
- **`tensors.addends.add` ignores its `seed`.** The stage draws it from the site's generator, so to drop it would change
  every simulator seed while they were being counted.
- **Stored names keep the old words:** `books.db`, `shelf.db`, `occupant.json`, the events' `life` and the checkpoints' `meetings`.
  So do the audit, whose records use them, and the model check.
- **`tasks/` holds both the loader and the workloads,** because fleet files name the workloads.

## A fifth review, for 0.4.0

A fifth reader, who wrote none of this release, read the new merge, the aligner, most of the trainer, `tasks/`, `data/`, `verify/`
and the planner. Of `net/`, `cell/`, the commit and gossip it read mostly what had changed, and of the launcher nothing.

### Faults

Each has a test. All were found by reading, and all were new in this release.

| Fault | What a user saw | Fix |
| --- | --- | --- |
| The screen pulled in targets that a loss masks by their value, such as `y != -9999` | A wrong model, and status 0. R² fell from 100 to -9 | [Such marks pass](bad-data.md#the-screen) where most rows have one |
| A site whose name the plan lacked was told that its key was retired | A site that was new in the next run exited, if any neighbour still lingered in the last | Only a caller from an earlier run is told so |
| The trainer's port holds one question, and the seal could ask two | The first was never answered, so a later proposer waited ten minutes or more | One at a time |
| Sites with no rows to judge by counted as judges | If all abstained, a correction shipped unjudged | They carry no weight, and then none is sealed |
| `skerry local` scored without the fleet file's `loss` | No accuracy, for class labels stored as floats | It is passed on |
| A batch with a wild reading came back as a plain `dict` | A loop that used its own class of batch failed in mid-run | It keeps its class |
| The watch on a loop's loss expected both arguments of `mul` by position | `x.mul(other=3)` raised an `IndexError` in the user's loop | Either way works |

Two are open:

- **A model that masks a feature by a code** meets that code pulled in while it trains, and raw afterwards. No setting turns the screen off.
- **A correction cannot hold a scalar at its clamp,** since its grid is coarser than the tensor's range. One that was clamped at 0 ended
  below 0 in 3 of 12 trials, by up to 0.0003. By the code, a loop's check of its constraints then rejects the whole correction.

The masked targets, the plain `dict` and the masked features are of one kind: skerry changes a user's batch where it can only guess what its values mean.

### Size

The aim was no growth, and it was missed by 6,400 lines: 34,800 became 41,200. This review took out repeats and added fixes, and left
the count where it was.

| Lines | 0.3.0 | Now | What came |
| --- | --- | --- | --- |
| `merge/` | 3,175 | 5,280 | Turns with their batons and roll calls, the seal, the store of chunks |
| `trainer/` | 2,549 | 3,417 | Judging, the trial of standardising, more habits of users' loops |
| `formats/` | 1,049 | 1,863 | Their messages, scores that can be pooled, migration |
| `tasks/`, with the workloads | 3,516 | 4,042 | The screen, partial parents, two workloads |
| `learning/` | 4,327 | 4,853 | Whitening, the panel |
| `verify/` | 1,294 | 1,646 | A second decoder for corrections, and whether a model is of use |

Little of it is dead. `vulture`, and a count of each module's names, fields and optional parameters, found one unused parameter. A search for
five repeated lines gave 33 pairs, of which 7 were the same to the letter: six in the workloads, and one list of arguments. So the source can
shrink much only by dropping a feature. By one count of both trees, learning's named numbers went from 151 to 180, and places that
catch every exception from 28 to 39.

| Before | Now |
| --- | --- |
| The workloads stood among the loader and the tracer | `workloads/` |
| Eleven workloads wrote the same three functions for rows, and two shared out GeoNames alike | `data_hooks` and `geonames.py`. All their rows have the same digests |
| Saving and restoring a model's modes three times, its buffers twice, and the random generators twice | `tasks/undo.py` |
| `Run` also split a loop's rows, sampled them, and chose where gradients come from | `trainer/aligning/source.py` |
| A fleet's `SiteInfo` four times, the choice of device three times, and twice a tensor's change, a batch's bytes and the type of a loss | Once |
| `congestion`, `method` and `precision` did not say what their other values gain | They do, in `fleet/config.py` |

Fleet files and stored bundles name the workloads as `skerry.tasks.turbine`, and tasks import `skerry.tasks.loading`. Both must go on working:

| Option | Cost |
| --- | --- |
| Move the loader out | Nearly every file that runs PyTorch changes its imports, and two shims stay for ever |
| Move the workloads, and leave a shim for each | 18 files that say nothing |
| **Move the workloads, and add their folder to `skerry.tasks.__path__`** | One line. A type checker knows them only as `skerry.workloads`, and a module that is imported by both names loads twice |

### What was left

- **Guessing at a user's loop has grown,** where the aim was to take the user's word. `trainer/aligning/` went from 376 lines to over 800.
  Asking for `loss` in `join` would remove much of that, and break programs that give none.
- **`merge/align/` has 2,100 lines, where it had 940,** and is the hardest part to read. Only `course`, `steering`, `pacing` and `tree` are pure.
  `stage.py` and `rounds.py` keep their state in tasks and signals, so a story can test them and a table of events cannot.
- **Three clips of a running norm** differ in their memory, and **two rules for extra bits** in their cap. Making them one would change results.
- **`grid_v1.py` still encodes,** since a stopped run of format 1 may have saved some contributions and not others.
- **`verify` has its own `LARGEST_EXACT_BUFFER`,** now equal to the codec's, because it shares no arithmetic with the merge.
- **`Follower` empties and refills the very dict that the aligner holds as its average,** to free memory between turns. Nothing in the aligner says so.
- **One word for two ideas:** *turn* is also a message of gossip, and *seal* a manifest's checksum. `Offer`, `Handover`, `Addend`, `Survey` and `Tally` each name two or three classes.
- `Run` still also rolls weights back, and `tensors.addends.add` still ignores its `seed`, for the reasons above.

## A sixth review, for 0.4.0

A sixth reader, who wrote none of the code, read the commands, rehearsals, `ops/`, `verify/`, the report, the daemon, the planner, the codec, the fleet file,
the trainer, and most of `tasks/` and `learning/`. Of `merge/`, `net/` and `budget/` it read little more than the last changes, and of the file parsers and the tracer nearly nothing.

### Faults

| Fault | What a user saw | Fix |
| --- | --- | --- |
| A finished site ended its trainer, and took that for a failure | "the trainer was killed" in a healthy run | [It is `done`](month-two.md#tried-again-on-real-nodes) |
| Python before 3.11.5 loses its place in a possessive group. Found by the audit | On Debian 12's own Python, `read_rows` refused `1,"a",2` | Each such group ends in a branch that fails. The tests of files and fleets pass on 3.11.2 |
| A task ran from cached bytecode. Found by the audit | An edit of the same size, within the same second, was ignored | The task's own file is compiled each time. Modules beside it are still cached |
| The daemon hashed its parent through a memory map | By the code, a bad sector would kill it. Not provoked | Files are read |

### Size

**The aim of 34,800 lines is missed by about 7,100, and this review removed none on balance.** With its fixes and comments, it added 24.

`vulture` finds nothing dead. Nor does a search by qualified name for functions, fields and optional parameters: about 20 lines serve only benchmarks and tests. Of five pairs of six repeated
lines, two are lists of arguments and three are alike in shape only. Coverage was not measured. No hand-written part was found that a library does in one call. What is left to cut is a feature:

| Could go | Lines | Why it stays |
| --- | --- | --- |
| `read_rows`, with the rest of `data/` | 2,240 | Documented, and most of it answers some real export |
| The workloads | 1,220 | Fleet files and stored bundles name them, and every published figure runs on them |
| The learning simulator, to `benchmarks/` | 860 | No `skerry` command reaches it, but 0.3.0 offered it for users' own tasks. A move would take it out of the wheel, and delete nothing |
| Following a loop's optimizers, schedules and losses | 780 | Requiring `loss` in `join` would remove perhaps half, and break programs that give none |
| The grid of format 1 | 120 | A run of that format that stopped in training or in its merge must finish |

All five together would not reach the aim.

### Beside the models of style

| Point | Verdict |
| --- | --- |
| Pure protocols, visible durability, simulating what ships | Kept. The contracts hold, and no file has over 340 lines. The median has 85 |
| A datum's way | **Mended:** a contribution is rounded once and averaged, and the correction is rounded apart from it |
| Taking a user's word | **Still worse.** `unittest.mock` is gone and `join` takes `loss`, but the screen, the trial of standardising and the watch on loops all guess. A plain search finds 46 places that catch every exception |
| One optimizer | **Not done:** aligning has its own, beside the chain |
| State that can be saved | Mended: a hand-over holds it, and a log replays a turn |
| Accuracy in tests | In part: one test runs at 5 models, on 12 sites |
| No second trainer for old plans | Done. Four branches on version 1 remain, one of them in the trainee |
| One word for one idea | *Pass* no longer means an epoch in the feed, the planner or the baseline, but for two stored keys. In `fleet/` a row of the roster has fields, since a cell is a group of sites. `Parent` and `Segment` each name one class. About 30 other names of classes still occur twice, in different packages |
| Decisions that explain themselves | Kept: waits, exclusions and a short aligning are named |
| Switches | `keep_outliers`, `billing`, `[overlay]`, kernel links and trainers in processes now say what they gain, why they are off and when to turn them on, as the other four did |

| Before | Now |
| --- | --- |
| `verify/summary.py` also worked out each site's bytes, for the promises and the report | `verify/traffic.py` |
| The summary and the baseline were read in three places, and their scores in two ways | `verify/record.py` |
| Three times the plan of a survey and a visitor's silent log, and twice a file's digest and the removal of a folder | Once |

### What was left

- **Three files have two jobs:** `tasks/model.py` builds the initial model and converts states, `fleet/units.py` parses and prints, and `Run` paces and rolls back. The first two have dozens of importers, which were being changed.
- **`Merge` sets `mend_average` on the trainer's port from outside,** once it has the average. An argument would show that duty.
- **`Aligner` takes a `shared` model only for the learning simulator.**
