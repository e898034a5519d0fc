"""Model states, their encodings and exact sums."""
