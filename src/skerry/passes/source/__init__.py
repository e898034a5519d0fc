"""What passes of both kinds take their gradients from. Begin with `task_gradients`."""
