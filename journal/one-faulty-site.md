# One faulty site holds itself to its peers

**The problem.** One site of 96 whose hidden layers' gradients were 256 times too large cost 9 points on real nodes, with status 0, and no report named it.
Every bound came from a site's own history. The default optimizer averaged its gradient norms into everybody's, which shrank all steps, and in the passes it outweighed the fleet.
Weights that swelled from the first step reached peers, since [they look like honest ones](bug-15-steady-explosions.md).

**Chosen** (a74d4b9, ae40597, b0f390a). Sites do not lie, so each compares itself with what its peers report. Nothing is clipped by row, nothing is aggregated by medians, and the average is untouched.

| Part | What it does | What it gains by itself, among four sites |
| --- | --- | --- |
| The gauge, in training | Brings a task's gradients back to its peers' size, by group of layers. Until it has met two peers, a site shares no gradient norms | The average: 51.6 to 72.3, at 65,536 times |
| The gauge, in the passes | The same, from the count, sum and sum of squares of the members' logarithms, in each judged pass | A loop with AdamW, which hides the fault until then: 59.0 to 71.3 |
| The loss of the initial weights | Tells a loss in other units from hard rows | A loop whose loss is 256 times too large: 58.8 to 72.2 |
| Strides | Takes back what a site's steps did beyond its peers' | The average of loops with SGD: 25.2 to 67.2, at 256 times |

## Figures

`python -m experiments.influence.faults`, with one seed each, in balanced accuracy or R². Seeds differ by about a point. "Before" is 0d75ece.
Other changes of this release are in "after" too, and some rows were measured before b0f390a. The faulty site was named in each row, and no other.

| Fleet | Fault at site 0 | Before | After |
| --- | --- | --- | --- |
| `tiny`, 96 sites | None | 87.9 | 88.2 |
| | Hidden layers × 256; × 65,536 | 80.5; 69.9 | 88.2; 88.7 |
| `clusters`, 4 sites, a task | None | 72.9 | 73.5 |
| | Hidden × 16; × 65,536; ÷ 16; ÷ 65,536 | 64.6; 51.6; 66.8; 63.1 | 73.5; 73.0; 73.0; 72.6 |
| | All layers, likewise | 69.3; 41.2; 66.4; 63.9 | 72.4; 72.7; 73.1; 73.3 |
| | Hidden × 256 from mid-training; from the first pass; from the twentieth | 64.6; 71.7; 70.7 | 73.1; 73.2; 73.4 |
| | Weights swell by 2% a step, from the start; from mid-training | 70.2; 72.0 | 73.7; 73.0 |
| The same, loops with AdamW | None | 71.4 | 71.1 |
| | Hidden × 16; × 256; the rate × 256; swelling | 61.7; 59.0; 69.8; 66.9 | 71.6; 71.3; 72.6; 72.3 |
| The same, loops with SGD | None | 74.1 | 73.9 |
| | Hidden × 16; × 256; ÷ 256 | 66.6; 50.9; 61.8 | 73.4; 73.4; 73.5 |

Sound fleets, in which no site ended as a suspect:

| Fleet | Before | After |
| --- | --- | --- |
| `lone.py`, where one site alone has both faults: 4 and 16 sites | 89.7; 89.5 | 89.5; 89.2 |
| The same, own loops | 89.4; 88.5 | 89.0; 88.6 |
| `unusual.py`, with a far, a noisy, a tiny and an idle site: a task; SGD; AdamW | 97.2; 97.0; 97.1 | 97.3; 97.0; 97.1 |
| `clusters`, 8 sites up to 20 times as slow, cut off or wiped: a task; SGD; AdamW | 85.9; 87.6; 86.6 | 85.8; 87.0; 86.7 |
| One digit a site; `thermometer`; `factors`; `provinces`; `alarms`, in short runs | 95.2; 96.6; 30.3; 30.1; 58.4 | 95.2; 96.7; 31.5; 29.5; 60.0 |

The gauge's bounds are 4 and 6. The nearest that a sound site came was 2.6 and 3.3, in the deep net of `provinces`.

## What was not chosen, and what failed

- **A plain multiple of the peers' norm** was not built. Where the pooled gradient is zero, a site that alone has a class balances all the others, so no multiple both spares it and stops a factor of 16. Its loss is what tells it apart.
  It was built for 0.14.0 all the same, to be rid of the excuses: `capped.py` holds each group to eight times its peers', and never raises one. On seed 1, against the gauge as it is:

  | Fleet | The gauge | The cap |
  | --- | --- | --- |
  | `lone.py`, 4 and 16 sites | 89.6; 89.2 | 89.2; 86.2, and the sound site is named |
  | `clusters`, hidden × 16; × 65,536 | 73.5; 73.0, from the table above | 63.5; 66.1 |
  | `clusters`, all layers ÷ 65,536 | 73.3, likewise | 71.1, and the three sound sites are named |

  So the gauge stays, with its excuses.
- **A fault hides once it has won.** After training with SGD at 16 times, the site's gradient in the passes was only 3 times its peers', since the model then fitted it. So it must be held from the first meetings, and stays held at half the bound.
- **Taking back the whole stride** also took back the drift correction, whose sum over the fleet must be zero. The average fell from 59 to 19. With that push excused it is 37 at a wrong rate, and 66.5 in place of 57.9 at 16 times under SGD.
  Shortening all layers alike gave a final 69.4 there, and block by block 72.1.
- **A first loss over 6 times the peers' as proof of other units** scaled down and named a sound site whose readings lay 6 spreads away: its loss and its gradient were both about 30 times the others'.
  It also caught a flipped sign after a parent, by luck. That bound now holds only for untrained classifiers. Asking that the gradient match the *first* loss missed a fault from mid-run (52.9), so it must match the present one.
- **Holding a site until it kept within 1.5 times its peers** never let go of a sound site that was merely the fastest. Holding it only to 3 times cost 6 points at a factor of 16. So it is held to 1.5, and let go below 3.
- **Excusing a small gradient only as far as the loss is smaller** named a sound site with one easy class, on four real nodes. Its gradients were 9 times too small under label smoothing, and 48 times beside an L2 penalty, which was then scaled up too.
  Such a loss has a floor. Now a correction upwards begins only while the site's loss is no less than its peers'. The four cases of ÷ 16 and ÷ 65,536 above then scored 73.8, 74.2, 72.9 and 73.3, and were all named.
- **Scaling small gradients up at any loss.** When the passes drove the loss of four sound loops to 0, a few rows made each gradient, and one site's was multiplied by 27,000, or in another run by 250 million.
  Deleting the rule (05b2fede) lost the case of ÷ 65,536 above. So it stays, but only while the site's loss is known, and over a hundredth both of the first and of 1. That is still a guess.
- **Sound sites do lose by that guess.** In `gated.py`, one site's rows take a branch of their own, so its gradient of the other branch is 150 times smaller, and was scaled up. Four simulated sites, in R²:

  | | As it was | Never scaled up | No gauge |
  | --- | --- | --- | --- |
  | A task, two seeds | 94.4, 94.7 | 94.8, 94.8 | 94.8, 94.9 |
  | Loops with AdamW, one seed | 93.6 | 94.4 | 94.7 |

  Deleting the rule would give back 7 to 10 points to the faults above. So a small gradient is now left alone beside a large one, which no single faulty factor gives. That site is still scaled down, and named.
  A branch that a site hardly reaches, with no large gradient beside it, is still scaled up (`test_a_branch_that_a_sites_rows_hardly_reach_is_not_scaled_up`).
  A difference quotient of the loss would be a fact. It was not built: a loop's loss cannot be called, and a scaled target's gradient is by design not its loss's slope.
- **200 times after a parent too** scaled a sound new site down 150 times, in loops on four real nodes: R² 92.6 on its rows, against 93.4 at 0d75ece, and it was named. A parent that knows the other sites well makes any ratio possible.
  The bound there is now 100,000, which still catches watts for kilowatts in a squared error. The site then scored 94.1. A smaller slip of units after a parent goes uncorrected.
- **Measuring at every step** added a third to a step of `tiny`. It is now every fourth.

## Left open

A wrong rate still costs the average 22 points among four sites, which only the passes win back. A loss that is too small at one site of four costs 8 points, and cannot be told from easy rows.
A [flipped sign](bug-one-site-flips-a-sign.md) is not corrected. It is named from the scorecard: in a second month of seven real sites, its error was 8.6 against a median of 2.64, and the parent's 12.2 against 9.4 for its own mean.
