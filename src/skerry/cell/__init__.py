"""What a cell remembers for its members: incarnations, votes, spent bytes and the time."""
