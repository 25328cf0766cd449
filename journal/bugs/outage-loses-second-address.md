# One outage made renewed checkpoints lose a mirror's IPv6 address

Status: fixed

- **Found by** a model that tested [the mend for IPv6 clients](ipv6-client-loses-mirrors.md).
- **Cause.** A second address was taken only from the last list of mirrors, which dropped whoever one verdict did not verify.
- **Fix.** A client also takes it from its former mirrors. A checkpoint file has no such list, and 0.2.0 must read it, so it keeps naming a known mirror with two addresses while the verdict has a row for it.
- **Cost.** Until its first refresh, a client may draw a mirror that is no longer verified. One that leaves the roster and returns is a later joiner to a checkpoint that was renewed in between.
- **Tests.** `Mirrors.KeepASecondAddressThroughAnOutage` and `RegainTheirSecondAddressInAStateAfterAnOutage` fail without the fix, as does the script that found it.
