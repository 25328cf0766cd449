# `directory` believed an Onionoo document that lacked a fifth of the relays

Status: fixed

- **Found by** a model that read [the fix for stopped routers](stopped-routers-freeze-the-directory.md), whose cost it was.
- **What happened.** Two hours after the last edition, a document that had been filtered, as by country, unlisted up to a fifth of the relays with no doubt raised.
- **Cause.** The allowance grew with time for every relay that was gone, whether the source said that it had stopped or said nothing of it.
- **Fix.** Onionoo names a router for a week after it has stopped. So only those may use the growing allowance, and at most a tenth may be missing altogether. A signed consensus is whole, and keeps the allowance.
- **Cost.** A maintainer who asks Onionoo for running relays only needs `--force` once over a tenth have stopped. So may one whose last edition is over a week old.
- **Test.** `Onionoo.ThatLeavesOutOverATenthIsDoubtedHoweverOldTheLastEditionIs`.
