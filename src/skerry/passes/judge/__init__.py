"""How a site tries models on its withheld rows for the seal, and whether the passes have barred it from that."""
