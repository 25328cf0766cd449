# On a busy machine, answers waited for a core, and for the keys of all other pairs

Status: fixed

- **Known** from the project's own records.
- **How it showed.** 9,000 relays on 100 nodes of one busy machine verified 62 to 93% of the honest.
- **Cause.** Niceness counts only within a scheduling group, so the probe thread waited behind other services. And a node answered nobody until it had agreed on a key with every partner, on an ordinary thread.
- **Fix.** The probe thread has real-time priority while it uses under half a core. A pair's key is agreed at its first packet. Partners whose answers disagree get extra turns. [starved-probes.md](../starved-probes.md#running-first) has the figures.
- **Cost.** A thread that runs at once wakes for each packet: the nodes of a busy machine use 1.8 times the CPU. The unit no longer has `RestrictRealtime`, and was not run under systemd. A partner can draw 44 turns in place of 16.
- **Left.** [Nodes that cannot get the priority](busy-machines-report-nothing.md).
- **Tests.** `Precedence.*`, `Pairs.APartnerIsAnsweredBeforeTheOthersHaveKeys` and `Asker.GoesOnAskingPartnersWhoseAnswersMostlyWait`.
