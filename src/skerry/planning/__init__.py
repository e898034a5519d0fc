"""From a fleet file and a model's shapes to a frozen plan."""
