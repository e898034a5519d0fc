"""Statistics that sites estimate together, in a few bytes of each gossip exchange."""
