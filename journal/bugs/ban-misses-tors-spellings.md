# A ban is ignored in Tor's other spellings

Status: fixed

- **Found by** a model. With a fingerprint in lower case, after `$` or in groups, the edition listed the relay.
- **Cause.** Ids were compared byte for byte.
- **Mended.** Fingerprints are compared in one spelling. With a Tor source, a ban that is no fingerprint is refused, which also catches a file that is cut within a row.
- **Test.** `Draft.BansAFingerprintInEachOfTorsSpellings`.
