/*
 * The members of one cell, with one slot, as they restart and lose their disks. cell.pml and seal.pml build on it.
 * It follows src/skerry/cell/{memory,tally,voter,member}.py; the inlines have the names of the functions there.
 *
 * There are no channels. A request, once sent, may reach any member at any later time, any number of times, or never.
 * The member votes and writes its disk in one step, and the vote either enters the tally or is lost. A tally never
 * expires, so a vote in it stands for one that is still in flight while its voter loses the disk that held it.
 *
 * Assumed: at most LOST members at a time are back with an empty or old disk and have not yet caught up.
 */

#ifndef N
#define N 4
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#define LOST 1                        /* lost_disks_survived(N) */
#define MAJORITY (N / 2 + 1)
#define BLOCKING (N - MAJORITY + 1)

#define NONE 0

#define IDLE 0
#define PREPARING 1
#define ACCEPTING 2
#define DONE 3

/* Ballots are ordered by round, site and life. */
#define BALLOT(round, site, life) (32 * (round) + 16 * (site) + (life))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A life is 8 x its number + its nonce. Zero is the first, with which every member has caught up at the outset. */
#define NUMBER(life) ((life) / 8 + 1)

typedef Memory { byte lives[N]; byte promised; byte ballot; byte value };

/* `voted` is 0 before a member's vote, and then 1 + the number of the life that it came from (0 if not caught up). */
typedef Tally { byte voted[N]; byte newest[N] };

typedef Member {
    Memory memory;
    byte life;      /* its number; 0 until it has caught up */
    byte claim;     /* the life that it is asking for */
    byte nonce;
    Tally tally;    /* of its Join */
    Memory heard;   /* in that tally's votes */
    bool forgetful;
    byte holds      /* a bit for each value whose bytes it has */
};

typedef Attempt { byte phase; byte ballot; byte value; byte rival; byte cells; Tally tally };

Member member[N];
Attempt attempt[3];
byte restarts, restarted, forgetful, decided;
hidden byte i, sound, doubtful;

inline clear(votes) {
    for (i : 0 .. N - 1) { votes.voted[i] = 0; votes.newest[i] = 0 }
}

inline forget_slot(disk) { disk.promised = 0; disk.ballot = 0; disk.value = NONE }

inline forget_lives(disk) {
    for (i : 0 .. N - 1) { disk.lives[i] = 0 }
}

inline absorb(into, from) {
    for (i : 0 .. N - 1) {
        into.lives[i] = (NUMBER(from.lives[i]) > NUMBER(into.lives[i]) -> from.lives[i] : into.lives[i])
    }
    into.promised = MAX(into.promised, from.promised);
    into.value = (from.ballot > into.ballot -> from.value : into.value);
    into.ballot = MAX(into.ballot, from.ballot)
}

/* Add a vote with its crash vector, and count the votes. */
inline add(votes, voter) {
    votes.voted[voter] = 1 + member[voter].life;
    sound = 0;
    doubtful = 0;
    for (i : 0 .. N - 1) {
#ifndef NO_CRASH_VECTORS
        votes.newest[i] = MAX(votes.newest[i], NUMBER(member[voter].memory.lives[i]) - 1);
#endif
        sound = sound + (votes.voted[i] > 1 + votes.newest[i]);
        doubtful = doubtful + (votes.voted[i] == 1)
    }
}

#ifdef VOTE_BEFORE_CATCHING_UP
#define CAUGHT_UP_AT_ONCE 1
#else
#define CAUGHT_UP_AT_ONCE 0
#endif
#ifdef TRUST_RESTARTED_MEMBERS
#define DISCOUNT 0
#else
#define DISCOUNT LOST
#endif

inline begin_join(m) {
    member[m].claim = 8 * NUMBER(member[m].memory.lives[m]) + member[m].nonce;
    clear(member[m].tally);
    forget_lives(member[m].heard);
    forget_slot(member[m].heard)
}

inline restart(m) {
    restarts++;
    restarted = MAX(restarted, m);
    member[m].life = CAUGHT_UP_AT_ONCE;
    member[m].nonce = restarts;
    begin_join(m)
}

inline lose_disk(m) {
    forgetful = forgetful + !member[m].forgetful;
    member[m].forgetful = true;
    member[m].holds = 0
}

inline join(m, voter) {
    if
    :: NUMBER(member[m].claim) > NUMBER(member[voter].memory.lives[m]) ->
        member[voter].memory.lives[m] = member[m].claim
    :: else
    fi
}

inline hear_join(m, voter) {
    absorb(member[m].heard, member[voter].memory);
#ifdef CATCH_UP_WITHOUT_THE_SLOT
    forget_slot(member[m].heard);
#endif
    if
    :: member[voter].memory.lives[m] != member[m].claim ->  /* refused: try a higher number */
        absorb(member[m].memory, member[m].heard);
        begin_join(m)
    :: else ->
        add(member[m].tally, voter);
        if
        :: sound + (doubtful > DISCOUNT -> doubtful - DISCOUNT : 0) >= BLOCKING ->
            absorb(member[m].memory, member[m].heard);
            member[m].life = NUMBER(member[m].claim);
            forgetful = forgetful - member[m].forgetful;
            member[m].forgetful = false;
            begin_join(m);
            member[m].claim = 0;
            member[m].nonce = 0
        :: else
        fi
    fi
}

inline propose(a, with_ballot, with_value) {
    attempt[a].phase = PREPARING;
    attempt[a].ballot = with_ballot;
    attempt[a].value = with_value
}

inline adopt(a, disk) {
#ifndef IGNORE_ACCEPTED
    attempt[a].value = (disk.ballot > attempt[a].rival -> disk.value : attempt[a].value);
    attempt[a].rival = MAX(attempt[a].rival, disk.ballot)
#else
    skip
#endif
}

#define GRANTS(a, voter) (member[voter].life && member[voter].memory.promised <= attempt[a].ballot)

inline prepare(a, voter) { member[voter].memory.promised = attempt[a].ballot }

inline accept(a, voter) {
    prepare(a, voter);
    member[voter].memory.ballot = attempt[a].ballot;
    member[voter].memory.value = attempt[a].value
}

proctype Joins(byte m; byte voter) {
end:
    do
    :: d_step { !member[m].life -> join(m, voter) }
    :: d_step { !member[m].life -> join(m, voter); hear_join(m, voter) }
    od
}

/* Members 1 and up are alike, so it is enough to restart them for the first time in order. */
#define MAY_RESTART(m) (restarts < RESTARTS && m <= restarted + 1)
#define MAY_FORGET(m) (MAY_RESTART(m) && (forgetful < LOST || member[m].forgetful))

proctype Faults(byte m) {
end:
    do
    :: d_step { MAY_RESTART(m) -> restart(m) }
    :: d_step { MAY_FORGET(m) -> lose_disk(m); forget_slot(member[m].memory); forget_lives(member[m].memory); restart(m) }
    :: d_step { MAY_FORGET(m) -> lose_disk(m); forget_slot(member[m].memory); restart(m) }
    :: d_step { MAY_FORGET(m) -> lose_disk(m); member[m].memory.promised = member[m].memory.ballot; restart(m) }
    od
}
