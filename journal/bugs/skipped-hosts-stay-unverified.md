# A host that most partners skipped stays unverified

Status: limit

- **Found by** a model that tested the clients, with `judge --any-pairs`.
- **Cause.** A relay must not choose its witnesses, so being skipped far more than others counts as silence.
- **Tried.** Trusting its own rows [let liars in](any-pairs-verifies-own-word.md). Excusing the skips once three witnesses have asked verifies this host, and also a far one that only its friends timed, whose reports are the same. Asking for eight verifies neither, and colluders can be eight too.
- **Tests.** `Limits.AHostThatMostPartnersSkipped`. `Limits.AFarHostThatOnlyItsFriendsTimed` is the other world, and fails under that attempt.

## Under version 3

The above is about version 2, whose tests are gone.
No rule can tell: `TwoWorlds.AHostThatMostPartnersSkippedOrOneThatOnlyItsFriendsTimed` gives two worlds with the same reports, and no liar of either is proven. The rule now errs the other way, and verifies both. On real nodes a relay cannot make a prober skip it, but a study can.
[accuracy.md](../rule-4-accuracy.md#what-no-rule-can-tell) states the limit.

## Under version 4

The rule errs on the safe side again. A relay that under a quarter of its partners timed is `too-few-witnesses`, unless most of its strangers timed it.
