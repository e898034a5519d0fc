"""Loading a user's task and its `contract`, `tracing` and `scaling` its model, and `scoring` it.

The built-in tasks are in `skerry.workloads`. Fleet files and bundles name them under this package, so imports look
there too.
"""

from pathlib import Path

__path__.append(str(Path(__file__).parents[1] / "workloads"))
