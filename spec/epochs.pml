/* The log never forks across epochs, handovers, restarts, skipping, and lost or restored disks.

   Four honest relays and a faulty one fill four seats. What agreement.pml shows is taken as given: while a seat keeps
   its journal it backs one block an epoch, and a block is final once a quorum backs it.

   A first fork would be in some one epoch. So votes are followed only in WATCHED, and the check is run for each choice
   of it. Every other epoch has one block, which may become final as soon as a node has opened the epoch. */

#ifndef WATCHED
#define WATCHED 2
#endif
#ifndef LOSSES
#define LOSSES 2
#endif
#ifndef FAULTY
#define FAULTY 1  /* It has a seat in every committee, and backs every block. */
#endif
#define EPOCHS (WATCHED + 1)  /* Only a lost disk brings a node back from a later one. */
#define TERM_EPOCHS 2
#define NODES 4
#define QUORUM 3

/* A committee is a set of nodes. Without a faulty seat all four nodes sit. Otherwise one rests in each term. */
#if FAULTY
#define FIRST_COMMITTEE 7
#define SECOND_COMMITTEE 14
#else
#define FIRST_COMMITTEE 15
#define SECOND_COMMITTEE 15
#endif
#define COMMITTEE_OF(epoch) ((epoch) / TERM_EPOCHS % 2 == 0 -> FIRST_COMMITTEE : SECOND_COMMITTEE)

typedef Disk {
  byte epoch;       /* Head::epoch. */
  byte committee = FIRST_COMMITTEE;  /* From the stored state. */
  bit voted;        /* The open epoch's journal. */
  byte nonce        /* Of the quarantine; zero outside one. */
};
Disk disks[NODES];

byte backers[2];          /* For each of the watched epoch's blocks: the nodes whose votes are out. */
byte decided;             /* Those of them that some node has taken as final. */
bit made[EPOCHS * 2];     /* Whether the block exists. */
byte nonces[EPOCHS * 2];  /* Those that it holds. */
byte drawn;               /* The nonces that exist so far, one bit each. */
byte declared;            /* The members that have signed a nonce in the watched epoch. */
byte losses;

#define DISK disks[_pid]
#define BLOCK(epoch, block) (2 * (epoch) + (block))
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_FINAL(epoch, block, committee) \
  (epoch == WATCHED -> SIZE(backers[block] & committee) + FAULTY >= QUORUM : made[BLOCK(epoch, block)])
#define SITS (DISK.epoch == WATCHED && (DISK.committee >> _pid & 1))
#define MAY_VOTE (SITS && !DISK.voted && DISK.nonce == 0)

/* QuarantineGuard::vote_to_copy, whichever nonces the node has seen, and whether or not it is needed. The faulty seat obliges.
   The census, which only forbids more, is left to census.pml. */
#define MISSING(block) (DISK.committee & ~backers[block] | 1 << _pid)
#if defined(QUORUM_MAY_FORGET)
#define FEW(block) true
#elif defined(COLLUDERS_NOT_COUNTED)
#define FEW(block) (SIZE(MISSING(block)) < QUORUM)
#else
#define FEW(block) (SIZE(MISSING(block)) + FAULTY < QUORUM)
#endif
#define MAY_FOLLOW(block) (SITS && DISK.nonce != 0 && (MISSING(block) & ~declared) == 0 && FEW(block))
#define CAN_SEAL(block) (DISK.epoch < EPOCHS && IS_FINAL(DISK.epoch, block, DISK.committee))
#define HAS_DECISION(epoch) (IS_FINAL(epoch, 0, COMMITTEE_OF(epoch)) || IS_FINAL(epoch, 1, COMMITTEE_OF(epoch)))

/* Any nonce may come too late for a block, but a leader cannot put in one that has not been drawn. */
inline make(block) {
  if
  :: !made[BLOCK(DISK.epoch, block)] ->
     made[BLOCK(DISK.epoch, block)] = true;
     if
     :: nonces[BLOCK(DISK.epoch, block)] = drawn
     :: nonces[BLOCK(DISK.epoch, block)] = drawn & 1
     :: nonces[BLOCK(DISK.epoch, block)] = drawn & 2
     :: nonces[BLOCK(DISK.epoch, block)] = 0
     fi
  :: else
  fi
}

inline vote(block) {
  make(block);
  backers[block] = backers[block] | 1 << _pid;
  DISK.voted = true
}

/* OpenEpoch::commit_seal, in one commit. */
inline seal(block) {
  decided = decided | (DISK.epoch == WATCHED) << block;
  assert(decided != 3);
  if
  :: (nonces[BLOCK(DISK.epoch, block)] & DISK.nonce) != 0 ->
#ifdef WITNESS
     /* Must fail: a quarantine can end in time for the node to vote again. */
     assert(DISK.epoch == WATCHED);
#endif
     DISK.nonce = 0
  :: else
  fi;
  DISK.epoch++;
  DISK.voted = false;
  if
  :: DISK.epoch % TERM_EPOCHS == 0 -> DISK.committee = COMMITTEE_OF(DISK.epoch)
  :: else
  fi
}

/* StateSync: on to an epoch that has a decision, without seeing the block before. Longer skips are several of these. */
inline skip_epoch() {
  DISK.epoch++;
  DISK.voted = false;
#ifndef SKIP_KEEPS_COMMITTEE
  DISK.committee = COMMITTEE_OF(DISK.epoch)
#endif
}

/* MissedRelease: a block that was skipped frees the node within an epoch. Others still take it to be in quarantine if
   it has declared, and it votes by the rules as if it had copied nothing. To be freed before the watched epoch is
   the same as at its start. */
#define HOLDS_NONCE(earlier, block) ((nonces[BLOCK(earlier, block)] & DISK.nonce) != 0)
#ifdef FREED_BY_OPEN_EPOCH
#define FREES(earlier) (earlier == WATCHED && HOLDS_NONCE(earlier, 1))
#else
#define FREES(earlier) (earlier < WATCHED && HOLDS_NONCE(earlier, 0))
#endif
inline free_by_skipped_block() {
#ifdef WITNESS_FREED
  /* Must fail: that can happen to a node that has declared, and has copied a vote. */
  assert(!DISK.voted);
#endif
  DISK.nonce = 0;
  DISK.voted = false
}

/* prepare_store with Origin::kRecovered, on an empty store or on a backup from any earlier moment. */
inline lose_disk() {
  do
  :: DISK.epoch > 0 -> DISK.epoch--
  :: break
  od;
  DISK.committee = COMMITTEE_OF(DISK.epoch);
  DISK.voted = false;
#if defined(NONCE_REUSED)
  DISK.nonce = 1;
#elif !defined(NO_QUARANTINE)
  DISK.nonce = 1 << losses;
#endif
  drawn = drawn | DISK.nonce;
  losses++
}

/* A restart changes nothing that is modelled here, since all of it is on the disk. */
active [NODES] proctype Node() {
end:
  do
  :: atomic { MAY_VOTE -> vote(0) }
  :: atomic { MAY_VOTE && backers[0] != 0 -> vote(1) }  /* Block 0 is whichever came first. */
  :: d_step { SITS && DISK.nonce != 0 -> declared = declared | 1 << _pid }
  :: atomic { MAY_FOLLOW(0) -> vote(0) }
  :: atomic { MAY_FOLLOW(1) -> vote(1) }
  :: atomic { DISK.epoch < EPOCHS && DISK.epoch != WATCHED && !made[BLOCK(DISK.epoch, 0)] -> make(0) }
  :: d_step { CAN_SEAL(0) -> seal(0) }
  :: d_step { CAN_SEAL(1) -> seal(1) }
  :: d_step { DISK.epoch + 1 < EPOCHS && HAS_DECISION(DISK.epoch + 1) -> skip_epoch() }
  :: d_step { SITS && (FREES(0) || FREES(1) || FREES(2) || FREES(3)) -> free_by_skipped_block() }
  :: atomic { losses < LOSSES -> lose_disk() }
  od
}
