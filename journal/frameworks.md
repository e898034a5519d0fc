# Other frameworks' trainers get the run's batches as their own epochs

**The problem.** Lightning, the `Trainer`, Accelerate, LoRA, TensorBoard and ONNX mostly worked, but each user had to invent the glue, and only stand-ins for them were tested.

**What needs an adapter.** Accelerate, TensorBoard, LoRA and ONNX need a few lines, and have only an example. The two trainers build their optimizer inside `fit`, after the point at which `skerry.join` wants it.

| Option | Outcome |
| --- | --- |
| Hand the trainer `run.batches(loader)` | Ruled out by reading. Lightning reads one batch ahead of a loader without a length. There is one endless epoch, so its default schedulers and validation never run. The trainer's own limit ends training early |
| Subclass each trainer | Not built. Users have subclasses of their own, and skerry would import both frameworks |
| A loader with a length, which joins at its first batch | Chosen. Epochs go on as usual, and the trainer's limit is lifted once its schedule is built |

Lightning's handler of SIGTERM is taken off, since it ends the program by an exception, after which a run writes no checkpoint.
The `Trainer` fetches all batches of an accumulated step at once, so that setting is refused.

**Found on the way.**

- All four sites of a Lightning run ended with the problem "its loop has trained on fewer than 48 rows in an epoch", with 2,000 rows each. A report had fallen between the first batch and the second, and the daemon keeps the last problem.
  Any loop with slow steps would show it. A site now says so only after `least_rows` batches, or at the cutoff. What it sends was never affected.
- A base model that `build_model` draws under a fixed seed is drawn again by the portable arithmetic, so it differs from a plain build. The final file holds it, so nothing is lost. The example loads its base from a folder, as users do, and that stays the same to the bit.

**Cost.** The extra adds 45 packages and replaces none. The four fleets took 85 to 130 s each, on two busy cores.
