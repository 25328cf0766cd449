/* One epoch never finalizes two blocks, whatever the leaders, the faulty seat, the network and crashes do.

   The faulty seat has signed every vote, and every leader has proposed both blocks. A seat may use any certificate
   that the votes sent so far allow, and may vote in any view that some seat can have reached. So it can do all that a
   node can, and more. */

#ifndef VIEWS
#define VIEWS 3
#endif

#include "rules.pml"

/* One honest seat's votes in one view. */
typedef Votes { byte memory; byte disk; byte sent };
Votes votes[VIEWS * HONEST];
byte finalized;  /* One bit for each block. */
hidden byte spare;

#define OF(view, seat) votes[(view) * HONEST + (seat)]
#define SENT(view, seat, vote) ((OF(view, seat).sent & (vote)) != 0)
#define KNOWS(view, vote) (SENT(view, 0, vote) + SENT(view, 1, vote) + SENT(view, 2, vote) + FAULTY >= QUORUM)
#define HAS_CAST(view, some) ((OF(view, seat).memory & (some)) != 0)
#define REACHED (view == 0 || KNOWS(view - 1, NULLIFY) || KNOWS(view - 1, NOTARIZE(0)) || KNOWS(view - 1, NOTARIZE(1)))
#define OWN OF(view, seat)

inline swap(left, right) { spare = left; left = right; right = spare }

inline order(first, second) {
  if
  :: OF(view, first).sent > OF(view, second).sent ->
     swap(OF(view, first).memory, OF(view, second).memory);
     swap(OF(view, first).disk, OF(view, second).disk);
     swap(OF(view, first).sent, OF(view, second).sent)
  :: else
  fi
}

inline restart() {
#ifdef VOTE_NOT_REMEMBERED
  OWN.memory = 0
#else
  OWN.memory = OWN.disk
#endif
}

/* A step of the driver: commit, then send. The power may fail before the commit. If it fails after it, the restarted
   node sends the vote from its journal, which is only a delay. */
inline cast(vote) {
  OWN.memory = OWN.memory | vote;
#ifdef SEND_BEFORE_SYNC
  OWN.sent = OWN.sent | vote;
#endif
  if
  :: OWN.disk = OWN.memory; OWN.sent = OWN.sent | OWN.disk
  :: restart()
  fi;
  d_step {
    finalized = finalized | KNOWS(view, FINALIZE(0)) | KNOWS(view, FINALIZE(1)) << 1;
    assert(finalized != 3);
#ifdef WITNESS
    /* Must fail: a block that was notarized can lose to another, in the last view. */
    assert(!(KNOWS(0, NOTARIZE(0)) && KNOWS(VIEWS - 1, FINALIZE(1))));
#endif
    /* No rule ties a seat's votes in one view to those in another, so within a view the seats are interchangeable. */
    order(0, 1); order(1, 2); order(0, 1)
  }
}

active [VIEWS * HONEST] proctype Seat() {
  byte view = _pid / HONEST, seat = _pid % HONEST;
end:
  do
  :: atomic { REACHED && MAY_NOTARIZE(view, 0) -> cast(NOTARIZE(0)) }
  :: atomic { REACHED && MAY_NOTARIZE(view, 1) -> cast(NOTARIZE(1)) }
  :: atomic { REACHED && MAY_NULLIFY(view) -> cast(NULLIFY) }
  :: atomic { MAY_FINALIZE(view, 0) -> cast(FINALIZE(0)) }
  :: atomic { MAY_FINALIZE(view, 1) -> cast(FINALIZE(1)) }
  :: d_step { OWN.memory != 0 -> restart() }
  od
}
