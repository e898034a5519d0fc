"""The part of a plan that says how sites learn. The learning simulator sweeps any field as `learning.NAME=...`."""

from msgspec import Struct


class LearningSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """Zero switches a rule off, as does a boost of 1. Each rule is explained in its module of `skerry.learning`."""

    # The default optimizer
    rate: float = 0.6  # the length of a typical step over all matrices, each against its initial spectral norm
    damped_directions: int = 12  # of each matrix's inputs
    damping: float = 0.02  # a direction that holds this share of the gradients is halved
    longest_step: float = 3.0  # in typical steps
    step_momentum: float = 0.8
    vector_scale: float = 0.004  # stands in for the spectral norm in each bias or gain
    table_boost: float = 0.45  # of an embedding table's steps
    table_decay: float = 0.006
    normalised_boost: float = 2.0  # of the steps of a layer whose output is normalised
    normalised_decay: float = 0.012
    decay_until: float = 0.6  # of the run, by when both decays have fallen to nothing; 0 keeps them up
    small_fleet_decay: float = 20.0  # of a classifier's matrices, times the fleet's number of labels

    # The recipe
    warm_up_steps: int = 50
    tail: float = 0.3  # the last share of the run, over which the rate falls to nothing
    largest_gradient: float = 4.0  # for a task's own optimizer, in recent typical ones
    class_prior: bool = True
    strangers_blend: float = 0.5  # of the classes that a row's own never meets, into its site's mix
    imbalance_blend: float = 0.5  # of the fleet's mix into the site's, where that mix is uneven beyond chance
    fleet_batchnorm: bool = True

    # Gossip
    inertia: float = 0.5  # a site resists a pull in proportion to its rows to this power
    drift_correction: float = 14.0  # the share of past pulls that is repeated in each round, times the run's rounds
    momentum: float = 0.5
    momentum_span: float = 1 / 32  # of the run


DEFAULT_LEARNING = LearningSettings()
