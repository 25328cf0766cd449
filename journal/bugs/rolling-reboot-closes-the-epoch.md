# Clocks that are fast one at a time add up, and empty the epoch

Status: fixed

- **Found by** a model, on real nodes. Three nodes of four started in turn, each two hours fast for a second. The epoch was sealed empty, half an hour early.
- **Cause.** A node that had closed the epoch by its clock went on saying so after the clock was put right, and those words made a quorum.
- **Fix.** It opens the epoch again, unless it has listed.
- **Cost.** On such a node the epoch's state goes back from `closed` to `open`.
- **Test.** `Cutoff.NodesThatStartInTurnWithFastClocksDoNotAddUpToAQuorum`.
