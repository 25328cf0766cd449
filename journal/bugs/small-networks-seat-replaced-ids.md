# A small network gave seats to replaced ids

Status: fixed

- **Found by** a model, on real nodes. An operator with 3 of 20 listed relays changed its ids in the two epochs before a handover. It got 9 of 26 seats, and stopped the log.
- **Cause.** With fewer relays than seats, the pool was topped up from the whole roster.
- **Fix.** From version 4 on such a pool leaves out the replaced. Version 3's draw is released, and stays.
- **Cost.** None is known.
- **Test.** `SmallCommittee.GivesAnOperatorNoSeatsForTheIdsThatItHasReplaced`.
