# Idle claims use up a town's witnesses

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound. Beside 1,300 offline claims, two witnesses verified one of ten honest newcomers in ten epochs.
- **Cause.** A witness serves 100 relays, and all newcomers have the same chance of a place. An epoch without one then counts as a vote of 0 in the mean.
- **First mend.** Newcomers who were offline pick last. But the crowd can answer from far away.
- **Mended.** Those who have failed three times pick last too. Honest newcomers who arrive with the crowd still wait their turn: two of ten were in after 8 epochs, and all after 27.
