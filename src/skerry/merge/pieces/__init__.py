"""Everything in the merge moves as pieces, and only when it is pulled.

piece_store   stores them
fetcher       pulls them
routes        says from whom
resume        carries on with those that were cut off
"""
