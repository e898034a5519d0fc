"""Fleets of real `skerry node` processes on a private network, and the faults that strike them."""
