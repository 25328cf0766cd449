# One machine with broken IPv6 takes that address from its neighbours

Status: open
Known issue: Healthy relays are listed with their IPv4 address alone | Over a quarter of their dual-stack witnesses have broken IPv6, and answer each other, as on one machine | Vouching.DoesNotHeedBrokenWitnessesWhoAnswerEachOther

- **Found by** a model that tested the mend for [far IPv6 addresses](colluders-call-honest-ipv6-broken.md), whose cost this is.
- **Cause.** A witness's IPv6 counts as broken only if nobody answers it, and its siblings do.
- **Tried.** Going by most of its partners is what let colluders in. Leaving out answers from its own room was not built: where IPv6 is rare, honest witnesses in one data centre give the same reports beside colluders.
- **Test.** `Vouching.DoesNotHeedBrokenWitnessesWhoAnswerEachOther`.
