# An absent witness hands its town to a stray

Status: fixed

- **Found by** the history check on 5784e13, in `liars-membership` and `third-power_cuts`. A model replayed both records.
- **How it showed.** Liars 129 and 180 were `too-few-witnesses` in epochs 1 to 10, and verified from 11 to the run's end. In `third-power_cuts` four liars got into epoch 22, two of them after 20 refusals.
- **Cause.** Nobody dissents from a stray, so a witness that keeps one out is not marked, and nothing stands in for it. Liar 129 and honest 226 were their town's only witnesses.
  When 226 filed nothing, 129 had nobody near it, and was a cohort of one with a charge of 0.1. Then 226 had a new address. Its town now had a witness in credit, so it had to be verified before it could testify, and its only neighbour was the liar.
- **Fix.** A witness's dissent also goes on record if those of its town who have no credit, and have shown it no good time, are as many as it and its friends. And the absent need only be as many as a side, not more. Replayed, both records refuse the liars.
- **Cost.** An honest relay with no credit waits up to a day when its only neighbour goes, if that one was slow with it. No figure of the arena moved.
- **Tests.** `Outage.OfATownsOnlyHonestWitnessDoesNotHandItToAStray`, `Outage.OfATownsOnlyWitnessDoesNotHandItToOneWhoSlept`.
