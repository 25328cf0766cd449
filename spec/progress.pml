/* No run of one epoch ends in a state from which the honest seats cannot decide alone.

   In the first views anything goes: the faulty seat votes every way but only towards whom it likes, leaders propose
   anything, timers fire at any time and nodes restart. At any moment the network may turn calm. The faulty seat then
   falls silent, the others pass on their certificates, and timers fire only when nothing else can happen. The first
   honest leader of an untouched view must then get a block finalized. Here each seat has its own view and its own
   certificates, as in the code. */

#ifndef WILD_VIEWS
#define WILD_VIEWS 1
#endif
#define VIEWS (WILD_VIEWS + 2)  /* One more for a silent leader, and one for an honest one. */

#include "rules.pml"

byte sent[VIEWS * HONEST];   /* Also what the seat remembers: agreement.pml covers the difference. */
byte known[VIEWS * HONEST];  /* Certificates. */
byte proposal;               /* The honest leader's, as a vote to notarize. */
byte honest_view;            /* The view that an honest seat leads. Zero until the calm. */
byte timed_out;              /* In the calm, the views before this one have timed out. */

#define CALM (honest_view != 0)
#define AT(view, seat) ((view) * HONEST + (seat))
#define COUNT(table, view, vote) \
  (((table[AT(view, 0)] & (vote)) != 0) + ((table[AT(view, 1)] & (vote)) != 0) + ((table[AT(view, 2)] & (vote)) != 0))
#define KNOWS(view, vote) ((known[AT(view, seat)] & (vote)) != 0)
#define HAS_CAST(view, some) ((sent[AT(view, seat)] & (some)) != 0)
#define LATER(view, kinds) (view < VIEWS && KNOWS(view, kinds))
#define ABOVE(view, kinds) (LATER(view + 1, kinds) || LATER(view + 2, kinds) || LATER(view + 3, kinds))
#define IS_CURRENT (!KNOWS(view, 255) && !ABOVE(view, 255) && (view == 0 || KNOWS(view - 1, 255)))
#define IS_WILD (!CALM && view < WILD_VIEWS)
#define CAN_LEARN(vote) \
  (!KNOWS(view, vote) && (COUNT(known, view, vote) > 0 || COUNT(sent, view, vote) + (CALM -> 0 : FAULTY) >= QUORUM))
#define IS_NAMED(block) (block == 0 || view > 0 || COUNT(sent, 0, NOTARIZE(0)) > 0)  /* Block 0 came first. */
#define PROPOSED(block) ((IS_WILD && IS_NAMED(block)) || (CALM && view == honest_view && proposal == NOTARIZE(block)))
#define DECIDED (COUNT(sent, honest_view, FINALIZE(0)) >= QUORUM || COUNT(sent, honest_view, FINALIZE(1)) >= QUORUM)

/* Consensus::mandate: the highest notarized block that the leader knows, or any if every view was nullified. */
#define MANDATE(view, block, rest) \
  ((view) == 0 || KNOWS((view) - 1, NOTARIZE(block)) || \
   (!KNOWS((view) - 1, ANY_NOTARIZE) && KNOWS((view) - 1, NULLIFY) && (rest)))
#ifdef LEADER_IGNORES_MANDATE
#define MAY_PROPOSE(block) true
#else
#define MAY_PROPOSE(block) MANDATE(view, block, MANDATE(view - 1, block, MANDATE(view - 2, block, true)))
#endif
#define LEADS (CALM && view == honest_view && seat == 0 && proposal == 0 && IS_CURRENT)

#define ADD(table, vote) table[AT(view, seat)] = table[AT(view, seat)] | vote

active [VIEWS * HONEST] proctype Seat() {
  byte view = _pid / HONEST, seat = _pid % HONEST;
  do
  :: d_step { CAN_LEARN(NOTARIZE(0)) -> ADD(known, NOTARIZE(0)) }
  :: d_step { CAN_LEARN(NOTARIZE(1)) -> ADD(known, NOTARIZE(1)) }
  :: d_step { CAN_LEARN(NULLIFY) -> ADD(known, NULLIFY) }
  :: d_step { LEADS && MAY_PROPOSE(0) -> proposal = NOTARIZE(0) }
  :: d_step { LEADS && MAY_PROPOSE(1) -> proposal = NOTARIZE(1) }
  :: d_step { IS_CURRENT && PROPOSED(0) && MAY_NOTARIZE(view, 0) -> ADD(sent, NOTARIZE(0)) }
  :: d_step { IS_CURRENT && PROPOSED(1) && MAY_NOTARIZE(view, 1) -> ADD(sent, NOTARIZE(1)) }
  :: d_step { !ABOVE(view, ANY_NOTARIZE) && MAY_FINALIZE(view, 0) -> ADD(sent, FINALIZE(0)) }
  :: d_step { !ABOVE(view, ANY_NOTARIZE) && MAY_FINALIZE(view, 1) -> ADD(sent, FINALIZE(1)) }
  :: d_step { IS_CURRENT && (IS_WILD || view < timed_out) && MAY_NULLIFY(view) -> ADD(sent, NULLIFY) }
#ifdef CERTIFICATE_NOT_STORED
  :: d_step { IS_WILD && KNOWS(view, 255) -> known[AT(view, seat)] = 0 }
#endif
  od
}

active proctype Network() {
  if
  :: honest_view = WILD_VIEWS
  :: honest_view = WILD_VIEWS + 1
  fi;
  timeout -> timed_out = honest_view;
  timeout -> assert(DECIDED)
}
