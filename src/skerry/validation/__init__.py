"""Which of a site's rows are withheld from training, to steer the passes and to judge the seal, and their sums."""
