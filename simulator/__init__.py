"""Runs the shipped protocol code on virtual time, with a faulty network and disks, replayable from a seed."""
