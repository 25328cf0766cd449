# A sound node that skips the start of tickets cannot end a stall

Status: fixed

- **Found by** a model, on real nodes. It came back with its own folder, skipped from version 2 into version 3, and abstained.
- **Cause.** A skip can hide another store that got the blank ticket too, so the ticket is suspended. A new one needs a block.
- **Fix.** A node whose free keys have seats replays up to the switch, and skips from there. It gives that up if an epoch takes it 30 s, or after a minute if the network is not overdue.
- **Not chosen.** Trusting a state that shows no report by the key would let a returned disk vote twice.
- **Cost.** Such a node catches up later by a minute, or in a stall by as long as the replay takes. If the old blocks cannot be had it abstains as before, until `--moved`.
- **Test.** `SwitchToTickets.LetsASoundNodeThatWasOffForLongEndAStall`.
