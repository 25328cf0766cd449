# Eight addresses that kept downloading on kept connections shut `export` out

Status: fixed

- **Found by** a model that tried to break the mends of the clients.
- **Cause.** Large files had eight places. [The mend for four addresses](four-addresses-keep-export-out.md) excused a heavy source for its first files, so eight of them held every place for minutes.
- **Mended in part, in 0.3.0.** The excuse covered two files of over 1 MiB, and `export` tried 60 times and not 20. Files of an export's sizes came after 124 s beside eight addresses, 138 to 166 s beside twelve, and 235 s beside sixty.
- **Fix.** [Lanes](../mirror-admission.md) replace the excuses. Addresses that keep downloading move on to the last lane, and half of each lane is kept from those that ask again at once.
- **What remains** is [a limit](few-sources-crowd-a-mirror.md).
- **Tests.** `SharedLine.ServesALargeFileBesideTwelveKeptConnections`, `AnExportHasMostOfItsShareBesideAddressesThatHaveTakenMore` and `AddressesThatAskAgainAtOnceCannotKeepOutOneThatWaitsAsTold`.
