/* However many disks are lost, and whenever, two rival votes never both get a certificate.

   Rival votes are two blocks in one view, or to finalize and to nullify it. agreement.pml needs no more of the seats than
   that they cast only one of the two. Four honest nodes have A, B, C and D seats. The FAULTY seats have signed everything,
   and are all that the colluders can hold.

   Each guard uses only what a node has received: declarations, answers and votes, of which any may be late or missing.

   A node may vote by the rules after it has declared, whatever it has copied: a skipped block can free its keys within
   the epoch, and it then has no old disk that voted there. */

#ifndef A
#define A 1
#define B 1
#define C 1
#define D 1
#define FAULTY 0
#endif
#ifndef RECKONED
#define RECKONED FAULTY  /* The seats that a node takes the colluders to hold, at most. */
#endif
#define SEATS (A + B + C + D + FAULTY)
#define QUORUM ((SEATS + (SEATS - 1) / 3) / 2 + 1)
#define NODES ((A > 0) | (B > 0) << 1 | (C > 0) << 2 | (D > 0) << 3)
#define SEATS_OF(set) (A * ((set) & 1) + B * ((set) >> 1 & 1) + C * ((set) >> 2 & 1) + D * ((set) >> 3 & 1))
#define SELF (1 << _pid)

byte voters[2];  /* Each is a set of nodes. */
byte by_rules[2];  /* Those of them that did not copy. */
byte declared;
bit freed;       /* Node 0, for a planted bug. */
byte named[4];   /* In each node's fullest answer. One that names fewer permits less. */

#define REMEMBERS ((NODES & ~declared & SELF) != 0)
#define IS_CERTIFIED(vote) (SEATS_OF(voters[vote]) + FAULTY >= QUORUM)

/* QuarantineGuard::need, copying_seats and vote_to_copy, for a node that takes `held` to be in quarantine. */
#ifdef COLLUDERS_NOT_COUNTED
#define ARE_FEW(held) (SEATS_OF(held) < QUORUM)
#else
#define ARE_FEW(held) (SEATS_OF(held) + RECKONED < QUORUM)
#endif
#if defined(NO_CENSUS)
#define ANSWERED(node, held) true
#else
#define ANSWERED(node, held) ((NODES & ~held) >> node & 1) == 0 || (held & ~named[node]) == 0
#endif
#define MAY_COPY(vote, held) \
  ((held & SELF) != 0 && !(_pid == 0 && freed) && (held & ~declared) == 0 && ARE_FEW(held) && (NODES & ~held & ~voters[vote]) == 0 && \
   (ANSWERED(0, held)) && (ANSWERED(1, held)) && (ANSWERED(2, held)) && (ANSWERED(3, held)))
#define ANY_OF_FOUR(vote, first) \
  (MAY_COPY(vote, (first)) || MAY_COPY(vote, (first + 1)) || MAY_COPY(vote, (first + 2)) || MAY_COPY(vote, (first + 3)))

inline cast(vote) {
  voters[vote] = voters[vote] | SELF;
  assert(!(IS_CERTIFIED(0) && IS_CERTIFIED(1)))
}

#define MAY_VOTE(vote) ((NODES & ~by_rules[1 - vote] & SELF) != 0)
inline vote_by_rules(vote) {
  by_rules[vote] = by_rules[vote] | SELF;
  cast(vote)
}

inline copy(vote) {
#ifdef WITNESS
  /* Must fail: a node with more than f seats gets to copy a vote that has no certificate without it. */
  assert(_pid != 0 || IS_CERTIFIED(vote));
#endif
  cast(vote)
}

active [4] proctype Node() {
end:
  do
  :: d_step { MAY_VOTE(0) -> vote_by_rules(0) }
  :: d_step { MAY_VOTE(1) -> vote_by_rules(1) }
  :: d_step { REMEMBERS -> named[_pid] = declared }
#ifdef FREED_SEAT_ANSWERS
  :: d_step { _pid == 0 && ((by_rules[0] | by_rules[1]) & SELF) == 0 -> freed = true }
  :: d_step { _pid == 0 && freed -> named[_pid] = declared & ~SELF }
#endif
  :: d_step { REMEMBERS -> declared = declared | SELF }  /* A further loss changes nothing here. */
  :: d_step { ANY_OF_FOUR(0, 0) -> copy(0) }
  :: d_step { ANY_OF_FOUR(0, 4) -> copy(0) }
  :: d_step { ANY_OF_FOUR(0, 8) -> copy(0) }
  :: d_step { ANY_OF_FOUR(0, 12) -> copy(0) }
  :: d_step { ANY_OF_FOUR(1, 0) -> copy(1) }
  :: d_step { ANY_OF_FOUR(1, 4) -> copy(1) }
  :: d_step { ANY_OF_FOUR(1, 8) -> copy(1) }
  :: d_step { ANY_OF_FOUR(1, 12) -> copy(1) }
  od
}
