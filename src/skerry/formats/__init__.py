"""What sites store and say to each other."""
