# A few firewalls, filters or bad routes cost a hub its verdicts

Status: fixed

- **Found by a model.** Five lossy relays refused 1,100, three filtered ones 507, five with a slower route 1,005, and a lost peering 752.
- **Cause.** Silence was held against the middle town's rate. A group's size counted against it, a country too large to collude was barred, and no proof saved a broken pair.
- **Fix, in version 4.** Silence is held against the witness's own rate. Size counts only with a deep or wide objection. A large country is not barred, and proof that escorts cannot stack saves the exposed.
- **Test.** `HarmIsInProportion.ToAFewFirewalls` and `ToALostPeeringAtAHub`
- **Cost.** Where other towns prove their escorts, movers who show no shift and ignore the honest can outweigh them, at 1% of the roster for each honest witness. That is by reading: 48 made-up attacks of the kind got no mover verified.
