# Whole passes on 600 real nodes

## The questions

Whole passes work on a few dozen processes of one machine, and at 600 sites in both simulators. That leaves two questions.

1. Do 600 real nodes, with real training, gossip and packets, end within a point of the learning simulator, on one model and within every budget?
2. What do churn, lost packets and slow sites cost a hard workload, beside its calm twin?

One machine cannot answer them. 600 sites need over 44 GB and two hours there, and their passes are then timed by the processors, so faults would strike at other moments than on real links.
The smallest cluster that holds three such fleets at once has about 12 machines of 8 cores. Only one cell of a fleet works at a time, so fleets can share it.

The steering and the last visit changed while the first fleets ran. So two more fleets ask the first question again of that code, on `wakes`, and on `pumps`, whose balanced draws no large fleet has made.
