"""Whole passes: cells take one pass each, in a ring, and each part's state goes from cell to cell."""
