"""Rolling a fleet out and watching it from ashore."""
