"""A black-box audit of skerry's promises on real processes: `python -m audit --help`.

It was written from the docs alone, and imports nothing from skerry. `rig/` runs fleets and injects faults,
`scenarios/` says which faults and when, `record.py` reads what was left behind, and `checks/` judges it.
"""
