# Raw targets change a gradient by one constant

**Decision:** skerry never touches a part of a gradient. It divides all of it by one constant: at the loss where skerry calls
`backward`, and at the weights where a user's loop does. Weights that [only feed another head](bug-second-head-starved.md) are not divided.

## The problem

A last layer that writes `mean + spread * output` makes a squared error's gradient larger by the squared spread, and an absolute
error's by the spread. Adam and the default optimizer do not mind, but SGD explodes, and weight decay stops counting. Up to 0.14.0
a hook at the last layer took that out for each unit, which [changed one term against another](bug-159-loss-scaled-as-a-square.md).

## What was chosen

- For the default loss and torch's, the constant follows from the spreads. Any other loss is called on made-up outputs, and
  the constant is the sum of its slopes there. It only sets the size of a step, so a poor one cannot change what is descended.
- The targets are made up too, and lie half a spread from the outputs. A squared error, an absolute one and a root all have a slope
  of 1 there, so each trains just as on standardised targets, and all sites of a loop find the same constant.
- A loop's constant holds only for its own steps. The passes use the plan's, so that a loss with weights for its rows
  cannot make one site count for more.
- The default loss is skerry's own, so it may count unlike targets in their spreads. It now does that in its value.

## Options

None of these was run. Each was dropped for the reason that is given.

- **No constant.** It is the least code, but every program with SGD on raw targets would diverge.
- **Take a loop's constant from its first gradient.** That needs no `loss=`, but a `GradScaler` multiplies that gradient by 65,536,
  and a parent's small errors would give huge steps. The size is only used to refuse.
- **Keep balancing torch's losses.** Then `nn.HuberLoss(delta=10)` means ten spreads in one task and ten kW in another.
- **Give a variance's layer a scale as well.** A shift lets the softplus fall to 0, and no scale before it equals one after it.
  The printed line multiplies the output.
- **Leave a wrapper's loss its standardised rows, and only print the wrapper less often.** That breaks no program, but a Poisson
  loss in a wrapper that was written by hand would still have no minimum.

## Wrong guesses

- The first version decided on the wrapper for every refusal. A dead sensor then looked like a layer that cannot be scaled.
  Far values now get the clamp first.
- A wrapper without `targets` had no scales at its last layer, and so a loss that converts its targets was refused. It keeps them now.
- The check of a loop's size first compared an undivided gradient with a divided one, and so missed a root.
