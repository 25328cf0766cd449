/* A restart replaces a stalled committee inside the same log, and no epoch gets two blocks.

   A state's *voices* are the stores that hold its electorate's tickets. The rules:

     gate      A committee decides an epoch only once 60% of the last state's voices have pledged for it. After a record it
               takes a quorum as that record did.
     pledge    A store pledges only for the epoch after its head, and for none below its floor.
     endorse   It endorses a record only if that continues its head, and the first epoch is above its floor and at least
               three past the head. That epoch becomes its floor. A record is valid with 60% of this state's voices, and
               60% of the last one's. A key that is in both electorates has one signature, which takes both tickets.
     excuse    A state may excuse some of the keys that are away. The next gate may take their pledges as given, and then counts
               no other that is away. They endorse there only once those that are not away would be 60% with those others.
     word      An operator may make a new store the voice of its keys, in its head's state and the last. That takes three
               facts: the old store has stopped for good, it did so before the open epoch closed, and it has neither
               endorsed nor followed a record since the last sealed epoch opened.

   Safety. Take a valid record, and an epoch that is past base + 1 and before its first. The endorsers and that epoch's
   pledgers would share an honest store. Had it pledged first, its head was past the base. Had it endorsed first, its floor
   was too high. So no such epoch is decided, and the old committee never gets to the record's epochs.

   The log is a tree of entries, indexed by epoch. A valid record is the entry just before its first epoch. A block stands
   for its beacon and verdict too. Each entry's committee decides one successor at any time, or never: it may be dead, or cut
   off and back later. The colluders have signed everything. Any store may learn of any entry at any time, or never.

   A record that follows others lists them as its earlier *attempts*. Whoever checks it believes those, with no proof of
   their own, so each must be the entry that its epoch already has. */

#ifndef LAST
#define LAST 6     /* The last epoch. */
#endif
#ifndef BLOCKS
#define BLOCKS 3   /* On all branches together. */
#endif
#ifndef RECORDS
#define RECORDS 2  /* Those that any honest store endorses. Two with the same base and first epoch differ in their draw. */
#endif
#ifndef TAKEOVERS
#define TAKEOVERS 0  /* Blocks that move key A's ticket between its two stores. */
#endif
#ifndef REKEYS
#define REKEYS 0  /* Blocks that give A a new key, on its other store. The old key has then departed. */
#endif
#ifndef EXCUSALS
#define EXCUSALS 0  /* Blocks that begin to excuse C, or cease to. */
#endif
#ifndef AWAY
#define AWAY 0  /* The groups that are then away, and not excused. */
#endif
#ifndef CHANGES
#define CHANGES 0  /* Blocks that change the electorate. */
#endif
#ifndef COLLUDERS
#define COLLUDERS 15
#endif
#ifndef QUORUM
#define QUORUM 60
#endif
#ifndef GAP
#define GAP 3
#endif

/* Three honest groups of relays, as bits, with their percentages in two electorates. In the first, B and C with the
   colluders are exactly a quorum, and C is 28% of the honest. In the second, A and the colluders are one. */
#define A 1
#define B 2
#define C 4
#define SHARE(keys, electorate) \
  ((electorate -> 46 : 40) * ((keys) & 1) + (electorate -> 18 : 21) * ((keys) >> 1 & 1) + (electorate -> 21 : 24) * ((keys) >> 2 & 1))
#define CARRIES(keys, electorate) (SHARE(keys, electorate) + (colluders_are_silent -> 0 : COLLUDERS) >= QUORUM)
#define FORMER_A 8  /* Among endorsers: A's key in the last electorate. */
#if defined(ONE_ELECTORATE)
#define CARRIES_THE_FORMER(keys, x) true
#elif defined(DEPARTED_LOSE_THEIR_PLACES)  /* 60% of the rest is enough. */
#define CARRIES_THE_FORMER(keys, x) (CARRIES((keys) & (B | C) | (keys) >> 3, entry[x].former_electorate) || \
                                     entry[x].key_is_new && ((keys) & C) != 0)
#else
#define CARRIES_THE_FORMER(keys, x) CARRIES((keys) & (B | C) | (keys) >> 3, entry[x].former_electorate)
#endif
#define IS_QUORUM(keys, x) (CARRIES(keys, entry[x].electorate) && CARRIES_THE_FORMER(keys, x))

/* These runs have a client, and end with calm(). */
#if defined(FORTY_PERCENT_DIE)
#define LIVING (B | C)
#define SILENT false
#elif defined(THE_EXCUSED_RETURN)  /* As 21% die. */
#define LIVING (A | C)
#define SILENT false
#elif defined(A_LOSES_ITS_DISK)
#define LIVING (A | B | C)
#define SILENT true
#elif defined(COLLUDERS_FALL_SILENT) || defined(COMMITTEE_IS_WHOLE)
#define LIVING (A | B)
#define SILENT true
#endif

/* Stores 0 to 2 are those of A, B and C. Store 3 has A's keys and remembers nothing: it is a new disk, a backup or a second
   machine. Store 0 may run on beside it. */
#if TAKEOVERS + REKEYS > 0 || defined(WORD)
#define STORES 4
#else
#define STORES 3
#endif
#define KEY(s) (1 << (s) % 3)

#define NONE 0
#define BLOCK 1
#define RECORD 2
#define ROOM (LAST + 6)  /* For the restart in calm(). */

typedef Entry {
  unsigned kind : 2;
  unsigned parent : 4;
  unsigned pledgers : 4;  /* For the next epoch. */
  bit is_continued;       /* Its committee has decided that epoch. */
  bit electorate;
  bit former_electorate;
  bit copy_has_ticket;
  bit copy_had_ticket;    /* In the last state. */
  bit key_is_new;
  bit excuses;
  bit excused;            /* The last state did. */
  unsigned attempt : 3    /* Its record, counted from 1. */
}
typedef Record {
  unsigned base : 4;      /* The entry that it continues. */
  unsigned first : 4;
  unsigned endorsers : 4;
  unsigned lists : 3      /* The record whose attempts come before its own, counted from 1. */
}

Entry entry[ROOM];
Record record[RECORDS + 1];
byte head[4], floor[4];  /* As synced. A crash leaves a store just these. */
byte blocks, records, takeovers, rekeys, excusals, changes;
byte client;             /* The block whose verdict it holds. */
bit colluders_are_silent, is_over;
bit has_word;            /* Store 3 then speaks wherever store 0 did, which is more than a node takes. */
byte old_base;           /* Of the last record that store 0 endorsed. Only its operator knows. */

/* What the assertions name. */
hidden byte forked, lost, stalled, unasked, misled, stranded, witnessed;
hidden byte i, j, top, line_end, listed;
hidden int line;

#define BY_WORD(s) (has_word && (s) == 3)
#ifdef WORD_WHILE_THE_OLD_RUNS
#define IS_GONE(s) false
#else
#define IS_GONE(s) (has_word && (s) == 0)
#endif
#define IS_VOICE(s, x) (KEY(s) != A || entry[x].copy_has_ticket == ((s) == 3) || BY_WORD(s))
#if defined(WORD_FOR_ONE_STATE)
#define WAS_VOICE(s, x) (KEY(s) != A || entry[x].copy_had_ticket == ((s) == 3))
#elif defined(DEPARTED_HAVE_NO_SAY)
#define WAS_VOICE(s, x) (KEY(s) != A || entry[x].copy_had_ticket == ((s) == 3) && !entry[x].key_is_new)
#elif defined(DEPARTED_NEED_NO_TICKET)
#define WAS_VOICE(s, x) (KEY(s) != A || entry[x].copy_had_ticket == ((s) == 3) || entry[x].key_is_new)
#else
#define WAS_VOICE(s, x) (KEY(s) != A || entry[x].copy_had_ticket == ((s) == 3) || BY_WORD(s))
#endif
#define MAY_ADOPT(s, x) (entry[x].kind != NONE && x >= head[s] && !IS_GONE(s))

#if defined(ANY_STORE_PLEDGES)
#define IS_PLEDGER(s, x) true
#elif defined(NEW_TICKET_PLEDGES)
#define IS_PLEDGER(s, x) IS_VOICE(s, x)
#elif defined(PLEDGE_TAKES_BOTH_TICKETS)
#define IS_PLEDGER(s, x) (IS_VOICE(s, x) && WAS_VOICE(s, x))
#else
#define IS_PLEDGER(s, x) WAS_VOICE(s, x)
#endif
#define EVERY_KEY(s) (KEY(s) == A -> A | FORMER_A : KEY(s))
#if defined(OLD_TICKET_PLEDGES_AFTER_A_RECORD)
#define AFTER_A_RECORD(s, x) (EVERY_KEY(s) * WAS_VOICE(s, x))
#elif defined(NEW_TICKET_PLEDGES_AFTER_A_RECORD)
#define AFTER_A_RECORD(s, x) (EVERY_KEY(s) * IS_VOICE(s, x))
#else
#define AFTER_A_RECORD(s, x) (KEY(s) == A -> KEYS_OF_A(s, x) : KEY(s))
#endif
#define PLEDGES_WITH(s, x) (entry[x].kind == RECORD -> AFTER_A_RECORD(s, x) : KEY(s) * IS_PLEDGER(s, x))
#if defined(PLEDGE_IGNORES_FLOOR)
#define MAY_PLEDGE(s, x) (MAY_ADOPT(s, x) && PLEDGES_WITH(s, x) != 0)
#elif defined(FLOOR_NEVER_ENDS)
#define MAY_PLEDGE(s, x) (MAY_ADOPT(s, x) && PLEDGES_WITH(s, x) != 0 && (floor[s] == 0 || x + 1 == floor[s]))
#else
#define MAY_PLEDGE(s, x) (MAY_ADOPT(s, x) && PLEDGES_WITH(s, x) != 0 && x + 1 >= floor[s])
#endif

/* The keys with which a store endorses, once it has seen the signatures of `others`. */
#if defined(EXCUSED_ENDORSE)
#define MUST_WAIT(s, x, others) false
#elif defined(EXCUSED_NEVER_ENDORSE)
#define MUST_WAIT(s, x, others) (KEY(s) == C && entry[x].excuses)
#else
#define MUST_WAIT(s, x, others) (KEY(s) == C && entry[x].excuses && !CARRIES((others) & (A | B) | AWAY, entry[x].electorate))
#endif
#if defined(ANY_STORE_ENDORSES)
#define HAS_BOTH_TICKETS(s, x) true
#elif defined(NEW_TICKET_ENDORSES)
#define HAS_BOTH_TICKETS(s, x) IS_VOICE(s, x)
#elif defined(OLD_TICKET_ENDORSES)
#define HAS_BOTH_TICKETS(s, x) WAS_VOICE(s, x)
#else
#define HAS_BOTH_TICKETS(s, x) (IS_VOICE(s, x) && WAS_VOICE(s, x))
#endif
#ifdef NEW_KEY_NEEDS_NO_TICKET
#define HAS_NEW_KEY(s, x) true
#else
#define HAS_NEW_KEY(s, x) IS_VOICE(s, x)
#endif
#define KEYS_OF_A(s, x) \
  (entry[x].key_is_new -> A * HAS_NEW_KEY(s, x) | FORMER_A * WAS_VOICE(s, x) : (A | FORMER_A) * HAS_BOTH_TICKETS(s, x))
#define SIGNS_WITH(s, x, others) (KEY(s) == A -> KEYS_OF_A(s, x) : KEY(s) * !MUST_WAIT(s, x, others))

/* Whether a record that lists the attempts of record `l` continues an entry. */
#if defined(ATTEMPTS_COMPARED_BY_EPOCH)
#define CONTINUES(l, x) (l == 0 -> entry[x].kind == BLOCK : record[l - 1].first - 1 == x)
#elif defined(ATTEMPTS_NOT_COMPARED)
#define CONTINUES(l, x) (l == entry[x].attempt || l != 0 && record[l - 1].base == x)
#else
#define CONTINUES(l, x) (l == entry[x].attempt)
#endif

#if defined(FLOOR_MAY_REPEAT)
#define IS_ABOVE_FLOOR(s, e) (e >= floor[s])
#elif defined(ONE_ENDORSEMENT_FOR_A_BASE)
#define IS_ABOVE_FLOOR(s, e) (head[s] + 1 >= floor[s] && e > floor[s])
#else
#define IS_ABOVE_FLOOR(s, e) (e > floor[s])
#endif
#ifdef BASE_MAY_BE_OLD
#define MAY_ENDORSE(s, x, e, others) \
  (entry[x].kind != NONE && SIGNS_WITH(s, x, others) != 0 && IS_ABOVE_FLOOR(s, e) && e >= x + GAP)
#else
#define MAY_ENDORSE(s, x, e, others) \
  (MAY_ADOPT(s, x) && SIGNS_WITH(s, x, others) != 0 && IS_ABOVE_FLOOR(s, e) && e >= x + GAP)
#endif

/* Who asks for an endorsement. Usually anyone may, at any time, which covers all three maintainers being hostile. */
#if defined(NOBODY_ACTS)  /* One hostile maintainer signs, and every timeout fires. */
#define COMMANDED false
#define SIGNERS 1
#define SAW_STALL true
#elif defined(NO_STALL)   /* Every maintainer signs, while the log runs. */
#define COMMANDED false
#define SIGNERS 3
#define SAW_STALL false
#else
#define COMMANDED true
#define SIGNERS 3
#define SAW_STALL true
#endif
#if defined(TIMEOUT_ENDORSES)
#define IS_ASKED (COMMANDED || SAW_STALL)
#elif defined(ONE_MAINTAINER_SUFFICES)
#define IS_ASKED (COMMANDED || (SIGNERS > 0 && SAW_STALL))
#elif defined(STALL_NOT_NEEDED)
#define IS_ASKED (COMMANDED || 2 * SIGNERS > 3)
#else
#define IS_ASKED (COMMANDED || (2 * SIGNERS > 3 && SAW_STALL))
#endif

#ifdef RECORD_EXCUSES
#define RECORD_HAS_PLEDGES(x) IS_QUORUM(entry[x].pledgers | C * entry[x].excuses, x)
#else
#define RECORD_HAS_PLEDGES(x) IS_QUORUM(entry[x].pledgers, x)
#endif
#ifdef AWAY_ADD_TO_THE_EXCUSED
#define WITH_EXCUSES(keys) ((keys) | C)
#else
#define WITH_EXCUSES(keys) ((keys) & (15 - AWAY) | C)
#endif
#define GATE_CARRIES(x, excuses, electorate) \
  (CARRIES(entry[x].pledgers, electorate) || excuses && CARRIES(WITH_EXCUSES(entry[x].pledgers), electorate))
#if defined(GATE_ASKS_THE_NEW_ELECTORATE)
#define BLOCK_HAS_PLEDGES(x) GATE_CARRIES(x, entry[x].excused, entry[x].electorate)
#elif defined(EXCUSED_AT_ONCE)
#define BLOCK_HAS_PLEDGES(x) GATE_CARRIES(x, entry[x].excuses, entry[x].former_electorate)
#else
#define BLOCK_HAS_PLEDGES(x) GATE_CARRIES(x, entry[x].excused, entry[x].former_electorate)
#endif
#define HAS_PLEDGES(x) (entry[x].kind == RECORD -> RECORD_HAS_PLEDGES(x) : BLOCK_HAS_PLEDGES(x))

#if defined(NO_GATE)
#define PASSES_GATE(x) true
#elif defined(NEW_COMMITTEE_SKIPS_GATE)
#define PASSES_GATE(x) (entry[x].kind == RECORD || HAS_PLEDGES(x))
#elif defined(HANDOVER_SKIPS_GATE)  /* With terms of two epochs. */
#define PASSES_GATE(x) (x % 2 == 1 || HAS_PLEDGES(x))
#else
#define PASSES_GATE(x) HAS_PLEDGES(x)
#endif
#define MAY_DECIDE(x) (entry[x].kind != NONE && !entry[x].is_continued && PASSES_GATE(x))

/* Sets `line` to an entry and its ancestors, as bits. */
inline find_line(tip) {
  line = 1;
  line_end = tip;
  do
  :: line_end > 0 -> line = line | 1 << line_end; line_end = entry[line_end].parent
  :: else -> break
  od;
  skip
}
#define IS_IN_LINE(x) ((line >> x & 1) == 1)

/* A node keeps and serves an orphan, which is a block beside its line, if it can check that from an entry in the line. */
#ifdef ORPHANS_DROPPED
#define IS_SERVED(x) IS_IN_LINE(x)
#else
#define IS_SERVED(x) IS_IN_LINE(entry[x].parent)
#endif

inline check_log() {
  top = 0;
  for (i : 1 .. ROOM - 1) {
    if
    :: entry[i].kind != NONE -> top = i
    :: else
    fi;
    for (j : entry[i].parent + 2 .. i) {
      /* Of the epochs that a record skips, only the first may have a block. */
      forked = entry[i].kind == RECORD && entry[j].kind == BLOCK;
      assert(!forked)
    }
  }
  find_line(top);
  for (i : 1 .. top) {
    lost = entry[i].kind == BLOCK && !IS_SERVED(i);
    assert(!lost);
#if defined(WITNESS)         /* A restarted log seals, and the stalled epoch was sealed unseen. */
    witnessed = entry[top].kind == BLOCK && entry[i].kind == BLOCK && !IS_IN_LINE(i);
#elif defined(WITNESS_TWICE) /* It seals between two restarts, and after them. */
    witnessed = entry[top].kind == BLOCK && entry[top - 1].kind == RECORD && entry[i].kind == RECORD && i < entry[top - 1].parent;
#elif defined(WITNESS_COPY)  /* A restored store has endorsed a valid record. */
    witnessed = entry[i].kind == RECORD && floor[3] == i + 1 && floor[0] == 0 && floor[1] == 0;
#elif defined(WITNESS_ATTEMPTS) /* It seals after a record that lists two attempts. */
    witnessed = entry[i].kind == BLOCK && entry[i - 1].kind == RECORD && record[entry[i - 1].attempt - 1].lists != 0;
#elif defined(WITNESS_DEPARTED) /* A departed key and its successor, on two stores, have made a record valid. */
    witnessed = entry[i].kind == RECORD && entry[i].key_is_new && floor[0] == i + 1 && floor[3] == i + 1 && floor[1] == 0;
#endif
    assert(!witnessed)
  }
  skip
}

inline append(at, new_kind, from) {
  forked = entry[at].kind != NONE;
  assert(!forked);
  entry[at].kind = new_kind;
  entry[at].parent = from;
  entry[at].electorate = entry[from].electorate;
  entry[at].former_electorate = entry[from].former_electorate;
  entry[at].copy_has_ticket = entry[from].copy_has_ticket;
  entry[at].copy_had_ticket = entry[from].copy_had_ticket;
  entry[at].key_is_new = entry[from].key_is_new;
  entry[at].excuses = entry[from].excuses
}

#define USUAL 0
#define TAKEOVER 1
#define REKEY 2
#define EXCUSAL 3
#define CHANGE 4
inline decide(x, how) {
  append(x + 1, BLOCK, x);
  entry[x].is_continued = true;
  entry[x].pledgers = 0;
  entry[x + 1].former_electorate = entry[x].electorate;
  entry[x + 1].electorate = entry[x].electorate ^ (how == CHANGE);
  entry[x + 1].copy_had_ticket = entry[x].copy_has_ticket;
  entry[x + 1].copy_has_ticket = entry[x].copy_has_ticket ^ (how == TAKEOVER || how == REKEY);
  entry[x + 1].key_is_new = how == REKEY;
  entry[x + 1].excused = entry[x].excuses;
  entry[x + 1].excuses = entry[x].excuses ^ (how == EXCUSAL);
  takeovers = takeovers + (how == TAKEOVER);
  rekeys = rekeys + (how == REKEY);
  excusals = excusals + (how == EXCUSAL);
  changes = changes + (how == CHANGE);
  blocks++
}

inline pledge(s, x) {
#ifndef PLEDGE_BEFORE_SYNC  /* The store then crashes. */
  head[s] = x;
#endif
  entry[x].pledgers = entry[x].pledgers | PLEDGES_WITH(s, x)
}

inline endorse(s, r) {
#if defined(NOBODY_ACTS) || defined(NO_STALL)
  unasked = true;
  assert(!unasked);
#endif
  head[s] = record[r].base;
#ifdef WORD
  old_base = (s == 0 -> record[r].base : old_base);
#endif
#ifndef ENDORSE_BEFORE_SYNC  /* The store then crashes. */
  floor[s] = record[r].first;
#endif
  if
  :: !IS_QUORUM(record[r].endorsers, record[r].base) &&
     IS_QUORUM(record[r].endorsers | SIGNS_WITH(s, record[r].base, record[r].endorsers), record[r].base) ->
     append(record[r].first - 1, RECORD, record[r].base);
     entry[record[r].first - 1].attempt = r + 1;
     listed = record[r].lists;
     do
     :: listed != 0 ->
        forked = entry[record[listed - 1].first - 1].kind != NONE && entry[record[listed - 1].first - 1].attempt != listed;
        assert(!forked);
        listed = record[listed - 1].lists
     :: else -> break
     od
  :: else
  fi;
  record[r].endorsers = record[r].endorsers | SIGNS_WITH(s, record[r].base, record[r].endorsers)
}

inline propose(x, e) {
  record[records].base = x;
  record[records].first = e;
  record[records].lists = entry[x].attempt;
  records++
}

/* Store 0 stops here, and store 3 gets the word in the epoch after `x`, if the facts allow it. */
hidden byte opening, is_true;
inline give_word(x) {
  opening = x;  /* The entry that opened the last sealed epoch. */
  do
  :: entry[opening].kind == RECORD -> opening = entry[opening].parent
  :: else -> break
  od;
#ifndef WORD_FORGETS_THE_LAST_EPOCH
  opening = entry[opening].parent;
#endif
  find_line(head[0]);
  is_true = true;
#ifndef WORD_AFTER_THE_CLOSE
  is_true = !(IS_IN_LINE(x + 1) && entry[x + 1].kind == BLOCK);
#endif
#ifndef WORD_OF_AN_ENDORSER
  is_true = is_true && (floor[0] == 0 || old_base < opening);
#endif
#ifndef WORD_OF_A_FOLLOWER
  for (i : 1 .. ROOM - 1) {
    is_true = is_true && !(IS_IN_LINE(i) && entry[i].kind == RECORD && entry[i].parent >= opening)
  }
#endif
  if
  :: is_true -> has_word = true; head[3] = x; old_base = 0
  :: else
  fi
}

/* A client checks entries forward from the one before its verdict, since that verdict may be an orphan's. */
#ifdef CLIENT_FORGETS_FORMER_COMMITTEE
#define ANCHOR client
#else
#define ANCHOR entry[client].parent
#endif
#ifdef CLIENT_GOES_BACK
#define IS_NEWER(x) true
#else
#define IS_NEWER(x) (x > client)
#endif

inline offer_to_client(x) {
  find_line(x);
  if
  :: IS_IN_LINE(ANCHOR) && IS_NEWER(x) -> misled = x < client; assert(!misled); client = x
  :: else
  fi
}

/* From any state: the LIVING hear each other, a person gives one command, and the new committee works. They must seal two
   epochs, of which the second is measured, and the client must follow. */
#define IS_LIVING(s) ((KEY(s) & (LIVING)) != 0)
hidden byte store, base, first, epoch;
inline calm() {
  colluders_are_silent = SILENT;
  base = 0;
  first = 0;
  for (store : 0 .. STORES - 1) {
    base = (IS_LIVING(store) && head[store] > base -> head[store] : base);
    first = (IS_LIVING(store) && floor[store] >= first -> floor[store] + 1 : first)
  }
  first = (base + GAP > first -> base + GAP : first);
  propose(base, first);
  for (store : 0 .. STORES - 1) {
    if
    :: IS_LIVING(store) && MAY_ENDORSE(store, base, first, record[records - 1].endorsers) -> endorse(store, records - 1)
    :: else
    fi
  }
  for (epoch : first - 1 .. first) {
    for (store : 0 .. STORES - 1) {
      if
      :: IS_LIVING(store) && MAY_PLEDGE(store, epoch) -> pledge(store, epoch)
      :: else
      fi
    }
    stalled = !MAY_DECIDE(epoch);
    assert(!stalled);
    decide(epoch, USUAL)
  }
  check_log();
  offer_to_client(first + 1);
  stranded = client != first + 1;
  assert(!stranded)
}

/* From any state in which nobody has endorsed: the LIVING pledge, and the log goes on with no command. */
inline carry_on() {
  colluders_are_silent = SILENT;
#ifdef A_LOSES_ITS_DISK
  give_word(blocks);
#endif
  for (store : 0 .. STORES - 1) {
    if
    :: IS_LIVING(store) && MAY_PLEDGE(store, blocks) -> pledge(store, blocks)
    :: else
    fi
  }
  stalled = !MAY_DECIDE(blocks);
  assert(!stalled)
}

/* Whatever has its quorum gets no more signatures here, since those would only bind their signers. */
#define WANTS_PLEDGES(x) (!entry[x].is_continued && !HAS_PLEDGES(x))
#define WANTS_ENDORSEMENTS(r) (r < records && record[r].base == X && !IS_QUORUM(record[r].endorsers, X))

#define X (_pid % LAST)  /* Each process acts on one entry. */

inline act(s) {
  if
  :: d_step { MAY_PLEDGE(s, X) && WANTS_PLEDGES(X) && blocks < BLOCKS -> pledge(s, X) }
  :: atomic {
       records < RECORDS && IS_ASKED && MAY_ENDORSE(s, X, LAST, 0) -> propose(X, LAST);
       do
       :: MAY_ENDORSE(s, X, record[records - 1].first - 1, 0) -> record[records - 1].first--
       :: break
       od;
       if  /* The proposer may list any attempts. */
       :: skip
       :: records > 1 && CONTINUES(1, X) -> record[records - 1].lists = 1
       :: records > 2 && CONTINUES(2, X) -> record[records - 1].lists = 2
       fi;
       d_step { endorse(s, records - 1) }
     }
  :: d_step { WANTS_ENDORSEMENTS(0) && MAY_ENDORSE(s, X, record[0].first, record[0].endorsers) -> endorse(s, 0) }
  :: d_step { WANTS_ENDORSEMENTS(1) && MAY_ENDORSE(s, X, record[1].first, record[1].endorsers) -> endorse(s, 1) }
#if RECORDS > 2
  :: d_step { WANTS_ENDORSEMENTS(2) && MAY_ENDORSE(s, X, record[2].first, record[2].endorsers) -> endorse(s, 2) }
#endif
  fi
}

active [LAST * STORES] proctype Store() provided (!is_over) {
end:
  do
  :: act(_pid / LAST)
  od
}

active [LAST] proctype Committee() provided (!is_over) {
end:
  do
  :: d_step { MAY_DECIDE(X) && blocks < BLOCKS -> decide(X, USUAL) }
  :: d_step { MAY_DECIDE(X) && blocks < BLOCKS && takeovers < TAKEOVERS -> decide(X, TAKEOVER) }
  :: d_step { MAY_DECIDE(X) && blocks < BLOCKS && rekeys < REKEYS -> decide(X, REKEY) }
  :: d_step { MAY_DECIDE(X) && blocks < BLOCKS && excusals < EXCUSALS -> decide(X, EXCUSAL) }
  :: d_step { MAY_DECIDE(X) && blocks < BLOCKS && changes < CHANGES -> decide(X, CHANGE) }
#ifdef WORD
  :: d_step { !has_word && MAY_ADOPT(3, X) -> give_word(X) }
#endif
#ifdef LIVING
  :: d_step { entry[X].kind == BLOCK && X != client -> offer_to_client(X) }
#endif
  od
}

active proctype Observer() provided (!is_over) {
  entry[0].kind = BLOCK;
end:
  do
  :: d_step { check_log() }
#ifdef CLIENT_COUNTS_NO_ENDORSEMENTS
  :: d_step { records > 0 -> misled = !IS_QUORUM(record[0].endorsers, record[0].base); assert(!misled) }
#endif
#if defined(COMMITTEE_IS_WHOLE) || defined(A_LOSES_ITS_DISK)
  :: d_step { records == 0 -> carry_on(); is_over = true }
#elif defined(LIVING)
  :: d_step { calm(); is_over = true }
#endif
  od
}
