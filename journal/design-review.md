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
- **T has two definitions when links differ.** `plan` takes the slowest uplink, and a rehearsal's summary and faults take
  the median one. With equal links they agree. Either choice would change a published field.
- **A damaged `generations.json` or `occupant.json` stops a site** with a message, until someone deletes the file. To go
  on by itself, it would have to forget a retired key, or guess whose votes the folder holds.
- **Small repeats in the protocols:** the size of a TCP segment in three modules, a third JSON reader in
  `net/identity.py`, and the same few lines that reap tasks in `net/tcp.py` and `net/connection.py`. Gossip and the
  transport each have a `Greeting`, and gossip and the cell a `Tally`. None is worth changing audited code for alone.
- **The listener spins** while its process has no file descriptor left. Connections are capped well below the usual limit.
