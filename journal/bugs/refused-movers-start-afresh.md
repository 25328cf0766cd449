# Movers who are refused for a day start afresh

Status: fixed

- **Found by** a model that tried to break each sentence of the rule's bound. Movers from Seville were verified in the 25th epoch, and movers from Glasgow from then on.
- **Cause.** After 24 misses a relay loses its seat and its past. If its town has no other seat it stays a witness, and so is judged like a trusted founder.
- **First mend.** It kept its past while other towns found it late. But an offline relay is not late, and nor were the movers from Glasgow.
- **Mended.** An offline relay keeps its past too, and so does a mover that no other town can time.
- **Glasgow is a limit,** by `TwoWorlds.ALoneTownThatIsReroutedOrOneWhoseRelaysMoveToAHub`.
