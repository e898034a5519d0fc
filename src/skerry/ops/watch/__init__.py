"""`skerry watch`: the observer's view of a fleet, as a page on this machine."""
