"""Train one model across many sites over slow, metered links, with no server."""
