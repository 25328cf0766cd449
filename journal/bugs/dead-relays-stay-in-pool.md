# After an outage of over a quarter, every dead relay stayed in the committee's pool

Status: fixed

- **Found by** a model that tested the core. With 32 of 100 relays dead, later committees had 11 and 14 dead seats of 31, and the log stopped for good.
- **Cause.** All that tied at the pool's floor were let in, and relays that die together tie.
- **Fix.** Under version 2 the beacon breaks the tie, so the pool is topped up to three quarters and no further. The first committee is drawn as before.
- **Cost.** In such an outage colluders have 20% of the pool, where they had 15%. guarantees.md already reckons with that.
- **Test.** `Committee.RelaysThatDiedTogetherOnlyTopThePoolUp`.
