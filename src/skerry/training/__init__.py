"""The trainer: `join`, the local loop and checkpoints."""
