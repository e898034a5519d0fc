"""Loading a user's task, and the built-in workloads."""
