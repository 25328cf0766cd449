# Every user of the machine could read the vanguards, and the secret that draws them

Status: fixed

- **Found by** a model. Both were in the fragment, which Tor must be able to read after it has dropped its rights.
- **Fix.** The vanguards are only in Tor's memory. The secret has a file of mode 600, and is drawn anew if another user could have read or planted it. The old secret is not taken over.
- **Test.** `faults.choice.the_vanguards_secret_lasts_and_is_its_owners_alone`.
