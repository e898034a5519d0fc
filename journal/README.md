# The journal

Each file records one design decision or one bug: the problem, every option that was tried, and its figures. A file describes the code of its day.
[The manual](../README.md#docs) describes today's. *Current* means that a decision still holds, though its figures and file names may be older.

## Start with these ten

| File | Decision | State |
| --- | --- | --- |
| [merge-order](merge-order.md) | The merge averages, then aligns, then seals, so the promises guard a true average | Current |
| [deciding](deciding.md) | Each site has a write-once slot, decided by Paxos in its cell, so no leader closes the list of contributors | Current |
| [catching-up](catching-up.md) | A site that may have lost its disk catches up before it votes | Current |
| [sketch](sketch.md) | Gossip sends a rounded low-rank sketch of the difference between two sites | Current |
| [taking-turns](taking-turns.md) | One cell at a time fine-tunes the average and hands it on, with no leader | Current; its waits under steady churn are superseded by [churn](churn.md) |
| [seal](seal.md) | One Paxos decision among all sites ships one correction, or none | Current; its rules for judging and waiting are superseded by [one-verdict](one-verdict.md) |
| [one-verdict](one-verdict.md) | One pure function says whether a correction gains, and a scorecard lists what it could not judge | Current |
| [rows-as-they-are](rows-as-they-are.md) | No guess changes a row. The user says which far targets are real | Current |
| [simulator](simulator.md) | The shipped protocol runs through seeded faults on virtual time | Current |
| [short-visits](short-visits.md) | Many visits of one pass, each fetching only what has changed, close most of the gap to centralized training | Current |

## Training and gossip

| File | Decision | State |
| --- | --- | --- |
| [optimizer](optimizer.md) | The default optimizer is SGD, preconditioned by other sites' statistics, with slow outer momentum | Current |
| [own-optimizers](own-optimizers.md) | A user's AdamW is left as it is. Sharing its second moments was built and taken out | Current |
| [loss](loss.md) | The default loss takes out each site's mix of classes | Current |
| [batchnorm](batchnorm.md) | BatchNorm trains on the fleet's statistics | Current |
| [buffers](buffers.md) | Changing buffers are averaged by gossip, and held still at the end | Current |
| [core](core.md) | A wide model trains only the units that gossip can keep in step | Current |
| [tracing](tracing.md) | A traced forward pass gives the model's structure | Current |
| [schedule](schedule.md) | Gossip is spread evenly over training, between neighbours | Current |
| [safety](safety.md) | Drift correction and momentum take only as much of a move as will be sketched again | Current |
| [compute](compute.md) | How many updates a site makes, and on how many rows | Current |
| [rules](rules.md) | Each rule of learning was measured by itself, and two were dropped | Current |
| [exploding-weights](exploding-weights.md) | The limit on the weights' norm rises with the square of the step count | Current |
| [one-faulty-site](one-faulty-site.md) | Each site holds its gradients and steps to its peers' | Current |
| [bad-sites](bad-sites.md) | The passes and the seal give no share to a site whose rows contradict its cell's | Current |
| [one-rule-for-absent-sites](one-rule-for-absent-sites.md) | The task states how much may go unheard, and the seal also weighs the parent | Current |
| [own-scores](own-scores.md) | An absent site can lose what its own model got right | Superseded by [one-rule-for-absent-sites](one-rule-for-absent-sites.md) |
| [classes-without-rows](classes-without-rows.md) | The seal checks a class that nobody has on rows made from the parent | Replaced by [kept-rows](kept-rows.md) |
| [hardly-trained-sites](hardly-trained-sites.md) | A contribution weighs as its rows. A lower weight for little training lost, and [exclusion](last-resort-weights.md#untrained-sites) won | Current |
| [forgetting](forgetting.md) | A class without rows this month is kept by rows made from the parent model | Replaced by [kept-rows](kept-rows.md) |
| [kept-rows](kept-rows.md) | Each site keeps real rows of earlier months, to train on and to judge by | Current |
| [months-apart](months-apart.md) | Kept rows and this month's are scored apart, and a fault of a few rows counts against the parent | Current |
| [refresh](refresh.md) | With `steps = 0`, contributions are empty and the passes start from the parent | Current |
| [missing-the-cutoff](missing-the-cutoff.md) | Sites without a record count their classes in the passes, and a cell remembers refused rows | Current |
| [resting-weights](resting-weights.md) | Weights that no site trains ship unmoved | Current |

## Rows, tasks and users' own loops

| File | Decision | State |
| --- | --- | --- |
| [the-contract](the-contract.md) | The task states what its rows and outputs mean, and skerry does not watch its code | Current |
| [frozen-ranges](frozen-ranges.md) | The plan holds the scales of raw readings, and nothing moves them | Current |
| [stated-loops](stated-loops.md) | A loop's passes use the task's loss and the loader's dataset, and nothing is learned by watching it | Current |
| [stated-schedules](stated-schedules.md) | A schedule's length is stated, and skerry steps it by the run's progress. SIGTERM always reaches skerry | Current |
| [reading-files](reading-files.md) | `read_rows` copies rows once into fixed-size records | Current; its inference of turbines and copies is superseded by [ambiguous-files](ambiguous-files.md) |
| [ambiguous-files](ambiguous-files.md) | A reading's key is its group and time, and files that break that are refused | Current |
| [raw-units](raw-units.md) | First and last layers train in standardised coordinates, where a trial shows that this suits the model | Current; its plain means and spreads are superseded by [rows-as-they-are](rows-as-they-are.md) |
| [bad-data](bad-data.md) | A panel of sites decides the scales, the outliers and the loss for all | Current; its screen of wild readings is superseded by [rows-as-they-are](rows-as-they-are.md) |
| [huge-spikes](huge-spikes.md) | A batch with a far value is clipped against the unclipped ones, and a site with a dead sensor trains | Current |
| [bad-batches](bad-batches.md) | Unusable rows are skipped one by one | Current |
| [small-sites](small-sites.md) | A site with too few rows to hide one sends nothing computed from them | Current |
| [types-and-devices](types-and-devices.md) | Batches keep their types, frozen weights stay frozen, and trials stay off the GPU | Current |
| [own-loops](own-loops.md) | A user's loop is followed through PyTorch's public hooks | Current; its inferred constraints are superseded by [constraints-are-stated](constraints-are-stated.md) |
| [frameworks](frameworks.md) | Other frameworks' trainers get the run's batches as their own epochs | Current |
| [site-models](site-models.md) | A site's own model is held to the final one on stand-ins, and kept only if it is judged better | Current |
| [constraints-are-stated](constraints-are-stated.md) | `project` states the constraints on weights, and an unstated one is refused | Current |
| [scores](scores.md) | The losses and scores for flags and quantities | Current |
| [scores-of-an-own-loss](scores-of-an-own-loss.md) | A task's own loss is its score, unless it compares outputs with targets | Current |

## The average

| File | Decision | State |
| --- | --- | --- |
| [cells](cells.md) | Cells have at least 32 sites, and closed groups of keepers | Current |
| [commit-codec](commit-codec.md) | A contribution is coded in a few bits a weight, against the initial weights | Current |
| [encodings](encodings.md) | The first encoding of a contribution, whose exact sums on a shared grid remain | Superseded by [commit-codec](commit-codec.md) |
| [erasure-codes](erasure-codes.md) | Three whole copies stay, though an erasure code needs fewer bytes | Current |
| [merge-window](merge-window.md) | One mechanism for every transfer keeps links busy while sites crash | Current |
| [average-window](average-window.md) | Deaths are found early and in parallel, by a roll call | Current |
| [storing-deadline](storing-deadline.md) | How long the merge waits for a site that does not store | Current |
| [latecomers](latecomers.md) | A finished node stays until its neighbours have finished, and can serve the result alone | Current |

## Aligning

| File | Decision | State |
| --- | --- | --- |
| [aligning](aligning.md) | All sites made every pass, from a preview of the average | Superseded by [turns](turns.md) and [step](step.md) |
| [agreeing-on-a-pass](agreeing-on-a-pass.md) | A pass is summed over rotating trees, and its totals go into a log | Current; its deadline and timeouts are superseded by [taking-turns](taking-turns.md) |
| [turns](turns.md) | What turns gain in accuracy, and how the fleet finds their shape | Current |
| [step](step.md) | A pass sketches a whitened gradient with error feedback, at 2 bits a value | Current |
| [gap](gap.md) | Tuning that step and its schedule did not close the gap to centralized training | Current |
| [memory](memory.md) | The copies of the model that a site holds, and the time of `plan` | Current |
| [desk](desk.md) | The daemon holds the views and takes the owners' steps of whole passes | Current |
| [gradients-show-rows](gradients-show-rows.md) | A gradient shows the rows that an accurate model gets wrong. Hiding them would cost most of the passes, so nothing does | Current |
| [whole-passes](whole-passes.md) | The arithmetic of passes that send a gradient to the owners of its blocks | Current |
| [steering-whole-passes](steering-whole-passes.md) | Whole passes take many rows, decay only as far as they overfit, and go back to a start that they harm | Current |
| [whole-matrices](whole-matrices.md) | A block is a whole matrix, or the fewest pieces that an owner can gather in time | Current |
| [architectures](architectures.md) | A small matrix steps by a floor, as far as a trial step shows that the model bears it. A task can state a role and a rate | Current |
| [finding-the-rate](finding-the-rate.md) | Steps get longer while withheld rows want larger matrices, and a classifier gets some decay from the start | Current |
| [tuning-whole-passes](tuning-whole-passes.md) | What whole passes still lose, and which changes to their step and coding gained | Current |
| [steep-directions](steep-directions.md) | A large fleet's step damps the directions that made most of a matrix's recent totals | Current |
| [result-bits](result-bits.md) | A large fleet rounds the result of its whole passes to one more bit | Current |
| [peers](peers.md) | The docs compare skerry with tuned rivals, which are far stronger than the old figure showed | Current |
| [visits](visits.md) | The owners of a whole pass are among its members, and one state travels from cell to cell | Replaced |
| [standing-owners](standing-owners.md) | Each lot of whole passes has a standing owner and a standby, so outages lose no steps | Current |
| [waiting-and-repairs](waiting-and-repairs.md) | Whole passes make up their waits, and a large average waits instead of redoing work | Current |
| [weather](weather.md) | What bad weather costs whole passes, and which of those losses matter | Current |
| [earlier-figures](earlier-figures.md) | Times that were measured on earlier releases only | Superseded |
| [admitting](admitting.md) | Sites without rows, and those admitted to a live run, stand outside the cells | Current |
| [hubs](hubs.md) | Unmetered sites pass on the changes of whole passes, which halves the others' cost | Current |
| [visits-on-machines](visits-on-machines.md) | Whole passes on 600 real nodes, calm and in a storm | Current |
| [visits-in-a-hurry](visits-in-a-hurry.md) | The early baton, shorter graces and slow links, for whole passes in bad weather | Current |
| [visits-at-scale](visits-at-scale.md) | Whole passes at 2,000 real sites, and at 50M parameters on real long links | Current |
| [passes-from-a-parent](passes-from-a-parent.md) | A run with a parent takes whole passes too, at a lower rate | Current |
| [churn](churn.md) | Under churn a pass goes on with what has come | Current |
| [useful-bytes](useful-bytes.md) | A coarser result and a chosen size of cell leave more bytes for gradients | Current |
| [pass-traffic](pass-traffic.md) | How a pass's slices are spread over a long link | Current |

## Validation and the seal

| File | Decision | State |
| --- | --- | --- |
| [withholding-by-structure](withholding-by-structure.md) | A site withholds blocks with gaps, or whole groups, and stores the cut | Current |
| [withheld-rows](withheld-rows.md) | Windows were recognised by their overlap, and withheld as series or stretches | Superseded by [withholding-by-structure](withholding-by-structure.md) |
| [last-guard](last-guard.md) | Sites pool sums, to compare the model with a constant and with its parent | Current; its rules for shipping are superseded by [one-verdict](one-verdict.md) |
| [proving-a-gain](proving-a-gain.md) | A paired test of errors and loss decided alone. It now settles only close cases | Superseded by [one-verdict](one-verdict.md) |
| [beside-the-parent](beside-the-parent.md) | `verify` compares a model with its parent by class and by site | Current |
| [scorecard](scorecard.md) | The whole scorecard goes to the observer, and not through the seal | Current |

## The byte budget

| File | Decision | State |
| --- | --- | --- |
| [planning-visits](planning-visits.md) | How many visits a plan pays for | Current |
| [small-models](small-models.md) | In a large fleet, a small model's turns get most of gossip's bytes | Current |
| [uneven-fleets](uneven-fleets.md) | A poor or slow site takes a smaller part | Current |
| [budget-split](budget-split.md) | How the planner shares the budget between gossip and the merge | Current; its preview is superseded by [merge-order](merge-order.md) |
| [least-budget](least-budget.md) | Which budgets are too small to plan | Current |
| [running-dry](running-dry.md) | Sites that ran out of bytes were mended by removing waste, with no more slack | Current |
| [own-contribution-first](own-contribution-first.md) | A site that is short of bytes saves its own contribution first | Current |
| [mending](mending.md) | Lost pieces are made again from what a site still has | Current |
| [resuming](resuming.md) | A transfer that was cut off resumes, from any holder | Current |

## The network

| File | Decision | State |
| --- | --- | --- |
| [transport](transport.md) | The receiver grants bytes to its senders, at its link's rate | Current |
| [long-links](long-links.md) | On a long link, a sender spreads what it owes over a round trip | Current |
| [overload](overload.md) | Timeouts follow measured delays, and dials in vain have an allowance | Current |
| [middleboxes](middleboxes.md) | Stuck connections are dialled again, with no keepalives | Current |
| [overlay](overlay.md) | Sites behind NAT meet through Nebula | Current |

## A site, and the operator's tools

| File | Decision | State |
| --- | --- | --- |
| [trainer-and-daemon](trainer-and-daemon.md) | The daemon has the network and the disk, and the trainer has PyTorch | Current |
| [storage](storage.md) | Votes and pieces are kept in SQLite, with checksums | Current |
| [stored-formats](stored-formats.md) | Stored records gain fields without changing their digests | Current |
| [bundles](bundles.md) | Each site has one folder, run after run | Current |
| [one-task](one-task.md) | The run's task is the version that was provisioned last, and a stale site adds nothing | Current |
| [last-resort-weights](last-resort-weights.md) | Unjudged or outdated weights are contributed only if no site has better ones, and untrained ones give way to their cell | Current |
| [month-two](month-two.md) | What the second run needs: a missing parent, retired keys and old runs | Current |
| [input](input.md) | A unit is accepted only if it has one likely meaning | Current |
| [observer](observer.md) | The observer asks every site directly | Current |
| [the-model-so-far](the-model-so-far.md) | Trainers leave the passes' model on the disk, and a cell shares the cost of sending it | Current |
| [watch](watch.md) | `watch` asks each site at a time of its own, over a kept connection | Current |
| [steering](steering.md) | An order to finish only moves the cutoff | Current |
| [orders](orders.md) | Pause, resume and extend are signed orders in one log | Current |
| [fetch](fetch.md) | `fetch` rebuilds the model from many sites' pieces | Current |

## Testing and measuring

| File | Decision | State |
| --- | --- | --- |
| [rehearsal-launcher](rehearsal-launcher.md) | How `skerry local` runs a fleet on one machine | Current |
| [forecast](forecast.md) | `skerry forecast` is the learning simulator on the user's plan | Current |
| [learning-simulator](learning-simulator.md) | There is one simulator of learning, and it runs the shipped recipe | Current |
| [workloads](workloads.md) | Workloads are designed to need all of their weights | Current |
| [audit](audit.md) | An audit judges real processes from outside | Current |
| [audit-of-whole-passes](audit-of-whole-passes.md) | The promises, checked after the last fixes of whole passes | Current |

## Reviews and measurements

These decide nothing, and hold for the commits that they name.

- [assumptions](assumptions.md): What the code assumes of TCP, TLS, SQLite and PyTorch, and how each was checked
- [design-review](design-review.md): Six reviews of the code's structure
- [what-could-be-deleted](what-could-be-deleted.md): What could still be deleted, and what could not
- [Where the code lies, and its old names](layout.md)
- [new-user-models](new-user-models.md): Two dozen tasks and loops, written as a new user would
- [failing-cases](failing-cases.md): Users' cases that failed, and the tests that hold them
- [where-the-time-goes](where-the-time-goes.md): Each phase of the merge at 600 sites and 50M parameters on real links, beside its limit
- [real-size](real-size.md): One run of turns with 50M parameters, on 66 machines
- [first-end-to-end](first-end-to-end.md): The figures of the first commit that ran end to end
- [performance-0.2.1](performance-0.2.1.md): The figures of release 0.2.1

## Bugs, by mechanism

[Known issues](../README.md#known-issues) says which are still open. Where a mechanism has been replaced, its bugs show why.

### Reading files

- [`read_rows` read named gaps as values, counted copies, and lost windows](bug-10-gaps-copies-and-stamps.md)
- [A rare abort at exit, suspected in pyarrow's read-ahead](bug-34-abort-at-exit.md)
- [Sites meant different things by one input](bug-71-one-meaning-at-every-site.md)
- [The search for the header dropped rows, swapped columns and read totals](bug-72-every-line-accounted-for.md)
- [Files and rows were missed, or counted twice](bug-73-every-file-once.md)
- [Files that changed were read as if they stood still](bug-74-one-state-of-the-files.md)
- [Times, turbines' names and large integers were misread](bug-75-times-names-and-integers.md)
- [Rows called averages, and a footer that counts records, were refused](bug-averages-and-footers-refused.md)
- [A flipped bit in the copy of a site's rows changed them for good](bug-cached-rows-go-bad.md)
- [A folder that was cleared and filled again was read in part](bug-cleared-folder-read-in-part.md)
- [A comment could list the columns in another order than `names`](bug-comment-lists-another-order.md)
- [An export that was rewritten during the read gave a small part of its rows](bug-export-read-while-rewritten.md)
- [A header in other words was taken for units, and a row with a gap for a title](bug-header-in-other-words.md)
- [Over 10 totals in a row trained as rows](bug-many-totals-train-as-rows.md)
- [A turbine called SUM03 was a total, and `T01 Total` was a row](bug-names-and-subtotals.md)
- [Rows without a label could not be indexed](bug-rows-without-a-label-could-not-be-indexed.md)

### Inferring turbines and copies in files

Replaced by [refusing ambiguous files](ambiguous-files.md).

- [A reading that a file held twice beside its revision counted twice](bug-copy-beside-its-revision.md)
- [Readings that were alike by chance were taken for copies](bug-equal-readings-thinned.md)
- [A farm whose turbines all stand still at times was refused](bug-farm-in-a-stop-refused.md)
- [Exports that revise many readings were refused](bug-many-revisions-refused.md)
- [One turbine's log was refused for a revised reading](bug-revised-reading-refused.md)
- [A turbine whose name was spelt in two ways counted twice](bug-turbine-spelt-in-two-ways.md)
- [Unnamed turbines that stand still while their files overlap count once](bug-unnamed-turbines-that-stand-still.md)

### The screen of wild readings and targets

Replaced by [rows as they are](rows-as-they-are.md).

- [A model that masks a code such as -9999 trained on other values than it ships with](bug-04-masked-features.md)
- [One bad cell or site ruined the model for all](bug-07-one-bad-cell-or-site.md)
- [A frequent code trained as a reading that the final model never meets](bug-frequent-codes-were-pulled-in.md)
- [A row's huge weight is taken for a bad cell](bug-huge-row-weights.md)
- [A fleet that first measured late pulled in a code that all sites have](bug-late-first-batches-pull-in-a-code.md)
- [A quiet column at one site made the fleet pull in another column's code](bug-quiet-column-pulled-in-every-code.md)
- [A target that is rarely far from zero is never learned](bug-rare-real-targets-dropped.md)
- [A set point that is rarely lowered ruins the model](bug-rare-set-points-pulled-in.md)
- [A salvage forgot which codes pass, and sealed a ruined model](bug-salvage-forgets-a-code.md)
- [The screen took the widest tensor for the features, and all others for weights](bug-screen-guessed-by-width.md)
- [The screen lost a rare class, by its shocks or by its weights](bug-screen-guessed-the-targets.md)
- [Wild targets that did not stand last were trained on](bug-targets-that-come-first.md)
- [The withheld score left out real rows that the model missed](bug-withheld-score-drops-real-rows.md)

### Scales, raw units, and judging a site's readings

- [Standardising guessed wrongly for some models](bug-08-standardising-guessed.md)
- [A convolution's far code passed `plan`, and `status` named its steps as features](bug-convolutions-code-passed-plan.md)
- [A sensor that was dead in most rows cost its site a place in the model](bug-dead-sensor-excludes-site.md)
- [A loop that stayed in eval mode exploded at every step](bug-eval-mode-explodes.md)
- [A far code blinded its feature, and nothing said why](bug-far-code-blinded-its-feature.md)
- [A loss that is flat for some errors was taken for a mask](bug-flat-loss-taken-for-a-mask.md)
- [A loss that takes the logarithm of its targets was refused, with a harmful remedy](bug-logarithm-in-the-loss-refused.md)
- [A loss in shares of rated power is refused, and the remedy shipped a weak model](bug-loss-in-shares-of-a-rating.md)
- [A site that was told to mend its data stayed refused once it had](bug-mended-data-stays-refused.md)
- [A restart during an outage let readings that nobody had judged into the average](bug-restart-admits-unjudged-readings.md)
- [With 2% of spikes at every site, one of four like sites is excluded](bug-spikes-exclude-a-like-site.md)
- [A `Standardized` model was refused by chance, and told to use `Standardized`](bug-standardized-refused-by-chance.md)
- [`Standardized` took the rows' weights for the targets](bug-standardized-scaled-the-weights.md)
- [A stream in the order of time was measured by its first rows](bug-stream-measured-by-its-first-rows.md)
- [A sensor that had died since last month stopped its site's node](bug-stuck-sensor-stops-next-run.md)
- [The trial of standardising refused a loss that leaves out rows with a code](bug-trial-judges-masked-rows.md)
- [A timestamp that nothing reads gets a site excluded](bug-unread-timestamp-excludes-a-site.md)

### Unusable rows, and faulty sites

- [Weights that grew 2% a step reached ten times their norm before they were rolled back](bug-15-steady-explosions.md)
- [Bad rows were skipped on only some paths](bug-69-bad-rows-on-every-path.md)
- [A loop with a weighted sampler had no withheld score](bug-sampler-had-no-score.md)
- [A site that lost 98% of its rows trained on the rest at its full weight](bug-dwindling-rows-keep-their-weight.md)
- [One bad line at a stream's end stopped an own loop at every start](bug-loop-stream-error-ends-every-start.md)
- [A trainer whose every batch gave NaN was never replaced](bug-loss-stays-nan.md)
- [One site with a flipped sign ruins a small fleet's model](bug-one-site-flips-a-sign.md)
- [A stream with one corrupt file made its trainer fail again and again](bug-stream-with-a-bad-file.md)

### Inferring constraints on weights

Replaced by [`project`](constraints-are-stated.md).

- [A loop's bound was refused only at a wiped site](bug-bound-refuses-a-late-site.md)
- [A task's clamp was lost if its optimizer wrapped another](bug-clamp-in-a-wrapping-optimizer.md)
- [Three kinds of clamp were lost in the final model](bug-constraints-in-the-passes.md)
- [A constraint that acts less than once in 16 batches does not hold in the correction](bug-rare-constraints.md)
- [A copy into the weights was taken for a rare constraint](bug-rare-writes-taken-for-constraints.md)
- [A task's bound, or one that a loop reaches late, does not hold in raw units](bug-unseen-bounds-on-standardised-layers.md)

### Own loops and optimizers

- [Own loops went wrong in silence](bug-09-own-loops.md)
- [Own loops died at the cutoff on PyTorch 2.6](bug-31-pytorch-2-6.md)
- [A loop that added a group to its optimizer could never resume](bug-added-parameter-group.md)
- [An optimizer that never calls `Optimizer.__init__` crashed every trainer in aligning](bug-bare-wrapper-crashes-in-aligning.md)
- [A loop that failed in `skerry.join` left no event](bug-failure-to-join-is-silent.md)
- [Two kinds of own loop shipped a bad model in silence](bug-loops-that-undo-the-fleet.md)
- [Modules were in the wrong mode in the passes](bug-modes-in-the-passes.md)
- [One NaN among a loop's withheld rows threw away all of aligning](bug-one-gap-silences-a-loop.md)
- [A restart after the cutoff took a loop out of aligning](bug-restart-forgets-the-loop.md)
- [Own loops that are slow to join again lose aligning](bug-slow-loops-lose-aligning.md)
- [A tie made inside `skerry.join` spoiled the average](bug-tie-made-inside-join.md)
- [Trying an optimizer fired its hooks, and skipped one that wraps another](bug-trying-an-optimizer-left-traces.md)

### Tracing a model, its buffers and its encoding

- [A large buffer that changed unplanned was merged coarsely](bug-16-unplanned-buffer.md)
- [A heavy site's death left the others' contributions as noise, and light sites bloated the sum](bug-47-uneven-weights.md)
- [A model that updates a buffer in place could not be traced](bug-48-a-later-pass-spoiled-the-trace.md)
- [Masks and sentinels set the scale of grids, steps and guards](bug-48-masks-set-scales.md)
- [A transposed view was taken for a second tensor](bug-49-transposed-tie.md)
- [An early `finish` skips the holding of codebooks](bug-early-finish-and-codebooks.md)
- [A forward pass that writes to a weight hung every trainer](bug-forward-pass-writes-weights.md)
- [A table with `max_norm` was planned, and then refused at every site](bug-max-norm-refused-falsely.md)
- [Asking for more precision excluded every site](bug-more-precision-excludes-all.md)

### Losses and scores

Trials with made-up outputs were replaced by [watching the loss on real rows](scores-of-an-own-loss.md).

- [The loss and the axes were guessed](bug-70-guessed-loss-and-axes.md)
- [An upgraded run scored 16% on held-out rows, and nothing said why](bug-drawn-values-scored-with-another-seed.md)
- [The target in the largest unit alone steered and judged aligning](bug-largest-unit-judges-alone.md)
- [A loop with a quantile loss was judged by squared errors](bug-quantile-loop-judged-by-squares.md)
- [A quiet spell in `site_heldout()` made aligning unlearn the faults](bug-quiet-held-out-rows.md)
- [A quiet spell at the start of the held-out rows changed what was scored](bug-quiet-spell-changes-the-score.md)
- [Scores counted what the task's loss did not ask for](bug-scores-ignore-the-loss.md)
- [A square output trained against transposed targets](bug-square-and-transposed.md)
- [Beside a hand-written cross-entropy, weights passed for targets](bug-weights-beside-a-hand-written-loss.md)

### Checkpoints, and restarting a trainer

- [A passing read error set a site back to step 0, or excluded it](bug-52-read-error-is-not-damage.md)
- [Checkpoints counted batches that were not in the weights](bug-64-steps-and-updates.md)
- [Late and wiped sites contributed noise, and a punctual one was excluded](bug-65-holding-the-model.md)
- [One clean restart changed or ended a site's learning](bug-66-checkpoint-contents.md)
- [A stop exited with 0 and no checkpoint, and a process pool killed the trainer](bug-67-signals.md)
- [Failed, hung and starved trainers were never replaced](bug-68-supervising.md)
- [After an outage that spared one site, the others took that site's model](bug-fleet-takes-lone-survivors-model.md)
- [A restart after the cutoff took a task's stream out of the judging](bug-restart-silences-a-stream.md)
- [A lost disk shut a sound site out of aligning, and let a refused one in](bug-who-may-align-without-a-checkpoint.md)

### Choosing withheld rows, and the search for twins

Replaced by [withholding by structure](withholding-by-structure.md).

- [Withheld windows overlapped those that trained](bug-13-withheld-windows.md)
- [After a run that was called off, the next was judged on rows that had trained its parent](bug-called-off-run-forgets-trained-rows.md)
- [A log of several turbines sealed a loss](bug-log-of-turbines-seals-a-loss.md)
- [Rows that had trained were judged as unseen once they had moved](bug-moved-rows-are-judged-as-unseen.md)
- [Rows that recur exactly are withheld with all their copies](bug-recurring-rows-never-train.md)
- [A healthy fleet with short logs threw away its correction](bug-short-logs-never-seal.md)
- [The search for twins harmed sound data](bug-twins-found-in-sound-rows.md)
- [Withheld rows had twins in training, so the seal shipped a model that knew them by heart](bug-withheld-rows-had-twins-in-training.md)

### The seal's test of a gain

The rules are now [one verdict](one-verdict.md).

- [The seal judged on the rows that had picked the model](bug-02-the-seal-judges-on-its-own-pick.md)
- [Aligning ended below `align = false`](bug-11-aligning-did-harm.md)
- [A fleet of 622 rows sealed a loss of 2 points by chance](bug-few-rows-favour-a-loss.md)
- [The seal ships a loss that the sites' held-out rows could see](bug-held-out-rows-had-no-say.md)
- [One class's loss outvoted a gain of 28 points](bug-one-class-outvotes-a-clear-gain.md)

### The seal's rules for absent sites

Replaced by the two bounds of [one verdict](one-verdict.md), and by [keeping absent classes](forgetting.md).

- [With one cell of three away to the end, a moderate gain is not sealed](bug-a-lost-cell-costs-the-gain.md)
- [One site's outage made the fleet seal a loss, and report a gain](bug-absent-site-is-unlearned.md)
- [The seal shipped the loss of classes that the other sites had little of](bug-class-that-others-have-little-of.md)
- [One early death cost a fleet with skewed classes its gain](bug-early-death-costs-a-skewed-fleet-its-gain.md)
- [A site with classes of its own died early, and the seal shipped a loss](bug-early-death-of-a-site-with-its-own-class.md)
- [After an early `finish`, the seal weighed an excluded site too lightly](bug-early-finish-weighs-excluded-sites-too-lightly.md)
- [The fleet sealed a loss after it had excluded its heaviest site](bug-excluded-site-is-unlearned.md)
- [A large fleet sealed away a class that only a few absent sites had](bug-few-absent-sites-with-their-own-class.md)
- [A few rows of a class of its own made an early leaver count in full](bug-few-rows-of-an-own-class.md)
- [One death in twenty threw away a gain on rare faults](bug-guard-ignores-rare-faults.md)
- [The guard for an absent site was off where it mattered most](bug-guard-trusts-the-judges-score.md)
- [With 100 classes, one early death costs a small fleet its gain](bug-many-classes-cost-the-gain.md)
- [In next month's run, the seal gave no weight to a site that was down](bug-next-run-forgets-a-site-that-is-down.md)
- [One late addend let the seal take an absent site as seen](bug-one-late-addend-makes-a-finisher.md)
- [After an outage that lasts until the cutoff, the seal weighs a lost site too lightly](bug-outage-until-the-cutoff.md)
- [A retired site's classes are not guarded among more than 64, and `untaught` can be wrong](bug-retired-classes-past-64.md)
- [The next run unlearns what only a retired site knew](bug-retired-site-is-unlearned.md)
- [Retiring a site cost the next run its gain, if the model had a spare output](bug-retiring-with-a-spare-output.md)
- [The run after a salvage does not guard the site that it went without](bug-run-after-a-salvage-forgets-the-gone-site.md)
- [A salvage gave no weight to a gone site's share of the parent](bug-salvage-forgets-the-parents-site.md)
- [A salvage unlearned what a gone site knew, and took a spare for a contributor](bug-salvage-unlearns-a-gone-site.md)

### Waiting and deciding in the seal

- [The seal waited for scores that could not come](bug-01-the-seal-waits-for-trainers.md)
- [The manifest listed several corrections](bug-25-several-corrections.md)
- [Waits of aligning and the seal named no site, and one outlasted the plan](bug-29-waits-that-name-nobody.md)
- [One broken link kept a bare quorum from ever sealing](bug-a-poor-relay-stops-the-seal.md)
- [Sites that others could reach were taken to be absent at the seal](bug-broken-links-hide-a-cells-scores.md)
- [Faults took aligning's bytes while reserves lay idle](bug-faults-eat-aligning.md)
- [After `finish` in aligning, a restart in the seal dropped all passes](bug-finish-then-restart-drops-the-passes.md)
- [After an order to seal, a dead cell was awaited about four times as long as promised](bug-finish-waits-for-each-candidate.md)
- [A full disk was awaited like a trainer that is about to score](bug-full-disk-holds-up-the-seal.md)
- [A site that was cut from the proposer was never asked for its score](bug-one-relay-hides-a-score.md)

### Passes and turns under faults

- [Connections that kept breaking stopped the passes](bug-12-connections-that-keep-breaking.md)
- [One death stopped a cell that was short of bytes](bug-22-one-death-in-a-short-cell.md)
- [With one cell cut off, the majority stopped aligning](bug-24-a-cut-off-cell-stops-the-majority.md)
- [After its own outage, a site presumed a long-dead member to be up](bug-a-dead-peer-is-presumed-up.md)
- [A turn whose majority needed a slow member slept in nearly every pass](bug-a-majority-that-needs-a-slow-member.md)
- [A link that had been slow made a relay of one that still was](bug-a-past-slow-link-hides-a-present-one.md)
- [Aligning stood still with a majority up and connected](bug-absent-on-both-sides.md)
- [Broken links between live members stopped the passes](bug-broken-links-stop-the-passes.md)
- [A dark cell that came back took no part in the closing](bug-dark-cell-misses-the-closing.md)
- [A dark cell that reached only one of the others held up the closing](bug-half-dark-cell-holds-up-the-closing.md)
- [A long outage threw aligning away](bug-outage-ends-aligning.md)
- [Sites that miss nearly all passes leave a weaker model](bug-passes-without-much-of-the-weight.md)
- [Two broken links slow the passes](bug-two-broken-links-slow-the-passes.md)

### Saving contributions, excluding sites, and slow links

- [Slow processors left a fleet without a model](bug-18-overload.md)
- [A site on a flapping link was never saved, and never got the model](bug-20-a-flapping-site-is-never-saved.md)
- [Two seeds that no longer show](bug-21-and-23-old-seeds.md)
- [The fleet waited for one crawling downlink](bug-29-one-crawling-downlink.md)
- [The run's clock counted answers, and was not read again](bug-50-the-runs-clock.md)
- [Storing deadlines excluded healthy sites](bug-51-storing-deadlines.md)
- [A site that had just come back from an outage got itself excluded](bug-a-site-just-back-admits-a-fault.md)
- [One restart stopped a cell that had as many members down as `plan` said it survives](bug-bare-quorum-restart.md)
- [A flapping member renewed a dead one's grace period](bug-flapping-renews-grace.md)
- [A member that keeps restarting puts off a dead one's exclusion](bug-restarts-put-off-an-exclusion.md)
- [A substitute keeper pulled a piece to restore it while it was pulling it to add it](bug-restored-piece-pulled-twice.md)
- [One slow downlink makes a fleet of four late](bug-slow-downlink-among-four.md)

### The byte cap, and running out of bytes

- [Faults use up a site's bytes, and it never finishes](bug-19-and-26-running-dry.md)
- [A restart forgot more bytes than the margin](bug-35-uncounted-on-a-full-disk.md)
- [Aligning spent bytes that were kept for what follows it](bug-36-an-overdraft-at-each-restart.md)
- [Bytes that only a lost disk had counted](bug-37-and-38-what-a-lost-disk-forgets.md)
- [One caller could spend the bytes of the merge](bug-60-one-caller-drains-a-site.md)
- [`doctor` on a new disk passed the cap](bug-61-doctor-on-a-new-disk.md)
- [A site that is billed both ways can pass its own bill](bug-billed-both-ways.md)
- [Snapshots and last month's model spent the bytes of the result](bug-downloads-drain-the-result.md)
- [Sums were made again while their maker held bytes back](bug-held-back-sums-are-made-again.md)
- [A dozen `status` calls left `fetch` no bytes](bug-looks-spend-the-first-download.md)
- [Neighbours that could spare the parent model did not send it](bug-parent-refused-though-affordable.md)
- [While the relay is down, Nebula's handshakes can pass the cap](bug-relay-outage-passes-the-cap.md)
- [`status` kept `finish` out, on a path that strips TCP Fast Open](bug-status-keeps-finish-out.md)

### Serving latecomers

- [A site that finishes after its cell can serve only a part of the result](bug-late-finisher-prepays-too-little.md)
- [A site that finished without a quorum serves nobody](bug-late-finisher-serves-nobody.md)
- [One site that was started again could not serve a small model](bug-one-site-started-again-cannot-serve.md)
- [A site that was rolled back after the seal waited for a quorum that had left](bug-rolled-back-site-waits-for-a-quorum.md)
- [Aligning left too little for a sum that uneven weights had made larger](bug-uneven-sum-and-latecomers.md)
- [A site that died as the seal began was not provided for](bug-unnoticed-latecomer.md)

### Disks and stored files

- [A flipped bit in a database's header stopped a site for good](bug-27-database-header.md)
- [A node could not start on a full disk](bug-28-starting-on-a-full-disk.md)
- [One file from last month made the fleet publish last month's work](bug-46-files-of-another-run.md)
- [Plain files had no checksums, no repair and no named wait](bug-53-plain-files.md)

### Keys, strangers and the overlay

- [A second relay left tunnels broken](bug-33-a-second-relay.md)
- [The fleet's own callers shut its ports](bug-59-own-callers-as-strangers.md)
- [Sites obeyed a key that they had retired](bug-62-retired-keys.md)
- [An IPv6 stranger passed for a neighbour](bug-ipv6-lookalike.md)
- [Retiring a site gave its neighbours' overlay addresses to others](bug-overlay-addresses-shift.md)
- [A restored authority founded a second overlay, or forgot which keys to block](bug-overlay-after-a-restore.md)
- [A node whose key was retired in training ended with a traceback](bug-retired-in-gossip.md)
- [A restored authority brought a retired key back](bug-retired-key-returns.md)
- [A retired observer was told to start the nodes again](bug-retired-observer-is-not-told.md)

### Keeping rows private

- [A row that was taken for a header left the site](bug-39-a-row-in-status.md)
- [A contribution without gossip showed single rows of a small site](bug-41-contributions-show-rows.md)
- [`least_rows` counted skipped rows, and ignored scores](bug-63-least-rows-counts-usable-rows.md)
- [A loop's rows were guessed from its batches](bug-loop-rows-were-guessed.md)
- [A loop that overstated its rows was believed unless it had a plain DataLoader](bug-overstated-rows-in-a-list.md)
- [A site's score on fewer than `least_rows` withheld rows was published](bug-scores-of-few-withheld-rows.md)

### Provisioning, salvaging and the next run

- [Four faults of operating](bug-32-four-faults-of-operating.md)
- [One `provision` could lose a live run's plan](bug-54-lost-plan.md)
- [Moving to another run overwrote a model, and could not be repeated or undone](bug-55-moving-between-runs.md)
- [Sites trained with last month's code](bug-56-stale-task-files.md)
- [A salvage was planned from today's files](bug-58-salvage-from-the-record.md)
- [`doctor` as root left files that the node could not use](bug-doctor-as-root.md)
- [Sites could not find a stuck run's average to start from](bug-init-from-an-average.md)
- [With a restored authority, mending a salvage made it a run from scratch](bug-salvage-becomes-a-fresh-run.md)
- [A salvage dropped a wide model's core](bug-salvage-drops-the-core.md)
- [A plan copied from a site was overwritten](bug-sites-plan-is-overwritten.md)
- [After the start, an earlier draft of the fleet file passed for an undo](bug-stale-draft-passes-for-an-undo.md)
- [Bundles in which a trial had run overwrote the real sites' state](bug-trial-state-overwrites-sites.md)

### Upgrades

- [An own loop's daemon outlived an upgrade unnoticed](bug-daemon-outlives-an-upgrade.md)
- [A plan of 0.2.1 could still wait for ever for full disks](bug-old-plans-lack-the-first-deadline.md)
- [The first run after an upgrade was failed against its parent](bug-parent-of-an-earlier-release.md)
- [An upgrade reopened a finished run, or dropped its aligning](bug-upgrade-and-the-seal.md)
- [An upgrade in a turn burnt the bytes for aligning](bug-upgrade-in-a-turn-burns-the-passes.md)

### What the tools report

- [The manifest did not say what was in the model](bug-05-the-manifest-and-the-preview.md)
- [The report's headline was wrong, and `plan` accepted a useless budget](bug-14-headline-and-tiny-budget.md)
- [`local` ended a working fleet, and left a daemon behind](bug-30-the-launcher-gave-up.md)
- [The manual said what the code does not do](bug-45-the-manual.md)
- [`fetch` and `verify` vouched for what they had not seen](bug-57-fetch-and-verify.md)
- [A closing that stopped for lack of gain said that bytes had run out](bug-a-futile-closing-blames-the-bytes.md)
- [A fleet that kept its average named no reason](bug-a-kept-average-names-no-reason.md)
- [Four messages of the tools were false](bug-false-messages.md)
- [`fetch --wait` slept through a run that another observer had finished](bug-fetch-waits-for-a-finished-run.md)
- [`fetch --wait` waited for scores while the sites that had the model left](bug-fetch-waits-while-sites-leave.md)
- [`--json` stopped at 64 kB, with status 0](bug-json-cut-off.md)
- [A restart after the cutoff set a site's exchanges to 0](bug-status-forgets-the-exchanges.md)
- [`status` did not say why the average was kept](bug-status-silent-on-no-gain.md)
- [`verify` passed a model as of use whose held-out R² was -119,000](bug-verify-clears-a-ruined-model.md)

### Tests, and the accuracy target

- [Two small fleets miss the 2 points](bug-17-two-small-cases.md)
- [A test of aligning failed on some processors](bug-43-blocks-on-other-processors.md)
- [Fault tests had been eased after they failed](bug-44-eased-fault-tests.md)
- [Three stories had passed by their timing](bug-three-stories-passed-by-their-timing.md)

## Bugs and decisions of 0.9.0

- [The steering took a change in who reports for too high a rate](bug-93-steering-by-who-reports.md)
- [Bug 94: a timer, a count of tries or one site ends aligning with no result](bug-94-aligning-ends-without-a-result.md)
- [Bug 95: the result's keepers, its writer's weights, and silent cells](bug-95-the-last-visit.md)
- [One bad row cost a whole score, pass or stage](bug-96-bad-rows.md)
- [The seal judged by other evidence than it said](bug-97-other-evidence.md)
- [The seal threw a gain away for absent sites](bug-98-seal-gives-up.md)
- [The passes lifted a spectral norm's bound, and rewrote a frozen BatchNorm](bug-99-buffers-in-passes.md)
- [Bug 100: churn costs whole passes](bug-100-churn-costs-passes.md)
- [Sites that returned late met a rate near zero](bug-late-return-meets-no-rate.md)
- [A site whose batches all failed counted as present](bug-failing-batches-count-as-present.md)
- [Sites that were short of bytes shared the limit on slow links](bug-savers-share-the-slow-links-limit.md)
- [One broken link held the whole passes for a site that was up](bug-broken-link-holds-whole-passes.md)
- [A link that faded in sketched passes cost more than one that failed](bug-link-fade-unlearns-a-site.md)
- [A site's own outage made it give up on the newest weights](bug-own-outage-counts-as-a-stuck-holder.md)
- [A root that left after sending cost two passes a slice](bug-void-slice-names-no-root.md)
- [The closing could end while a cell that was back caught up](bug-closing-outruns-a-returning-cell.md)
- [The learning simulator let an owner spend what it owed](bug-simulated-owner-spends-what-it-owes.md)
- [Bug 101: commands deleted a user's files](bug-101-users-files-deleted.md)
- [Bug 102: `provision` dropped the task, or a setting](bug-102-task-and-settings-dropped.md)
- [Bug 103: an early `finish` left no model](bug-103-early-finish.md)
- [Bug 104: the parent did not reach the sites](bug-104-parent-did-not-arrive.md)
- [A passing or small fault of the disk was final](bug-105-read-errors.md)
- [`plan` accepted what could not work](bug-106-plans-for-each-site.md)
- [`fetch --wait` ended without the final model](bug-107-fetch-wait.md)
- [Rows leaked past `least_rows`](bug-108-rows-that-count.md)
- [Bug 109: every node crashed on conda-forge's Python](bug-109-conda-python.md)
- [A retired key locked out its successor or restarted for ever, and an alert fired late](bug-110-retired-keys-and-alerts.md)
- [Bug 111: a fault that the parent knew was forgotten](bug-111-fault-forgotten.md)
- [Bug 112: a new sensor or target spoiled the parent](bug-112-parent-misplaced.md)
- [Bug 113: rows that judge set the classes' weights](bug-113-class-weights.md)
- [`verify` passed a worse model, and failed good ones](bug-114-115-false-verdicts.md)
- [Bug 116: sites' readings were misjudged](bug-116-readings-misjudged.md)
- [Bug 117: sites mixed weights under different scales](bug-117-mixing-across-scales.md)
- [Bug 118: files were misread in silence, or refused without a remedy](bug-118-files-misread.md)
- [Schedules did not fit the run, and Lightning's callbacks ended it](bug-119-schedules-under-adapters.md)
- [The adapters lost their passes or their place, and a mended optimizer was ignored](bug-120-adapters-and-restarts.md)
- [A loop's model was judged with its noise on](bug-120-loop-judged-with-dropout.md)
- [A restarted site whose stream was slow was killed as hung, again](bug-121-reading-is-no-hang.md)
- [Bug 124: a sound site met exploded weights](bug-124-explosion-crept-into-checkpoints.md)
- [Bug 124: a slow fleet half learned a new class](bug-124-few-passes.md)
- [Bug 125: two seeds of the simulator](bug-125-two-seeds.md)
- [Bug 126: passes seemed cut with no reason](bug-126-the-closings-best-pass.md)
- [A full disk lost a site's training, and froze its status](bug-full-disk-at-the-cutoff.md)
- [An idle site took kilowatts for flags, and alone decided the seal](bug-idle-site-decides-the-seal.md)
- [A row's last part was taken for its label](bug-label-not-last.md)
- [A site with a mended address could only dial out](bug-moved-site.md)
- [`personalise` failed where the model looks up a category from a column of floats](bug-personalise-moves-a-category.md)
- [A salvage after a restore found no checkpoint](bug-salvage-of-a-draft.md)
- [Wrong clocks won by being installed first](bug-wrong-clocks-installed-first.md)
- [A model file records facts for the next run](facts-in-the-parent.md)
- [The gap against the model's size (bugs 122 and 135)](size.md)
- [Shifts: a few cells rotate at a time](shifts.md)
- [Members choose their rows between visits](chosen-rows.md)
- [The dress rehearsal](dress-rehearsal.md)

## Bugs and decisions of 0.10.0

- [Bug 118 again: times in the wrong order, shifted columns, and rows that came or went](bug-118-times-and-row-names.md)
- [A mended schedule was ignored, a callback ended a site, and a restart repeated epochs](bug-120-mended-schedules-and-callbacks.md)
- [`plan` accepted a budget that left aligning out (bug 123)](bug-123-plans-without-aligning.md)
- [A site whose code failed on every row slowed every pass](bug-broken-site-slows-every-pass.md)
- [A minority of clocks that were ahead began the merge at once](bug-clocks-ahead-begin-the-merge.md)
- [Targets that never vary were taken for flags](bug-constant-targets.md)
- [A contributor that never got the model was given no parent](bug-contributor-without-the-parent.md)
- [A damaged `bundle.json` was believed, and a wrong bundle deleted earlier runs](bug-damaged-or-wrong-bundle.md)
- [A dead keeper's mates send 3.95 copies, where a test asked for 3.9](bug-dead-keepers-copies.md)
- [`doctor` failed in the middle of every upgrade](bug-doctor-failed-every-upgrade.md)
- [One hung disk held up the whole merge](bug-hung-disk.md)
- [A site that was left out for wrong data judged the seal once it had forgotten that](bug-left-out-site-judges.md)
- [A month with nothing new ends below its parent](bug-month-ends-below-its-parent.md)
- [Two ways in which an order still lost the passes, or the run](bug-no-end-without-trainers.md)
- [After whole passes, one finished neighbour could not serve a latecomer](bug-one-neighbour-was-not-enough.md)
- [A restored authority gave away the overlay address of a site that had left](bug-overlay-address-reused.md)
- [A parent's false alarms could not be unlearned](bug-parents-false-alarms-held.md)
- [An absent class was forgotten if the loss renumbered the labels](bug-loss-renumbers-labels.md)
- [A fault that is logged as a flag of 0 was forgotten](bug-flag-that-is-never-down.md)
- [An absent class was forgotten if the loss prepared its inputs and called `forward`](bug-forward-runs-no-hook.md)
- [A parent without scales was scrambled or ruined](bug-parents-scales-lost.md)
- [A class that no made row reached was not kept](bug-unreached-class-taken-for-spare.md)
- [A new unit went unnoticed in a column that mostly reads 0](bug-new-unit-in-a-resting-column.md)
- [A new sensor could not train where `plan` read no rows](bug-new-sensor-without-rows.md)
- [`verify` passed a fault that had lost 10 points](bug-verify-passes-a-fall-on-few-rows.md)
- [A warm month forgets the cold](bug-warm-month-forgets-the-cold.md)
- [A poor site's class was unlearned](bug-poor-site-drops-out.md)
- [Quantisation-aware training that began in floats could not start](bug-qat-that-begins-in-floats.md)
- [On an uneven roster, `plan` named remedies that did not work, or left aligning out](bug-refusal-named-no-working-remedy.md)
- [Repeating a `finish` that came too late to move the cutoff ended aligning](bug-repeated-late-finish-ends-aligning.md)
- [A restart excused harm from too high a rate](bug-restart-excuses-harm.md)
- [Restarts and resets were paid for in bytes](bug-restarts-run-dry.md)
- [A retired key kept its open connection to an earlier run](bug-retired-key-kept-an-earlier-run.md)
- [If every site was excluded, the unit restarted the nodes for ever](bug-run-without-a-model-restarts-for-ever.md)
- [A salvage misjudged the sites that it goes without](bug-salvage-and-its-lost-sites.md)
- [`salvage` crashed on a roster with a poor site](bug-salvage-with-a-poor-site.md)
- [Figures of the scorecard that were false, or missing](bug-scorecard-figures.md)
- [The seal gave up on a site whose link had long healed](bug-seal-misses-a-healed-link.md)
- [The learning simulator did not decide as real nodes do](bug-simulated-seal-differs.md)
- [An overloaded fleet spent its last passes' bytes on spare copies](bug-spare-totals-in-an-overload.md)
- [Moderate spikes, or a smaller unit, lost an absent fault](bug-spikes-drag-a-kept-fault-down.md)
- [Spikes cost an absent fault up to 13 points, now and then](bug-spikes-cost-an-absent-fault-now-and-then.md)
- [A trainer that was starting again counted as lost, and the seal dropped all passes](bug-starting-trainer-counts-as-lost.md)
- [A latitude that the model had no use for got a task refused](bug-useless-latitude-refused.md)
- [Holding the passes for absent sites](holding-the-passes.md)
- [Sites that bring a far code late still get no vote on the scales](late-sites-and-scales.md)
- [Rare classes in whole passes, with the default metric (bug 123)](rare-rows-in-passes.md)
- [Rates sank in long runs of sketched passes (bug 123)](rates-in-long-runs.md)
- [A long tail of classes among uneven sites (bug 123)](uneven-cells.md)
- [A long tail in whole passes, and small fleets (bug 123)](long-tail-and-small-fleets.md)
- [The last tenths of `loads` and `wakes` (bug 123)](regressions.md)
- [The table of months](table-of-months.md)
- [The one limit of the byte cap](what-a-lost-disk-forgets.md)

## Bugs and decisions of 0.11.0

- [A listener told addresses to a key under another's name](bug-addresses-told-before-the-name.md)
- [`status` blamed peers for a site's own pause](bug-unnamed-pause.md)
- [Why each limit has no fix](why-these-are-limits.md)
- [A quantised model's ranges clipped what the passes had learned](bug-quantisers-clip-the-passes.md)
- [Pruned weights did not ship as exact zeros](bug-pruned-weights-not-zero.md)
- [A sound site was excluded for a quiet target](bug-quiet-target-excluded.md)
- [A stream was shuffled only in parts, whose size its first batch set](bug-stream-shuffled-in-parts.md)
- [A mended schedule forgot a plateau's cuts, or was ignored](bug-mended-schedule-forgets-cuts.md)
- [A loop's own mask was believed](bug-loops-own-mask-believed.md)
- [Whole-number targets and a loop's integer flags were recorded as classes](bug-whole-numbers-taken-for-classes.md)
- [A rescaled number outside the model went back at a restart](bug-lone-number-goes-back.md)
- [`forecast` held the layers under a head of zeros](bug-forecast-held-layers.md)
- [A callback found no sampler on the trainer's loader](bug-trainers-loader-had-no-sampler.md)
- [Most clocks ahead ended a run before it began](bug-clocks-end-an-untrained-run.md)
- [A regression kept its average for any absent site](bug-regression-keeps-its-average.md)
- [The seal gave up a dead site's class for the same accuracy](bug-class-given-up-for-nothing.md)
- [An average that beat only a minority's passes passed `verify`](bug-average-beats-a-minority.md)
- [`finish` did not end the seal's wait, and a second copy's dropped the passes](bug-late-finish-is-not-an-order.md)
- [A disk lost just before the cutoff barred a sound site from aligning](bug-lost-verdict-bars-a-site.md)
- [A group that was added in mid-run got each step of its scheduler three times](bug-added-group-decays-thrice.md)
- [Only the first function of a `LambdaLR` was searched for an end](bug-second-function-runs-past-its-end.md)
- [A restart froze the body of a model again](bug-restart-freezes-the-body.md)
- [The adapters weighed a site by rows that it never drew](bug-adapter-ignores-its-sampler.md)
- [A site whose faults show in another sensor passed for like the judges](bug-small-signs-pass-for-alike.md)
- [One `finish` ended every later wait for absent sites](bug-finish-ended-every-wait.md)
- [A brief fault in the commit left a site out of seven passes in eight](bug-slow-for-good.md)
- [`doctor` failed a peer that had moved](bug-doctor-and-a-moved-peer.md)
- [A quick finish during a fault shipped the average](bug-quick-finish-in-a-fault.md)
- [Open bugs of the seal and the cap that were tried, and not mended](seal-rows-tried.md)
- [A site that `finish` excused was never awaited again](bug-excused-for-good.md)
- [`finish` for a site that was cut off excused all the others](bug-finish-excuses-sound-sites.md)
- [A first `finish` ended passes that were only waiting](bug-first-finish-ends-waiting-passes.md)
- [Many like sensors, or a large unit, hid how an absent site differs](bug-means-miss-a-lone-sensor.md)
- [Eased tests of rows, and leads that led to no fix](rows-checked-again.md)
- [The audit of the passes and the seal](audit-of-the-seal.md)
- [Aligning spoiled a model whose `eval()` merges its adapters](bug-eval-merges-adapters.md)
- [7,600 fresh seeds](fresh-seeds.md)
- [Seeds and the audit, on the way to 0.14.0](recovery-for-0-14.md)
- [Seeds on the way to 0.15.0, and the causes of five old ones](recovery-for-0-15.md)
- [128 real nodes through deaths and an outage](128-real-nodes.md)
- [A test gave `finish` before all sites had their verdicts](bug-finish-before-all-verdicts.md)
- [Tests started their run's clock before the sites could be ready](bug-tests-started-their-clock-too-soon.md)
- [One wrong row among many outvoted a lower loss](bug-one-row-outvotes-a-lower-loss.md)

## Bugs and decisions of 0.12.0

- [One group's short schedule kept another's rate at 0](bug-one-group-ends-all.md)
- [Planning spoiled a part that all of a task's models share](bug-planning-spoils-a-shared-part.md)
- [Dropout in a first layer got a parent refused](bug-dropout-taken-for-a-jolt.md)
- [A class that was saved as null was dropped, and four forms of files had no remedy](bug-nulls-partitions-and-zones.md)
- [A site that the seal overtook never logged `aligned`](bug-overtaken-site-logs-no-end.md)
- [A BatchNorm that one site had frozen broke the passes](bug-frozen-batchnorm-breaks-passes.md)
- [A sampler whose indexes are a tensor withheld no row](bug-tensor-indexes-withhold-nothing.md)
- [A raw parent passed `doctor`, and was refused in mid-run](bug-raw-parent-tried-at-the-wrong-times.md)
- [A loader with one unshuffled batch lost all passes](bug-one-batch-judges-nothing.md)
- [With `steps`, the `Trainer`'s warm-up filled the run](bug-trainers-warm-up-fills-the-run.md)
- [A loop's stream with time first aligned on an eighth of its rows](bug-time-first-sample.md)
- [A site that froze its body ahead of its peers was unlearned](bug-late-freeze.md)
- [Passes that went on without a site unlearned its classes](bug-passes-unlearn-the-absent.md)
- [A site that was cut off over the cutoff got no wait for its classes](bug-excluded-site-gets-no-wait.md)
- [A site that counted as slow was in no pass, and was not waited for](bug-slow-sites-pass-for-present.md)
- [An owner whose link crawled was dealt parts again](bug-crawling-owner.md)
- [Sites that restarted in the passes fell silent with over half of their budget left](bug-restarts-in-passes-count-the-commit-twice.md)
- [After a power cut, whole passes stood still and named no wait](bug-unnamed-wait-after-a-power-cut.md)
- [A site that reached only one peer halted the sketched passes](bug-one-link-halts-a-pass.md)
- [A site still reports its loss on a few steering rows](few-steering-rows.md)
- [A large stream is not read at several places at once](streams-at-several-places.md)
- [One slow clock held up a salvage](bug-slow-clock-holds-a-salvage.md)
- [A decay by epochs climbed again from its floor](bug-decay-by-epochs-climbs-from-its-floor.md)
- [The audit misread a correction with a negative spacing](bug-audit-misreads-a-negative-spacing.md)
- [The audit and the record of requests, for 0.12.0](audit-of-0-12.md)
- [A record of real nodes under faults, for 0.15.0](record-of-0-15.md)
- [`fetch --wait` loaded the task while the sites left](bug-fetch-loads-the-task-while-sites-leave.md)
- [A test called a node before it listened](bug-test-calls-a-node-before-it-listens.md)
- [A decay that turned between two epochs climbed without bound, and restarts got a false end](bug-schedules-that-turn-between-epochs.md)
- [`doctor` could fail while its node settled an earlier run's bytes](bug-doctor-reads-a-settled-tab.md)
- [With over 256 classes the passes did not wait for a site that alone had a quarter of them](bug-many-classes-get-no-wait.md)
- [A site that was a little late never got the model](bug-early-latecomer-never-gets-the-model.md)
- [A first `finish` ended whole passes while the trainers were starting](bug-finish-ends-passes-while-trainers-start.md)
- [With weights after the labels, the passes did not wait for a site's own classes](bug-weights-after-labels-get-no-wait.md)
- [Where the headline was an error or a loss, the seal underrated what an absent site loses](bug-seal-underrates-an-absent-sites-loss.md)
- [Tests of the commands, the daemon and the network that could fail by chance](bug-tests-that-could-fail-by-chance.md)
- [A rate that was set to 0 by hand never rose again](bug-rate-from-0-stays-0.md)
- [A scheduler of one's own class ran past its end](bug-own-scheduler-is-not-stretched.md)
- [With RMSE as the loss, the gradient shrank in mid-run and Adam stalled](bug-root-of-squares-stalls-adam.md)
- [Lightning's weight averaging was saved in place of the final model](bug-lightning-average-replaces-the-final-model.md)
- [If no site had met another, not even a salvage gave a model](bug-sites-that-never-met-cannot-be-salvaged.md)

## Bugs of 0.13.0

- [Sites that had saved their bytes were taken to have missed the last passes](bug-sites-that-saved-bytes-count-as-absent.md)
- [Tests that failed on a crowded machine, and eased assertions](bug-tests-race-the-clock.md)

## Bugs and decisions of 0.15.0

- [Kept rows brought back what was refused, dropped, deleted or retired](bug-155-kept-rows.md)
- [A test of two desks failed now and then](bug-173-unsteady-tests.md)
- [A refresh did without what only steps show](bug-refresh-takes-no-step.md)
- [Orders went by a wrong clock, and the tools forgot them](bug-orders-of-0-15.md)
- [A class or a site outside the average was missing from the next run's record](bug-record-omits-those-outside-the-average.md)
- [An admitted site's classes were lost in silence, so such sites no longer train](bug-admitted-sites-lose-their-classes.md)
- [Bug 152: the parent shipped over a far better model](bug-152-parent-ships-over-a-better-model.md)
- [Bug 153: a new fault was never judged](bug-153-new-fault-never-judged.md)
- [Bug 154: the seal went by the wrong measure](bug-154-wrong-measure.md)
- [With raw targets, every loss was scaled as if it were a squared error](bug-159-loss-scaled-as-a-square.md)
- [The printed `Standardized` line ruined ordinary models](bug-160-printed-line-ruined-models.md)
- [Bug 169: `provision` shipped a key, and left out files and modules](bug-169-what-provision-ships.md)
- [A Lightning step that reads its trainer was refused](bug-lightning-step-reads-its-trainer.md)
- [Raw targets change a gradient by one constant](one-constant.md)
- [One ranking for the average and the parent](one-ranking.md)
- [Bug 144: a cell that was dark made the last passes alone](bug-144-returning-cell-trains-alone.md)
- [Bug 149: after a full disk, an old write replaced newer ones](bug-149-old-write-replaces-newer.md)
- [Bug 158: after a machine was replaced, rows that had trained judged the parent](bug-158-trained-rows-judge-the-parent.md)
- [Three printed remedies raised, or asked for what was there](bug-161-remedies-that-raised.md)
- [A logger's rows of zeros passed for padding](bug-163-rows-of-zeros.md)
- [Bug 165, in part: a site ran the old bytecode of a mended module](bug-165-stale-bytecode.md)
- [Bug 166: provisioning again before the start kept the draft's plan](bug-166-provision-has-no-memory.md)
- [Bug 167: copying a bundle ended every node, or left every site stale](bug-167-copies-at-any-moment.md)
- [Bug 168: after an upgrade, the least trained sites excluded the best trained](bug-168-old-checkpoints-training.md)
- [Bug 170: a salvage took today's `target_range`](bug-170-salvage-keeps-its-range.md)
- [A sound site of its own make was barred as mislabelled](bug-143-sound-site-barred.md)
- [A model that ends in a softplus did not learn targets near 0.02](bug-softplus-on-small-targets.md)
- [Only learning a site's rows shows that its labels are sound](telling-unlearned-from-mislabelled.md)
- [The weather cost 600 real sites 11 points](storm-of-600.md)
- [The wrong sites were excluded](bug-150-wrong-sites-excluded.md)
- [A site that had lost its disk was awaited, and refused the parent](bug-151-awaited-site-refused-the-parent.md)
- [Real learning on virtual time](learning-on-virtual-time.md)
- [A loop with `loss="task"` lost the target in the smaller unit](bug-loss-task-lost-a-target.md)
- [Padding that a cell read step by step set the scales](bug-padding-read-by-a-cell.md)
- [The one constant stopped a second head from learning](bug-second-head-starved.md)
- [A draft was kept although its initial weights had changed](bug-draft-kept-old-weights.md)
- [A factor on a loop's loss is taken for another unit](bug-factor-taken-for-a-unit.md)
- [A loop was refused if its model had stated ranges](bug-stated-ranges-applied-twice.md)
- [The browser test of a real fleet failed now and then](bug-watch-test-missed-the-passes.md)
