"""The daemon: one site's protocols, wired to a clock, a network and a disk."""
