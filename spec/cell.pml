/*
 * Store and decide for one site's slot, in a cell whose members restart and lose their disks.
 *
 * Three attempts are made on the slot of member 0. The first is its own, with the contribution X. The second is a
 * peer's, to exclude it. The third is its own again after a restart, with different weights, Y. An attempt goes on
 * after its maker has restarted, as it would in a second copy of the site.
 *
 * Checked: a slot is never decided twice, and a saved contribution is the decided one.
 */

#include "member.pml"

#ifndef ATTEMPTS
#define ATTEMPTS 3                    /* or only the first two */
#endif
#define KEEPERS (N > 3 -> 3 : N - 1)  /* members 1 and up */

#define X 1
#define EXCLUDED 2
#define Y 3

byte acknowledgements;

#ifdef BALLOT_WITHOUT_LIFE
#define OWN_BALLOT(round) BALLOT(round, 0, 1)
#else
#define OWN_BALLOT(round) BALLOT(round, 0, member[0].life)
#endif
#ifdef ACKNOWLEDGE_BEFORE_DECISION
#define HAS_DECISION true
#else
#define HAS_DECISION (decided == X)
#endif

inline hear_prepare(a, voter) {
    adopt(a, member[voter].memory);
    add(attempt[a].tally, voter);
    if
    :: sound >= MAJORITY -> clear(attempt[a].tally); attempt[a].phase = ACCEPTING; attempt[a].rival = 0
    :: else
    fi
}

inline hear_accept(a, voter) {
    add(attempt[a].tally, voter);
    if
    :: sound >= MAJORITY ->
        assert(decided == NONE || decided == attempt[a].value);
        decided = attempt[a].value;
        clear(attempt[a].tally);
        attempt[a].phase = DONE
    :: else
    fi
}

inline check_saved() { assert(acknowledgements < KEEPERS || decided == X) }

/* A promise whose vote is lost is left out: it only makes a member refuse more, which losing requests does too. */
proctype Votes(byte a; byte voter) {
end:
    do
    :: d_step { attempt[a].phase == PREPARING && GRANTS(a, voter) -> prepare(a, voter); hear_prepare(a, voter) }
    :: d_step { attempt[a].phase >= ACCEPTING && GRANTS(a, voter) -> accept(a, voter) }
    :: d_step { attempt[a].phase == ACCEPTING && GRANTS(a, voter) -> accept(a, voter); hear_accept(a, voter) }
    od
}

#define MAY_TRY_AGAIN (ATTEMPTS == 3 && attempt[2].phase == IDLE && member[0].life > 1)

proctype Site() {
end:
    do
    :: d_step {
        attempt[0].phase == IDLE && member[0].life == 1 ->
        for (i : 1 .. KEEPERS) { member[i].holds = 1 << X }
        propose(0, OWN_BALLOT(1), X)
    }
    :: d_step { attempt[1].phase == IDLE -> propose(1, BALLOT(1, 1, 1), EXCLUDED) }
    :: d_step { MAY_TRY_AGAIN -> propose(2, OWN_BALLOT(1), Y) }
    :: d_step { MAY_TRY_AGAIN -> propose(2, OWN_BALLOT(2), Y) }
    :: d_step {
        acknowledgements < KEEPERS && member[acknowledgements + 1].holds && HAS_DECISION ->
        acknowledgements++;
        check_saved()
    }
    od
}

init {
    byte m, other;
    atomic {
        for (m : 0 .. N - 1) {
            member[m].life = 1;
            run Faults(m);
            for (other : 0 .. ATTEMPTS - 1) { run Votes(other, m) }
            for (other : 0 .. N - 1) { run Joins(other, m) }
        }
        run Site()
    }
}
