# A node that is short of time or CPU leaves honest relays unverified

Status: fixed

- **Known from** the project's own records ([starved-probes.md](../starved-probes.md)): mass restarts with no spare cores verified 58 to 69%.
- **Cause.** A time needed 12 turns. And a node that waits for CPU answers late, while the rule takes a pair's slower time as the word of both ends. So a starved node testified, with wrong times, that its honest neighbours were far away. That also covered for liars.
- **Mended** in three ways.
  - A node that has no time for 12 turns gives every partner what fits, and reports a pair from 4 on. It counts on its overtime for that. If a pause leaves too little for all, it finishes some pairs, where it used to give up every one.
  - A node whose probe thread is over 2 ms late for more than three in four of its turns reports nothing. Turns fall due at secret times, so they sample the delay that partners' questions meet, and no partner can aim at them.
  - If most nodes are starved, the epoch is therefore incomplete, and changes no standing.
- **Tests.** `Starved.ReportsNothing`, `LateStart.CountsOnItsOvertime` and `Asker.GivesWhatIsLeftAfterAPauseToSomePartnersIfItIsTooLittleForAll` fail without the mend.
- **What is left** is a [limit](../../docs/probes.md#limits). [starved-probes.md](../starved-probes.md#reporting-nothing) has the figures and the argument.
