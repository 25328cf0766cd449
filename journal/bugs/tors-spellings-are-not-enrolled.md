# A relay is "not enrolled" in Tor's other spellings

Status: fixed

- **Found by** a model. `explain`, `history` and `watch` knew no relay by a fingerprint in lower case, after `$`, with a nickname or in groups.
- **Cause.** Ids were compared byte for byte. Only [bans](ban-misses-tors-spellings.md) had been mended.
- **Mended.** Wherever a person names a relay, `ids_meant_by` gives the exact id and then the fingerprint. That includes `genesis --history`.
- **Test.** `RelayLookup.FindsAFingerprintInEachOfTorsSpellings`.
