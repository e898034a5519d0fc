"""Whole passes: cells take one pass each, in a ring, and each part's state goes from cell to cell.

    stage    one site's visits, and its answers to peers
    ring     passes the baton to the next cell that can work, and finds one that was dropped
    caller   takes the roll call of a cell, and sends its roster
    dealing  says who owns and relays what
    course   says how far the visits have come
    absences says who has missed them, and how long that is worth waiting for
    hold     keeps the baton meanwhile
    visit    what a member does with a roster
    closing  turns the last states into a correction that a cell holds
    states   keeps the states that the site has made, and fetches others'
    views    knows what the site's views are made of, and finds the newest if states are lost
    calls    asks peers for what may not be there yet
    gauge    times their answers, to tell a slow link

`merge.desk` is what all of that needs of the learning.

Nothing here is consensus. A member with any view can be brought to any other, an owner steps with what has come, and a
part whose newest state is out of reach goes on from an older one. See journal/visits.md.
"""
