"""Draws the accuracy against the budget, from figures that `simulate.py` and `skerry baseline` printed.

Usage: python experiments/learning/plot.py docs/accuracy.png
"""

import sys

import matplotlib.pyplot as plt

CENTRALIZED = 91.02
BY_BUDGET = {2: 86.39, 2.5: 89.28, 3: 89.78, 5: 90.96, 30: 91.30}

figure, axes = plt.subplots(figsize=(7, 3.8), layout="constrained")
axes.axhspan(CENTRALIZED - 2, CENTRALIZED, color="tab:green", alpha=0.12, label="Within 2 points")
axes.axhline(CENTRALIZED, color="tab:green", linestyle="--", label=f"Centralized: {CENTRALIZED:.1f}")
axes.plot(BY_BUDGET.keys(), BY_BUDGET.values(), marker="o", label="skerry")
for budget, accuracy in BY_BUDGET.items():
    axes.annotate(f"{accuracy:.1f}", (budget, accuracy), xytext=(6, -12), textcoords="offset points")
axes.set(xscale="log", xlim=(1.8, 38), ylim=(85.5, 92), title="turbine, 16 sites, seed 101, simulated in lock step")
axes.set(xlabel="Budget of each site, in models", ylabel="Held-out accuracy, %")
axes.set_xticks([2, 2.5, 3, 5, 10, 30], labels=["2", "2.5", "3", "5", "10", "30"])
axes.minorticks_off()
axes.legend(loc="lower right", frameon=False)
figure.savefig(sys.argv[1], dpi=110)
