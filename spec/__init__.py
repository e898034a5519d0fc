"""A model check of store and decide, for spin."""
