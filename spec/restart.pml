/* A restart replaces a stalled committee inside the same log, and no epoch gets two blocks.

   A quorum here is 60% of each of the log's last two electorates. The rules:

     gate      A committee decides an epoch only once a quorum has pledged for it.
     pledge    A store pledges only for the epoch after its head, and for none below its floor.
     endorse   It endorses a record only if the base is its head, and the first epoch is above its floor and at least
               three past the base. That epoch becomes its floor. A record that a quorum endorses is valid.
     speak     It does either only if it has held its key's ticket since before its head's epoch began.

   Safety. Take a valid record, and an epoch that is past base + 1 and before its first. The endorsers and that epoch's
   pledgers would share an honest store. Had it pledged first, its head was past the base. Had it endorsed first, its floor
   was too high. So no such epoch is decided, and the old committee never gets to the record's epochs.

   The log is a tree of entries, indexed by epoch. A valid record is the entry just before its first epoch. A block stands
   for its beacon and verdict too. Each entry's committee decides one successor at any time, or never: it may be dead, or cut
   off and back later. The colluders have signed everything. Any store may learn of any entry at any time, or never. */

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
#ifdef ONE_ELECTORATE
#define IS_QUORUM(keys, x) CARRIES(keys, entry[x].electorate)
#else
#define IS_QUORUM(keys, x) (CARRIES(keys, entry[x].electorate) && CARRIES(keys, entry[x].former_electorate))
#endif

/* These runs have a client, and end with calm(). */
#if defined(FORTY_PERCENT_DIE)
#define LIVING (B | C)
#define SILENT false
#elif defined(COLLUDERS_FALL_SILENT)
#define LIVING (A | B)
#define SILENT true
#endif

/* Stores 0 to 2 are those of A, B and C. Store 3 has A's key and remembers nothing: it is a new disk, a backup or a second
   machine. Store 0 may run on beside it. */
#if TAKEOVERS > 0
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
  unsigned pledgers : 3;  /* For the next epoch. */
  bit is_continued;       /* Its committee has decided that epoch. */
  bit electorate;
  bit former_electorate;
  bit copy_has_ticket;
  bit ticket_is_new       /* This block named it. */
}
typedef Record {
  unsigned base : 4;
  unsigned first : 4;
  unsigned endorsers : 3
}

Entry entry[ROOM];
Record record[RECORDS + 1];
byte head[4], floor[4];  /* As synced. A crash leaves a store just these. */
byte blocks, records, takeovers, changes;
byte client;             /* The block whose verdict it holds. */
bit colluders_are_silent, is_over;

/* What the assertions name. */
hidden byte forked, lost, stalled, unasked, misled, stranded, witnessed;
hidden byte i, j, top, line_end;
hidden int line;

#define HOLDS_TICKET(s, x) (KEY(s) != A || entry[x].copy_has_ticket == ((s) == 3))
#ifdef NEW_TICKET_SPEAKS
#define SPEAKS(s, x) HOLDS_TICKET(s, x)
#else
#define SPEAKS(s, x) (HOLDS_TICKET(s, x) && (KEY(s) != A || !entry[x].ticket_is_new))
#endif
#define MAY_ADOPT(s, x) (entry[x].kind != NONE && x >= head[s])

#if defined(PLEDGE_IGNORES_FLOOR)
#define MAY_PLEDGE(s, x) (MAY_ADOPT(s, x) && SPEAKS(s, x))
#elif defined(ANY_STORE_PLEDGES)
#define MAY_PLEDGE(s, x) (MAY_ADOPT(s, x) && x + 1 >= floor[s])
#elif defined(FLOOR_NEVER_ENDS)
#define MAY_PLEDGE(s, x) (MAY_ADOPT(s, x) && SPEAKS(s, x) && (floor[s] == 0 || x + 1 == floor[s]))
#else
#define MAY_PLEDGE(s, x) (MAY_ADOPT(s, x) && SPEAKS(s, x) && x + 1 >= floor[s])
#endif

#if defined(FLOOR_MAY_REPEAT)
#define IS_ABOVE_FLOOR(s, e) (e >= floor[s])
#elif defined(ONE_ENDORSEMENT_FOR_A_BASE)
#define IS_ABOVE_FLOOR(s, e) (head[s] + 1 >= floor[s] && e > floor[s])
#else
#define IS_ABOVE_FLOOR(s, e) (e > floor[s])
#endif
#if defined(BASE_MAY_BE_OLD)
#define MAY_ENDORSE(s, x, e) (entry[x].kind != NONE && SPEAKS(s, x) && IS_ABOVE_FLOOR(s, e) && e >= x + GAP)
#elif defined(ANY_STORE_ENDORSES)
#define MAY_ENDORSE(s, x, e) (MAY_ADOPT(s, x) && IS_ABOVE_FLOOR(s, e) && e >= x + GAP)
#else
#define MAY_ENDORSE(s, x, e) (MAY_ADOPT(s, x) && SPEAKS(s, x) && IS_ABOVE_FLOOR(s, e) && e >= x + GAP)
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

#if defined(NO_GATE)
#define PASSES_GATE(x) true
#elif defined(NEW_COMMITTEE_SKIPS_GATE)
#define PASSES_GATE(x) (entry[x].kind == RECORD || IS_QUORUM(entry[x].pledgers, x))
#elif defined(HANDOVER_SKIPS_GATE)  /* With terms of two epochs. */
#define PASSES_GATE(x) (x % 2 == 1 || IS_QUORUM(entry[x].pledgers, x))
#else
#define PASSES_GATE(x) IS_QUORUM(entry[x].pledgers, x)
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
  entry[at].ticket_is_new = entry[from].ticket_is_new
}

inline decide(x, is_takeover, is_change) {
  append(x + 1, BLOCK, x);
  entry[x].is_continued = true;
  entry[x].pledgers = 0;
  entry[x + 1].former_electorate = entry[x].electorate;
  entry[x + 1].electorate = entry[x].electorate ^ is_change;
  entry[x + 1].copy_has_ticket = entry[x].copy_has_ticket ^ is_takeover;
  entry[x + 1].ticket_is_new = is_takeover;
  takeovers = takeovers + is_takeover;
  changes = changes + is_change;
  blocks++
}

inline pledge(s, x) {
#ifndef PLEDGE_BEFORE_SYNC  /* The store then crashes. */
  head[s] = x;
#endif
  entry[x].pledgers = entry[x].pledgers | KEY(s)
}

inline endorse(s, r) {
#if defined(NOBODY_ACTS) || defined(NO_STALL)
  unasked = true;
  assert(!unasked);
#endif
  head[s] = record[r].base;
#ifndef ENDORSE_BEFORE_SYNC  /* The store then crashes. */
  floor[s] = record[r].first;
#endif
  if
  :: !IS_QUORUM(record[r].endorsers, record[r].base) && IS_QUORUM(record[r].endorsers | KEY(s), record[r].base) ->
     append(record[r].first - 1, RECORD, record[r].base)
  :: else
  fi;
  record[r].endorsers = record[r].endorsers | KEY(s)
}

inline propose(x, e) {
  record[records].base = x;
  record[records].first = e;
  records++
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
  for (store : 0 .. 2) {
    base = (IS_LIVING(store) && head[store] > base -> head[store] : base);
    first = (IS_LIVING(store) && floor[store] >= first -> floor[store] + 1 : first)
  }
  first = (base + GAP > first -> base + GAP : first);
  propose(base, first);
  for (store : 0 .. 2) {
    if
    :: IS_LIVING(store) && MAY_ENDORSE(store, base, first) -> endorse(store, records - 1)
    :: else
    fi
  }
  for (epoch : first - 1 .. first) {
    for (store : 0 .. 2) {
      if
      :: IS_LIVING(store) && MAY_PLEDGE(store, epoch) -> pledge(store, epoch)
      :: else
      fi
    }
    stalled = !MAY_DECIDE(epoch);
    assert(!stalled);
    decide(epoch, false, false)
  }
  check_log();
  offer_to_client(first + 1);
  stranded = client != first + 1;
  assert(!stranded)
}

/* Whatever has its quorum gets no more signatures here, since those would only bind their signers. */
#define WANTS_PLEDGES(x) (!entry[x].is_continued && !IS_QUORUM(entry[x].pledgers, x))
#define WANTS_ENDORSEMENTS(r) (r < records && record[r].base == X && !IS_QUORUM(record[r].endorsers, X))

#define X (_pid % LAST)  /* Each process acts on one entry. */

inline act(s) {
  if
  :: d_step { MAY_PLEDGE(s, X) && WANTS_PLEDGES(X) && blocks < BLOCKS -> pledge(s, X) }
  :: atomic {
       records < RECORDS && IS_ASKED && MAY_ENDORSE(s, X, LAST) -> propose(X, LAST);
       do
       :: MAY_ENDORSE(s, X, record[records - 1].first - 1) -> record[records - 1].first--
       :: break
       od;
       d_step { endorse(s, records - 1) }
     }
  :: d_step { WANTS_ENDORSEMENTS(0) && MAY_ENDORSE(s, X, record[0].first) -> endorse(s, 0) }
  :: d_step { WANTS_ENDORSEMENTS(1) && MAY_ENDORSE(s, X, record[1].first) -> endorse(s, 1) }
#if RECORDS > 2
  :: d_step { WANTS_ENDORSEMENTS(2) && MAY_ENDORSE(s, X, record[2].first) -> endorse(s, 2) }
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
  :: d_step { MAY_DECIDE(X) && blocks < BLOCKS -> decide(X, false, false) }
  :: d_step { MAY_DECIDE(X) && blocks < BLOCKS && takeovers < TAKEOVERS -> decide(X, true, false) }
  :: d_step { MAY_DECIDE(X) && blocks < BLOCKS && changes < CHANGES -> decide(X, false, true) }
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
#ifdef LIVING
  :: d_step { calm(); is_over = true }
#endif
  od
}
