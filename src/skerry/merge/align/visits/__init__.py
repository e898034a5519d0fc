"""Whole passes: cells take one pass each, in a ring, and each lot of the model stays with its owner and a standby.

    stage      one site's visits, and its answers to peers
    ring       passes the baton to the next cell that can work, and finds one that was dropped
    caller     takes the roll call of a cell and of the owners, and sends the roster
    seating    says who owns each lot, and who stands by
    dealing    says who relays what
    hubs       how an unmetered site relays for any cell
    course     says how far the visits have come
    shifts     says which cell has the next one
    absences   says who has missed them, and how long that is worth waiting for
    hold       keeps the baton meanwhile
    visit      what a member does with a roster
    owners     what an owner and a standby do with it
    gathering  pulls the members' gradients for them
    closing    turns the last states into a correction that a cell holds
    setting    what all of those work with, and how a site finds the newest states
    states     keeps the site's states, and brings them up to a peer's
    views      knows what the site's views are made of, and finds the newest if states are lost
    calls      asks peers for what may not be there yet
    gauge      times their answers, to tell a slow link

`merge.desk` is what all of that needs of the learning.

Nothing here is consensus. A member with any view can be brought to any other, an owner steps with what has come, and a
part whose newest state is out of reach goes on from an older one. See journal/standing-owners.md.
"""
