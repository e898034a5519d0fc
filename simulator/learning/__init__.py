"""The simulator with real learning: a run ends with the score of its shipped file, beside that of its calm twin.

    preparing  plans a fleet file, writes its bundles, and trains the sites up to the cutoff
    trainer    the shipped `Follower` behind the shipped `TrainerServer`, with a cost for each row
    fleet      machines whose daemons have the shipped learner and desk
    strikes    a run's faults, as a plain list
    run        takes a prepared fleet through such a list, and scores what it ships
    seeds      sets a seed beside its calm twin, and stores one that fails

`fleet.toml`, `task.py` and `storm.toml` are the default fleet and weather. See journal/learning-on-virtual-time.md.
"""
