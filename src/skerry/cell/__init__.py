"""What a cell remembers for its members: lives, votes, spent bytes and the time."""
