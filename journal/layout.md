# Where the code lies

## The problem

A review found that imports were layered, but that a gradient's way led through six folders: `whole/`, `learning/whole/`, `learning/align/`, `merge/visits/`, `merge/align/` and `trainer/aligning/`.
What both kinds of passes share lay in the sketched kind's folders. The source of all gradients even imported the sketched `Aligner`, so whole passes could not be read without it.

## The options

| Option | What speaks against it |
| --- | --- |
| One package for all of the passes | It makes a cycle. The planner imports the protocols for their costs, the cut of a site's rows imports the planner, and the gradients import the cut |
| `passes/` for the trainer's side, with `whole/` at the top and `visits/` and `turns/` beside the commit's stages | The passes would still have five places, and what the protocols share would have none |
| One home for each of a site's two processes | It is what we chose. The daemon must not import torch, so this border exists anyway |

So `passes/` has what needs torch, and `merge/align/` has what does not. In each, the two kinds may not import each other, and what they share may import neither. `pyproject.toml` has those rules.
The one exception is `merge/align/dialogue.py`, which names the messages of both kinds. `trainer/aligning/` only connects the two homes.

Three modules were split first. `Feeder` took the sketched rounds out of `TaskGradients`, `dialogue` took the messages out of the trainer's port, and the helpers for weights left the sketched model.

## Old names

Earlier commits, and the patches in `experiments/`, use the names on the left. Apply a patch at the commit that added it.

| Before | Now |
| --- | --- |
| `learning/align/` | `passes/sketched/`, `passes/source/` and `passes/judge/` |
| `learning/whole/` | `passes/whole/` |
| `merge/align/` | `merge/align/turns/`, but for the stage and the dialogue |
| `merge/visits/`, `whole/` | `merge/align/visits/`, `merge/align/whole/` |
| `merge/commit.py` and its stages | `merge/average/` |
| `learning/personal/`, `learning/traits.py` | The same in `trainer/` |
| `rehearsal/`, `rehearsal/forecast/`, `learning/simulate/` | `lab/rehearsal/`, `lab/forecast/`, `lab/simulate/` |

No ceiling of lines was raised. Those of the folders that changed were added up and shared out again.

## What stayed

- `workloads/` belongs in `lab/`. But users' tasks import `skerry.workloads.spoiling`, and stored fleet files name their tasks by module.
- `learning/simulate.py` is the documented command `python -m skerry.learning.simulate`. Its one import is the only one that points up.
- Whole passes still end on a baton of `turns/`, and reach their trainer through its port. To part those would change a protocol, and not only its place.
