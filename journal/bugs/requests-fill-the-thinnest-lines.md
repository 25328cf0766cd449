# Peers that keep asking for blocks can fill a line of under 6 Mbit/s

Status: open

- **Known** from the project's own records: [the ration](block-requests-spoil-probes.md) is a fixed 600 KB a second.
- **Not built.** Pauses in the serving would not do, since up to 16 MiB a link is queued and drains through them. The ration has to follow what the links have really sent, which the protocol is not told.
- **Test.** `PeersTest.WhileItProbesANodeServesLessThanAThinLineCarriesAndACrowdStarvesNoRelay`.
