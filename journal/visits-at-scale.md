# Whole passes at 2,000 sites, and at the real size

## The questions

1. Do 2,000 real sites, with real training and 5% killed, end on one verified model, as close to centralized training as 600 and no later?
2. How long does each stage take at 50M parameters, 2 Mbit/s and a real 1.2 s, with three cells and whole passes? They have only been simulated there, and [real long links have surprised us before](long-links.md).

One machine cannot answer either. 2,000 sites need about 200 GB. 96 sites of 50M need over 400 GB, and TCP sees the long round trip only between machines.
So the first takes 16 machines of 8 cores, and the second 96 of 2 cores, which is the least that has a site's memory.
