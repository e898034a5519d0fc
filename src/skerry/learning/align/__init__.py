"""The arithmetic of aligning: a preview of the fleet's average, then passes that step on all sites' gradients."""
