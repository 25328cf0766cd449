# The slack for slow lines passes for proof

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound. Forty of a town's sixty seats left for a host 1,020 km away, and all stayed verified.
- **Cause.** A seat outside any cohort has a sixth taken off its times, however many of its town need that at once. Its row then says that witnesses ruled out the places beyond 1,000 km, which none did.
- **Mended.** The slack is rationed for seats too, and a witness that needs it has no `within_km`.
