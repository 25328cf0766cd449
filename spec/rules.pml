/* The voting rules of src/log/consensus.cc, for four seats of which one is faulty. The includer says which
   certificates a seat knows, with KNOWS(view, vote), and which votes it remembers, with HAS_CAST(view, votes). */

#define HONEST 3
#define FAULTY 1
#ifdef QUORUM_TOO_SMALL
#define QUORUM 2
#else
#define QUORUM 3
#endif

/* A vote is one bit. The blocks are 0 and 1. */
#define NOTARIZE(block) (1 << (block))
#define FINALIZE(block) (4 << (block))
#define NULLIFY 16
#define ANY_NOTARIZE 3
#define ANY_FINALIZE 12

/* Consensus::justified, unrolled for up to five views. */
#define DOWN(view, block, rest) \
  ((view) == 0 || KNOWS((view) - 1, NOTARIZE(block)) || (KNOWS((view) - 1, NULLIFY) && (rest)))
#if defined(UNJUSTIFIED_PROPOSAL)
#define JUSTIFIED(view, block) true
#elif defined(JUSTIFIED_BY_ONE_VIEW)
#define JUSTIFIED(view, block) DOWN(view, block, true)
#else
#define JUSTIFIED(view, block) DOWN(view, block, DOWN(view - 1, block, DOWN(view - 2, block, DOWN(view - 3, block, true))))
#endif

#define MAY_NOTARIZE(view, block) (!HAS_CAST(view, ANY_NOTARIZE) && JUSTIFIED(view, block))

#ifdef FINALIZE_AFTER_NULLIFY
#define MAY_FINALIZE(view, block) (KNOWS(view, NOTARIZE(block)) && !HAS_CAST(view, ANY_FINALIZE))
#else
#define MAY_FINALIZE(view, block) (KNOWS(view, NOTARIZE(block)) && !HAS_CAST(view, ANY_FINALIZE | NULLIFY))
#endif

#define MAY_NULLIFY(view) (!HAS_CAST(view, ANY_FINALIZE | NULLIFY))
