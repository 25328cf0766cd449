# Leads that nobody has followed

Models that tested release 0.5.0, and the mends since, left these. Each was seen once or only read, so none is a recorded bug yet. Take one off when it is mended, recorded or shown harmless.

[The gaps in the tests](bugs/gaps-in-the-tests.md) are listed apart.

## The log and nodes

- 5,500 joins among 80,000 relays sealed in 5 to 10 s in three runs, but in 13.7 s in a fourth, on shared cores. That one probably lost a view.
- Members with a twentieth of a core [seal very slowly](node-cpu.md#nodes-with-a-twentieth-of-a-core), and once not at all.
- 77 real nodes, 24 of them of 0.5.0, had enough links for collectors, but no counter shows that they used any. Nobody has aimed faults at collectors on real nodes.
- Just after a stall, rounds of votes took 3 to 4 s while 1,000 joins spread again among 77 nodes on five cores.
- A member offers what its list names only on its newest link, and only to linked members. A leader without links to the signers then gets late reports from its neighbours alone.
- `ThinLines.LoseLittleMoreToWithheldDealingsThanToSilence` would fail on about 2 seeds of 12, so any change of the protocol can tip one of its three.
- Colluders who jitter their answers may slow a witness's probes, or silence it, in a small network.
- Twice in 80 rounds, the log stalled again after only as many operators had vouched for lost disks as it took. The other new disks' tickets probably missed that block. A second word ended it.
- Just after its start in a stall, a node's `status` may say that nobody has pledged, or that it has heard from no seat.
- [One machine of 160](version-6-on-machines.md), 4.5 times slower than the rest, took 150 s to agree after a partition. It then skipped an epoch whose table it had served, and lacked that seal five minutes later.
- At 30,000 relays on real nodes, 3 of 19 epochs verified under 95%. Nobody traced that.
- The outside check's scenario `pledges` can no longer reach its moment, since members now leave out new disks' tickets without waiting. Its round `short` also has too few cores, and its checker once missed a planted violation.
- Four nodes with 30,000 relays [sealed a calm epoch in 0.9 to 1.0 s](timing-after-the-rifts.md), where release 0.5.0 took 0.8. Nobody traced that.

## Clients

- Behind nginx all users share one ration for old epochs. So a heavy one may hold up the old pages of handovers that a renewal needs from that host.
- Under an entry follower, Tor may go on using a connection that it already had to a listed guard, at an untimed IPv6 or an earlier IPv4 address. No controller's command closes one.
- A killed `fetch` leaves `STATE.*.draft` files, and nothing removes them.
- In 2 of 42 rounds of faults, a Tor with no list could not reach an onion for 33 s. The follower also closes Tor's own waiting directory streams.
- A follower for middles refuses a Tor whose bridge is a public relay, and its advice would not help.
- A mended copy of the history that a kill left behind replaces a newer history, after a spell on release 0.5.0.

## The rule

[rule-6.md](rule-6.md) has its next steps. Beyond those, movers in the next towns can make a town's locals look changed, which unseats them as jurors. That worked in a toy world, and not on measured routes.
Nobody has replayed the known attacks at a twentieth of their size, where the fitted part may be more trusting. No tester has tried the last forms of the rift's weight and of dead IPv4.

## Never tried

Real power cuts and syncs that drop data; added delay and random loss; systemd and containers; Safari; Tor 0.4.8, bridges and a consensus of thousands; real Atlas files; survivors of a stall that only dial out.
