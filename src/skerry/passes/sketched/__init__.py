"""Sketched passes step on the sum of many sites' low-rank gradients. Begin with `aligner`."""
