# Batches keep their types, and nothing made up reaches a GPU

## Types (180c521)

Every float was cast to the first parameter's type: R² 74.8 for 99.8 with a bfloat16 backbone.

| Option | Result |
| --- | --- |
| Never cast | Breaks float64 NumPy rows for a float32 model, and float32 rows for a bfloat16 one. Not built |
| Cast a type that no weight has | Still rounds 50 ± 0.04 for a model that is all in bfloat16 and scales its own readings. It remains only where there is no task to try |
| **Cast only what the task fails on** | R² 99.8 on four nodes. One trial for each pattern of types, on a real batch and the CPU, and none if all types agree |

## Frozen weights (3fd482c, 7166783)

A backbone that a loop unfroze was neither gossiped nor aligned: 80.3 for 99.1. Sharing it would need a new plan in mid-run, so the site stops and names it.
The first version only raised an error. The loop was started again and again, and the run ended with R² 38.8 and status 0. Now the site gives up, as for a task that is wrong at its first start.

## The GPU (180c521)

A failed assertion in a kernel spoils its process. Trials now run on a copy on the CPU, under a mode that redirects a loss's own `.to(device)`.

| For a real row out of range | Result |
| --- | --- |
| Restart, and remember the batch | A restart for every bad row, of which 17 million rows may have thousands. Not built |
| Run each batch on the CPU first | Gives up the GPU's speed. Not built |
| **Check indexes and chances before their kernels** | The row is skipped as on a CPU. It costs a Python call for each operation of a forward pass, and a wait at each lookup. That was not timed |

A compiled model is not checked. If an assertion fails all the same, the site goes on with the CPU, and says so.
The one made-up batch that a device still gets is the plan's probe, which has passed on a CPU.
