"""The global merge: store, decide, sum and spread."""
