# Leaving by the manual left dead seats, and could stop the log

Status: fixed

- **Found by** a model that tested the core, and as `leave-recipe-stalls` by one that tested the operator's tools. Three relays left in a term's last epoch once `status` showed no seat, and the next committee had three dead seats of seven.
- **Cause.** `status` showed only this epoch's seats, but the next committee is drawn from a roster that still has the leaver.
- **Fix.** `status` and `/v1/relays` say of each leaving relay why it is still needed, or that it is `safe to remove`: the node has caught up, an epoch has ended since, the key is in no roster or committee, the committee after its own has sealed an epoch, and its standing has passed on. The seats line no longer says "none" before that.
- **Cost.** A leaver with a seat runs one epoch longer, and after a restart the word comes only in the next epoch. The first version looked for a pending enrolment in its pool instead, and a storm with a rolled-back disk got past that.
- **Tests.** `test_a_joiner_that_leaves_in_a_terms_last_epoch_leaves_no_dead_seat`, which fails on b1e7676 for want of that word, and `Leave.TheLogGoesOnIfTheNodeStopsAsSoonAsItSaysThatItMay`. The first find's script passes. The second no longer gets to stop the node, since it waits for "seats none". The storms now leave and change keys, and `plant_bugs.py` has `leaver-goes-too-soon`.
