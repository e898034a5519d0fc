"""A model for one site: the final model, tuned on its own rows. See journal/site-models.md.

stand_ins  rows that the site does not have, on which it is held to the final model
tuning     tunes, and goes back towards the final model until few stand-ins are lost
choosing   keeps the result only if rows that did not train show a gain
"""
