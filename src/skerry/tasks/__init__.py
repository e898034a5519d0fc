"""Loading a user's task, `tracing` and `scaling` its model, `scoring` it, and the built-in workloads."""
