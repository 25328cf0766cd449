# A report can be saved after the announced close

Status: open
Known issue: A colluder's report is saved although it was sent after the announced close | The epoch opened late, after a stall | Cutoff.AnEpochThatOpensAfterItsCloseSavesNothingThatIsGossipedThen

- **Known from** the project's own records, and now shown in the simulator. An epoch opens after its close, and a colluder gossips a report before the members list. All nodes still agree, and the header's `cutoff` is true.
- **Cause.** A member that was down must gather reports before it lists, or timely ones would be refused. Nothing in a report says when it was sent.
- **Considered, and not built.** Taking only reports that a list names: colluders name theirs. Taking none after seeing a quorum still in the last epoch past this close: one restarted member beside f colluders is enough to save it, and a fast clock would list nothing.
- **Test.** `Cutoff.AnEpochThatOpensAfterItsCloseSavesNothingThatIsGossipedThen`, an expected failure.
