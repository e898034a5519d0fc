"""Small versions of several kinds of workload, as task files."""
