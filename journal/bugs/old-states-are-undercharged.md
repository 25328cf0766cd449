# A peer paid for one state, and had the node unpack 24

Status: fixed

- **Found by** a model that tested the node's listeners.
- **How it showed.** Eight keyless guests asked in turn for two old states, at 5 KB/s in all. A node of 9,000 relays went from 14% to 63% of a core, on the protocol's thread.
- **Cause.** An old state is stored as a difference from the next, in a chain of up to 23. `GetState` was charged for the result alone.
- **Fix.** The store says how many values one rests on, and each is charged as a quarter of a state. The oldest of a run then costs nearly seven times what it did. Charging every old state for the longest chain would have been simpler, but twice as dear for honest peers.
- **Cost.** A node that fetches old epochs pays on average one state's size for each, where it paid a quarter, beside the bytes that are sent.
- **Tests.** `Serving.ChargesForTheStatesThatAnOldOneRestsOn` and `StateDifferences.TellHowManyOthersTheyRestOn`. The run with eight guests was not repeated.
