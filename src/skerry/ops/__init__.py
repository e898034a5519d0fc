"""Rolling a fleet out and watching it as its observer."""
