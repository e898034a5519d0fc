# What the code assumes of the systems under it

A reader who wrote none of the code listed each assumption, and checked it against a source or a small experiment.
Linux 7.3, Python 3.11, SQLite 3.40, OpenSSL 3.0 and PyTorch 2.13 on a CPU, unless a row says otherwise. Each fix has
a test in `tests/`, except the home folder's and those that show only on another build. The other experiments were one-off scripts.

## TCP

| Assumption | Source | Verdict |
| --- | --- | --- |
| The offsets of nine `TCP_INFO` fields | `offsetof` on `linux/tcp.h` | Holds |
| `bytes_sent` and `segs_out` include resent packets and bare acknowledgements | `__tcp_transmit_skb` in the kernel's `tcp_output.c` | Holds |
| Every kernel returns all those fields | The header: the last ends at byte 228. That it came with Linux 5.4 is from memory | **Fixed.** A shorter answer raised `struct.error` at the first connection. A site now refuses to start |
| Closing costs two packets | Interface counters, 20 callers that pour data | **Fixed.** Each packet still in flight draws a reset: 14.9 kB sent, 10.0 kB metered. A refused caller is now charged its whole possible window, which reads 33 kB there |
| Only sockets of ours send | Reading `net/tcp.py` | **Fixed.** Each dial of a host name made unmetered DNS queries. They are charged at four, an estimate |
| A site's own look-up of its name tells which family its peers will dial | Tests on `::1` and on a name | **Fixed.** The look-up may fail at boot, or come from `/etc/hosts`. A site behind a name now listens on both |
| The door's filter and the header size work on IPv6 | The same tests, on loopback only | Holds. Link-local addresses lose their zone, and will not work |
| Any user may put a filter on a socket | The tests, run without root on Linux 7.3 | **Fixed.** For TCP it now takes `CAP_NET_ADMIN`, so the door raised an error and stayed open. The systemd unit grants it, and a site that lacks it stops accepting |
| A paused site's kernel resends a packet at most 10 times | Arithmetic: from 0.2 s, doubling, until `TCP_USER_TIMEOUT` | Holds for a patience of up to 100 s. Not measured |
| `SO_MAX_PACING_RATE` caps a socket's rate | `tcp_update_skb_after_send` in `tcp_output.c`, and `sock.c` | Holds, after a socket's first 10 segments. It also turns on TCP's own pacing by the window, below the cap. Neither changes what is metered |
| Python names each socket option that we set | Python 3.13 from conda-forge | **Fixed.** It has no `TCP_NOTSENT_LOWAT`, so no daemon could start |
| Nothing is added to a packet unless the fleet file says so | The manual, which advises a VPN | **Fixed.** By the planner's formula, WireGuard's 60 bytes put the bill 6% above the meter. Between machines the default is now 80 |
| Half-open connections are metered | `net/bill.py`: there is no socket to ask | Does not hold, and cannot without root. Now in the guarantees |
| `doctor` and `status` are metered | Reading `node/tab.py`, `ops/probe.py` and the ledger | Holds. `status` on a site sends nothing |

## TLS

| Assumption | Source | Verdict |
| --- | --- | --- |
| A record adds 22 bytes, and the certificates pass | A handshake in memory, also on Python 3.13 with OpenSSL 3.6 | Holds |
| One `write` to TLS in memory takes all of its bytes | 100,000 bytes, which made seven records | Holds |
| A handshake costs a side under the planned 3,000 bytes | The same: 0.95 kB of TLS, and 2.1 kB with OpenSSL 3.6 | Holds, narrowly. Pinning X25519 gives 0.9 kB on both, but would give up the newer default key exchange |

## SQLite and fsync

| Assumption | Source | Verdict |
| --- | --- | --- |
| With a write-ahead log, `synchronous = FULL` syncs at each commit | SQLite's page on the log, as quoted elsewhere | Holds. No real power cut was tried |
| `quick_check` finds whatever would later go wrong | *Using SQLite*: it skips the index's content. One bit flipped in each of 1,174 copies of a file | **Fixed.** 32 copies left a site failing at every start or write, or listing keys that never existed. Now 5 do: four flips of the version, which read as a newer format, and one that marks the file read-only |
| A site that finds corruption while running gets restarted | Reading the callers | **Fixed.** It retried for ever, alive and useless. It now exits with 1 |
| A file that is cut short reads as corrupt | The test of a database that goes bad, on SQLite 3.54 | **Fixed.** That version reads large values past its cache, and says `SQLITE_IOERR_SHORT_READ`. The site stayed alive and useless. Failed reads now count as corruption |
| A site with a full disk can start, and serve what it keeps | Opening a database on a memory file system with no byte free | Does not hold. After a clean stop SQLite has no room for its index, and after a crash the meter cannot be written, so nothing may be sent. The site waits for room, which costs only time. The error now says "full" |
| Two checkpoints are on disk at most | Reading `node/checkpoints.py` | **Fixed.** There are three during a write. With room for only two, every later one failed, and the site contributed old weights. The spare now makes way |
| A corrupt file may be dropped whole | Promise 2: the site may be the last holder | **Fixed.** Entries that pass their checksum are kept: at least 47 of 50 with one bad page |

## The meter on disk

The ledger assumed that its mark on disk keeps up with the spending. It moved only when spending passed the cell's mark,
which a healthy site never does. So a site that restarted with a sound disk and no quorum believed that it had sent
0.15 MB of its 9 MB, and its retries took it 10% over its budget (simulator seed 700209, one of 217 fresh ones). The disk
now follows every tranche. After a lost disk, a life without a quorum still cannot know; the guarantees say so.

## Libraries

| Assumption | Source | Verdict |
| --- | --- | --- |
| safetensors writes the same bytes in every version | 0.5.0 against 0.8.0, with all ten dtypes | Holds |
| The lowest declared versions work | The codec, storage, planning and refusal tests on the floors of safetensors, ml_dtypes, zstandard, NumPy, msgspec, uvloop, click and blake3 | **Fixed.** safetensors 0.5.0 has no `offset_keys` |
| So does PyTorch 2.6 | The tests of training, tasks, gossip, tensors and storage, with Python 3.13 and NumPy 2.5 | Holds, once the socket option and the short read above were fixed |
| safetensors raises an error if it cannot read | A file cut short once it is open, standing in for a bad sector | **Fixed.** It maps the file, so the daemon died of SIGBUS. Version 0.8 can use `pread`, and is now required |
| msgspec raises `DecodeError` for any damage | A byte that is not UTF-8, in each version from 0.19 to 0.23 | **Fixed** by requiring 0.23. The others raise `UnicodeDecodeError`, so one flipped bit in `status.json` would have failed every start |
| Sites with other versions derive the same digests, probes and partners | msgspec's JSON in those versions; the generators of NumPy 2.0, 2.4 and 2.5, and of Python 3.11 and 3.13 | Holds, though neither generator promises it |
| They derive the same initial weights | PyTorch 2.6 against 2.13: five workloads and five initialisers | Not with `trunc_normal_`. Such a site refuses to start, and `doctor` says so beforehand |
| Sites need the same zstd | Reading `tensors/` | Not assumed: sums and the model depend on values alone, and a contribution is copied as bytes |
| A cast rounds once | `1 + 2**-8 + 2**-40` in ml_dtypes 0.5 and 0.6 | Not to bfloat16, which passes through float32. Both versions agree. The format now says so, and a test pins it |
| Odd tensors survive a run | `skerry local`, 4 sites, lossless and 8 bits: tied, frozen, bfloat16, float64, scalar, empty, integer, bool, infinite and BatchNorm tensors | Holds. Both verify bit for bit and load with plain `load_state_dict` |
| `read_rows` can write to `~/.cache` | `useradd --system` makes no home folder | **Fixed.** The service's home is now the bundle. `doctor` makes the copy before it measures free space; `plan` does not count it |

## PyTorch

A second reader checked the core and the fleet's BatchNorm, by small experiments on MLPs about 300 units wide.

| Assumption | Experiment | Verdict |
| --- | --- | --- |
| A weight whose gradient is blanked stays as it is | `Adam(weight_decay=1e-4)`, 560 steps | **Fixed.** Adam scales the decay up to full steps, and the weights outside the core fell to 3e-13 of their size. Steps there are now undone |
| An optimizer can start on those weights late | AdamW, in the last stretch | **Fixed** by the same change. With no second moment and no bias correction left, its steps were 4 times the rate |
| A weight that gets no gradient may fade | A trained embedding, tuned for 2,048 steps on half of its rows | **Fixed** for `init_from`. The other rows fell to 5% of their size, and their accuracy to 69%, against 88% without decay |
| The same, from fresh weights | 4 sites with BatchNorm, 5,000 steps, one seed | Holds. Outside the core they fall to 1e-6, and come back in the last stretch: 70.9, against 70.5 if they stay |
| A backward hook sees the values of the forward pass | `BatchNorm1d(affine=False)` before `ReLU(inplace=True)` | **Fixed.** `detach` shares memory, and the gradient was 17% off |
| Every tensor has a version | A model in training mode under `inference_mode` | **Fixed.** It raised an error |
| A model with the fleet's BatchNorm can be copied, pickled and autocast | `deepcopy`, `torch.save`, bfloat16 on a CPU | Holds. A copy has statistics of its own |
| It can be compiled | `compile(backend="aot_eager")`, 12 steps | Holds: the same losses |
| The same with Inductor | 40 steps | Holds, but the first step normalises by its own batch. Gradients then agree to 2e-7 |
| A view of a weight goes on showing that weight | Two sites whose steps assign to `p.data`, 40 exchanges | **Fixed.** Gossip worked on the old memory: the sites stayed as far apart as before, and reported no drift. Views are now taken at each use, and a model that changes device after `join` is refused |
| A scheduler is known by its class | Reading `training/trainee.py` | Not for two of one class, which must be named in `extra` |
| Timer slack affects only the daemon's loop | `PR_SET_TIMERSLACK(2const)` | Does not hold: later threads and the trainer's process inherit it, so their timed waits may end up to 20 ms late. Left, since it costs only time |

Undoing steps in place of blanking gradients left 4 merged sites as accurate, over two seeds: 71.3 and 73.8 against 70.6
and 73.4 with AdamW, and 70.7 and 73.8 against 70.9 and 73.9 with momentum. It costs a copy of the weights outside the core.

## A user's loop, and files

A third reader checked what 0.4.0 added, with PyTorch 2.13 and pyarrow 27. The systemd unit had not changed since 0.3.0.

| Assumption | Experiment | Verdict |
| --- | --- | --- |
| An optimizer does nothing without gradients | Three passes with each of 14 in `torch.optim`, and AdamW fused and `foreach` | Holds for the weights, and the pass gets the right gradient. LBFGS alone changes its state |
| The global step hooks run in a compiled `step` | `torch.compile(backend="eager")`, of the method and around it | Holds, with a graph break and PyTorch's warning about it |
| A scheduler's steps can be undone through its attributes | 13 kinds, with rates as numbers and as tensors, at three batches an update | Holds: the rates of a plain loop, to 1e-6 |
| pyarrow's cast takes only plain numbers | `inf`, `1e39`, `0x10`, `1_000`, `1d3`, `1 000` and Arabic digits | Holds: each is refused by its place |
| Parquet's types keep their meaning | Decimals, float16, null integers and bools, a float32 code of -999.9, group numbers over 2**53 | Holds. A null in a column of lists is refused, even with `missing="drop"` |
| Times order the rows | Seconds to nanoseconds, zones, the end of summer time, 30 February, 20 µs apart | Holds. Times with and without a zone in one column are refused |
| A possessive repeat of a group works in every Python 3.11 | The tests on Debian 12's 3.11.2; CPython's issue 100061 | **Fixed.** Before 3.11.5 it loses its place, so `read_rows` refused valid quoted files |
| A task file that has changed is run anew | The tests, with Python's bytecode cache on | **Fixed.** An edit of the same size within a second ran the old code |
| The floors still work | 1,004 tests without root on two cores, with Python 3.11.2, PyTorch 2.6 and pyarrow 16 | Holds, but for those two faults, the tests' own use of a newer `tarfile`, and one test that timed out at a load of 1,400 |

## A GPU

These three were found by reading, before we had a GPU. `tests/trainer/test_cuda.py` covers them, and its 12 tests passed
at their first run, on an H200 with PyTorch 2.11.

| Assumption | Source | Verdict |
| --- | --- | --- |
| A task's `metrics` can take the model wherever it is | Reading `lab/baseline.py` | **Fixed.** It got a model on the GPU with rows on the CPU. It now gets a copy on the CPU |
| A task's rows are on the CPU | Reading `tasks/data.py` | **Fixed.** They are moved there |
| A product of float32 matrices has float32's precision | The manual of `set_float32_matmul_precision` | **Fixed.** Many loops turn on TF32, which keeps 10 bits. On a GPU, gossip now measures in float64 |

`python -m experiments.training.rough_products` emulates TF32 on a CPU. The figure is the distance between two sites after
60 exchanges, over that before. Most weights are up to 0.06 in size.

| The sites' own changes, in one weight | 1e-3 | 5e-5 | 5e-6 | 1e-6 |
| --- | --- | --- | --- | --- |
| float32 | 0.000 | 0.000 | 0.001 | 0.007 |
| TF32 | 0.012 | 0.149 | 1.512 | 7.963 |

So TF32 would hardly touch a model trained from scratch, and would drive apart sites that tune a trained one gently.

Whole fleets of 6 sites on that GPU took every step, and verified bit for bit. They differ from CPUs by chance alone, as far
as three seeds can tell:

| Seed | GPU | CPU | Centralized |
| --- | --- | --- | --- |
| 105 | 82.2 | 82.7 | 84.4 |
| 106 | 64.8 | 65.2 | 70.2 |
| 107 | 67.0 | 67.0 | 73.1 |

Both are far from centralized, for a reason that has [nothing to do with the device](loss.md#a-fleet-of-six).

## A large buffer that changes

The plan takes buffers and frozen weights of over 16,384 values as constant. One that changed, such as a queue of
features, took its bits from the weights, and nothing said so. With 300,000 weights that moved by 0.05, and a buffer that
moved by 1, at 4 bits:

| Values in the buffer | The weights' rounding error, over their change | Now | Size now, over the plan's |
| --- | --- | --- | --- |
| None that change | 0.12 | 0.12 | 1.0 |
| 20,000 | 0.24 | 0.12 | 1.3 |
| 100,000 | 0.97 | 0.12 | 2.0 |
| 300,000 | 2.86 | 0.12 | 3.6 |

The weights now keep their grid. That turns a wrong model into a larger merge, so a site checks after its first step that
the budget has room, and stops its trainer with the tensor's name if not. It checks again at each
checkpoint. Planning every large buffer as changing lost on paper, as
it would charge each frozen backbone and attention mask in full.

## A site that stops early

Its change is small, so it is rounded on a fine grid, and the exact sum must follow the finest. One such site among 32,
at 4 bits, with its grid coarsened by a power of 1/p, where p is its share of the 2,048 steps. Each cell is the size of
the finished sum, and then that site's rounding error over a full change. A healthy site has 1.00 and 0.12.

| Stopped after | Not coarsened | By the root | In proportion |
| --- | --- | --- | --- |
| 1 step | 1.59, 0.00 | 1.16, 0.00 | 1.05, 0.01 |
| 16 | 1.46, 0.00 | 1.21, 0.01 | 1.00, 0.05 |
| 64 | 1.25, 0.03 | 1.06, 0.07 | 1.00, 0.27 |
| 256 | 1.07, 0.07 | 1.02, 0.10 | 1.00, 0.25 |
| 16, having caught up with its peers' model | error 0.12 | error 0.54 | error 2.65 |

The first idea was steps planned over steps done. The last row rules that out. So p is the share of the run's *clock* at
the checkpoint, which is high for a latecomer. The root is used, up to a factor of 16, which leaves the first row larger
than shown.
