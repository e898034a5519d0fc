"""A simulated run in which some sites die, with a look at its passes and its candidates."""

from unittest.mock import patch

from skerry.lab.simulate import aligning, members, run
from skerry.lab.simulate.sweep import trial_of


def watched_run(settings, deaths, step, listen, align):
    """They take the places of `deaths_of`, `Members.apply`, the hearing of a candidate, and `align`."""
    with (
        patch.object(aligning, "deaths_of", deaths),
        patch.object(members, "deaths_of", deaths),
        patch.object(members.Members, "apply", step),
        patch.object(aligning._Run, "hear", listen),
        patch.object(run, "align", align),
    ):
        run.run(trial_of(settings))
