/* The log never forks across epochs, handovers, restarts and skipping. tickets.pml has lost disks.

   Four honest relays and a faulty one fill four seats. What agreement.pml shows is taken as given: while a seat keeps
   its journal it backs one block an epoch, and a block is final once a quorum backs it.

   A first fork would be in some one epoch. So votes are followed only in WATCHED, and the check is run for each choice
   of it. Every other epoch has one block, which may become final as soon as a node has opened the epoch. */

#ifndef WATCHED
#define WATCHED 2
#endif
#define FAULTY 1  /* It has a seat in every committee, and backs every block. */
#define EPOCHS (WATCHED + 1)
#define TERM_EPOCHS 2
#define NODES 4
#define QUORUM 3

/* A committee is a set of nodes. One rests in each term. */
#define FIRST_COMMITTEE 7
#define SECOND_COMMITTEE 14
#define COMMITTEE_OF(epoch) ((epoch) / TERM_EPOCHS % 2 == 0 -> FIRST_COMMITTEE : SECOND_COMMITTEE)

typedef Disk {
  byte epoch;       /* Head::epoch. */
  byte committee = FIRST_COMMITTEE;  /* From the stored state. */
  bit voted         /* The open epoch's journal. */
};
Disk disks[NODES];

byte backers[2];          /* For each of the watched epoch's blocks: the nodes whose votes are out. */
byte decided;             /* Those of them that some node has taken as final. */
bit made[EPOCHS * 2];     /* Whether the block exists. */

#define DISK disks[_pid]
#define BLOCK(epoch, block) (2 * (epoch) + (block))
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_FINAL(epoch, block, committee) \
  (epoch == WATCHED -> SIZE(backers[block] & committee) + FAULTY >= QUORUM : made[BLOCK(epoch, block)])
#define SITS (DISK.epoch == WATCHED && (DISK.committee >> _pid & 1))
#define MAY_VOTE (SITS && !DISK.voted)
#define CAN_SEAL(block) (DISK.epoch < EPOCHS && IS_FINAL(DISK.epoch, block, DISK.committee))
#define HAS_DECISION(epoch) (IS_FINAL(epoch, 0, COMMITTEE_OF(epoch)) || IS_FINAL(epoch, 1, COMMITTEE_OF(epoch)))

inline make(block) {
  made[BLOCK(DISK.epoch, block)] = true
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
#ifdef WITNESS
  /* Must fail: the watched epoch can be sealed. */
  assert(DISK.epoch != WATCHED);
#endif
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

/* A restart changes nothing that is modelled here, since all of it is on the disk. */
active [NODES] proctype Node() {
end:
  do
  :: atomic { MAY_VOTE -> vote(0) }
  :: atomic { MAY_VOTE && backers[0] != 0 -> vote(1) }  /* Block 0 is whichever came first. */
  :: atomic { DISK.epoch < EPOCHS && DISK.epoch != WATCHED && !made[BLOCK(DISK.epoch, 0)] -> make(0) }
  :: d_step { CAN_SEAL(0) -> seal(0) }
  :: d_step { CAN_SEAL(1) -> seal(1) }
  :: d_step { DISK.epoch + 1 < EPOCHS && HAS_DECISION(DISK.epoch + 1) -> skip_epoch() }
  od
}
