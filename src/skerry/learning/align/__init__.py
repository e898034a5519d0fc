"""The arithmetic of aligning: passes that start from the fleet's average, and step on many sites' gradients."""
