"""Small exchanges with random peers during training."""
