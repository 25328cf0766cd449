# A node that was cut off while paused served an old `latest` when it resumed

Status: fixed

- **Found by** the simulator, in `simulate --tickets --seeds 1140`. Tickets play no part.
- **Cause.** A peer's word was dated when it was read. After a pause the node read what had waited on its links, and trusted that the last word on each was current. A link that was cut before the seal ends with a word from before it.
- **Fix.** After a pause that ends past the close, what is read in the next two seconds vouches for nothing. That holds for seats and for draws. A link that was greeted after the pause counts at once, as does an answer to a later roll call, since neither can be older.
- **Cost.** While the log is stalled, such a node answers 503 until its peers' next heartbeat, up to 27 s. That was already so when no heartbeat fell in the pause.
- **What remains.** A word carries no date, so one that the network holds up for longer still counts from its arrival, with or without a pause.
- **Options that lost, on argument.** Closing every link would make each one-second stall at a close cost a member its votes. A roll call of all seats costs 256 signatures for each node that stalls.
- **Tests.** `CatchingUp.ANodeThatIsCutOffWhilePausedDoesNotTakeWaitingWordsForNewOnes` fails without the fix. `ANodeThatHasLostItsLinksInAPauseTakesTheFirstWordsOnNewOnes` bounds the cost.
