# The slack for slow lines passes for proof

Status: open
Known issue: Liars stay verified after they move away, with a `within_km` of 1,000 and a `score` of 0 | Their new host is up to 20 ms from the town, and they do not vouch for each other | Patient.MoversWhoPassForSlowLinesAreNotSaidToBeNear

- **Found by** a model that tried to break each sentence of the rule's bound. Forty of a town's sixty seats left for a host 1,020 km away, and all stayed verified.
- **Cause.** A seat outside any cohort has a sixth taken off its times, however many of its town need that at once. Its row then says that witnesses ruled out the places beyond 1,000 km, which none did.
