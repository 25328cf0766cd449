# A small network seated nodes that had halted at the switch

Status: fixed

- **Found by** a model, on real nodes. Of 20 relays, four had not upgraded and three were dead. The switch's committee worked, but the next had all 20, and no quorum.
- **Cause.** With fewer relays than seats, the pool was topped up from the whole roster.
- **Fix.** From version 4 on such a pool leaves out silent relays whose last report lacked those rules, as long as three quarters of the network remain.
- **Cost.** That committee is smaller, so 15% of the relays can hold a fifth of it, as in a large network after an outage.
- **Test.** `SmallCommittee.LeavesOutThoseThatHaltedAtTheSwitchWhileThreeQuartersRemain`.
