# One machine with broken IPv6 takes that address from its neighbours

Status: fixed

- **Found by** a model that tested the mend for [far IPv6 addresses](colluders-call-honest-ipv6-broken.md), whose cost this is.
- **Cause.** A witness's IPv6 counts as broken only if nobody answers it, and its siblings do.
- **Tried.** Going by most of its partners is what let colluders in. Leaving out answers from its own room was not built: where IPv6 is rare, honest witnesses in one data centre give the same reports beside colluders.
- **Test.** `Vouching.DoesNotHeedBrokenWitnessesWhoAnswerEachOther`.

## Under version 3

The above is about version 2, whose tests are gone.
It is gone. A witness's evenly drawn partners now tell whether its IPv6 is broken, and neither siblings nor colluders can be most of those. `Vouching.DoesNotHeedBrokenWitnessesWhoAnswerEachOther` shows it.
