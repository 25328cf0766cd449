# `status` called a key safe to remove that had the standing of an earlier claim

Status: fixed

- **Found by** a model that tested probes and changes of relays.
- **How it showed.** A town's four witnesses changed their claim and then their keys, removed the old keys when told, and changed back. They stayed without standing.
- **Cause.** A key passes on only the standing of its successor's claim.
- **Fix.** From version 4, it passes on that of every claim. Under older rules, the key is not called safe to remove while the log remembers a witness's standing for it under another claim. With the key in place, changing back brings that standing back.
- **Cost.** Under those, an operator who means both changes sees that note for six weeks, or removes the key in spite of it.
- **Tests.** `Membership.ANewKeyGetsTheStandingOfAnEarlierClaimToo`, `Membership.AnOldKeyIsNeededWhileItHasTheStandingOfAnEarlierClaim`.
