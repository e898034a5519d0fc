/*
 * The seal among three cells. It follows src/skerry/merge/seal/.
 *
 * One cell is modelled member by member, with its restarts and lost disks, and a relay's count of its votes is the
 * attempt's tally. Each of the other two stands for a cell that answers by a sound majority, as one acceptor.
 *
 * The correction X starts out in one cell, and any site may fetch it at any time. The first attempt proposes X. The
 * second proposes no correction, as after a timeout. It stands for any rival's value, as from the other side of a split.
 *
 * With restarts, each attempt reaches only one of the other cells. The two quorums then meet in the cell that loses
 * disks and nowhere else, which is the case that restarts could break.
 *
 * Checked: the seal is never decided twice; a quorum voted for it while holding its bytes; and whichever cell is lost
 * for good, the others hold every correction that a later proposer could be bound to.
 */

#include "member.pml"

#define X 1
#define AVERAGE 2

Memory other[2];
byte other_holds[2];
byte with_bytes[3];  /* a bit for each member, and then for each other cell, that accepted an attempt while it held them */

#define HAS(holds, value) ((value) != X || ((holds) >> (value)) & 1)
#define BITS(mask) (((mask) & 1) + (((mask) >> 1) & 1) + (((mask) >> 2) & 1) + (((mask) >> 3) & 1))
#define HOLDERS(value) (HAS(member[0].holds, value) + HAS(member[1].holds, value) + HAS(member[2].holds, value) + (N > 3 && HAS(member[N - 1].holds, value)))
#define CELLS_HOLDING(value, least) ((HOLDERS(value) >= (least)) + HAS(other_holds[0], value) + HAS(other_holds[1], value))

#ifdef ONE_CELL_DECIDES
#define CELLS_NEEDED 1
#else
#define CELLS_NEEDED 2
#endif
#ifdef RELAY_VOTES_FOR_ITS_CELL
#define VOTES_NEEDED 1
#else
#define VOTES_NEEDED MAJORITY
#endif
#ifdef VOTE_WITHOUT_THE_BYTES
#define MAY_ACCEPT(holds, a) true
#else
#define MAY_ACCEPT(holds, a) HAS(holds, attempt[a].value)
#endif
#ifdef PROPOSE_BEFORE_A_QUORUM_HOLDS
#define MAY_PROPOSE(value) true
#else
#define MAY_PROPOSE(value) (CELLS_HOLDING(value, MAJORITY) >= 2)
#endif

inline decide(seal) {
    assert(decided == NONE || decided == seal);
    decided = seal
}

inline count_cell(a, cell) {
    attempt[a].cells = attempt[a].cells | 1 << cell;
    if
    :: BITS(attempt[a].cells) >= CELLS_NEEDED ->
        if
        :: attempt[a].phase == ACCEPTING ->
            assert((BITS(with_bytes[a] & 15) >= VOTES_NEEDED) + BITS(with_bytes[a] >> 4) >= CELLS_NEEDED);
            decide(attempt[a].value)
        :: else
        fi;
        attempt[a].phase++;
        attempt[a].cells = 0;
        attempt[a].rival = 0;
        with_bytes[a] = 0;
        clear(attempt[a].tally)
    :: else
    fi
}

inline count_member(a, voter) {
    add(attempt[a].tally, voter);
    if
    :: sound >= VOTES_NEEDED -> clear(attempt[a].tally); count_cell(a, 0)
    :: else
    fi
}

inline check_not_bound_to_one_cell(a) { assert(CELLS_HOLDING(attempt[a].value, 1) >= 2) }

#define COUNTS(a, cell) !((attempt[a].cells >> (cell)) & 1)
#define MEMBER_ACCEPTS(a, voter) (GRANTS(a, voter) && MAY_ACCEPT(member[voter].holds, a))

proctype Votes(byte a; byte voter) {
end:
    do
    :: d_step {
        attempt[a].phase == PREPARING && COUNTS(a, 0) && GRANTS(a, voter) ->
        prepare(a, voter); adopt(a, member[voter].memory); count_member(a, voter)
    }
    :: d_step { attempt[a].phase >= ACCEPTING && MEMBER_ACCEPTS(a, voter) -> accept(a, voter); check_not_bound_to_one_cell(a) }
    :: d_step {
        attempt[a].phase == ACCEPTING && COUNTS(a, 0) && MEMBER_ACCEPTS(a, voter) ->
        accept(a, voter);
        with_bytes[a] = with_bytes[a] | HAS(member[voter].holds, attempt[a].value) << voter;
        count_member(a, voter)
    }
    od
}

#define CELL_GRANTS(a, c) (other[c].promised <= attempt[a].ballot)

inline cell_accepts(a, c) {
    other[c].promised = attempt[a].ballot;
    other[c].ballot = attempt[a].ballot;
    other[c].value = attempt[a].value;
    check_not_bound_to_one_cell(a)
}

proctype CellVotes(byte a; byte c) {
end:
    do
    :: d_step {
        attempt[a].phase == PREPARING && CELL_GRANTS(a, c) ->
        other[c].promised = attempt[a].ballot; adopt(a, other[c]); count_cell(a, 1 + c)
    }
    :: d_step { attempt[a].phase >= ACCEPTING && CELL_GRANTS(a, c) && MAY_ACCEPT(other_holds[c], a) -> cell_accepts(a, c) }
    :: d_step {
        attempt[a].phase == ACCEPTING && CELL_GRANTS(a, c) && MAY_ACCEPT(other_holds[c], a) ->
        cell_accepts(a, c);
        with_bytes[a] = with_bytes[a] | HAS(other_holds[c], attempt[a].value) << 4 + c;
        count_cell(a, 1 + c)
    }
    od
}

/* With restarts, the members fetch together, which keeps the search within reach. */
proctype Fetches() {
end:
    do
    :: d_step { other_holds[1] = other_holds[1] | 1 << X }
#if RESTARTS
    :: d_step { member[0].holds = 1 << X; member[1].holds = 1 << X; member[2].holds = 1 << X; member[N - 1].holds = 1 << X }
#else
    :: d_step { member[0].holds = member[0].holds | 1 << X }
    :: d_step { member[1].holds = member[1].holds | 1 << X }
    :: d_step { member[2].holds = member[2].holds | 1 << X }
    :: d_step { member[N - 1].holds = member[N - 1].holds | 1 << X }
#endif
    od
}

proctype Proposers() {
end:
    do
    :: d_step { attempt[0].phase == IDLE && MAY_PROPOSE(X) -> propose(0, BALLOT(1, 0, 1), X) }
    :: d_step { attempt[1].phase == IDLE -> propose(1, BALLOT(1, 1, 1), AVERAGE) }
#ifdef AVERAGE_ON_A_TIMEOUT
    :: d_step { attempt[0].phase -> decide(AVERAGE) }
#endif
    od
}

init {
    byte m, n;
    atomic {
        other_holds[0] = 1 << X;
        for (m : 0 .. N - 1) {
            member[m].life = 1;
            run Faults(m);
            for (n : 0 .. 1) { run Votes(n, m) }
            for (n : 0 .. N - 1) { run Joins(n, m) }
        }
        run CellVotes(0, 0);
        run CellVotes(1, 1);
#if !RESTARTS
        run CellVotes(0, 1);
        run CellVotes(1, 0);
#endif
        run Fetches();
        run Proposers()
    }
}
