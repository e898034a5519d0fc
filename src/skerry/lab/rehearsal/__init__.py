"""A whole fleet on one machine: launcher, links, faults and the baseline."""
