# A node that was behind answered, or held the command up, though a sound one was named

Status: fixed

- **Found by** a model that cut a node off. `history round-trips` printed epoch 2 of 9 with status 0, and `history alarms --epoch latest` waited for minutes in silence. `explain` and `preview` also stopped at that node.
- **Cause.** Its `held` epoch counted as an answer, or its refusal as a busy line.
- **Fix.** All of them ask such a node last. `history` then prints what it holds and exits with 1. It waits for a busy node only after it has asked the others. The route for round trips has `behind` too.
- **Cost.** One more small request to each node, if there are several.
- **Tests.** `faults.history`, and `SealedLog.TheGroupsThatACutOffNodeHoldsSayThatTheyAreBehind`.
