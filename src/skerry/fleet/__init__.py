"""Fleet files, rosters, cells and bundles."""
