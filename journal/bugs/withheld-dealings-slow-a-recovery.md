# Withheld dealings double the time to recover from a stall on thin lines

Status: fixed

- **Known from** [the project's own records](silent-colluders-slow-every-seal.md). It costs up to eight views. Every run so far recovered within the promised two minutes.
- **Cause.** A node asks the first peer that offers for all the dealings, and waits as long as every link could need for one. Colluders always offer first.
- **Tried.** With [a patch](../block-transfer/dealings-on-credit.patch), a peer may owe only two more than it has delivered, one that owes none is asked for a spare, and the wait counts only the links that owe any. That removes most of the delay, as below.
- **Why it was not kept.** With no colluder, on lines of 24 kbit/s, a node then took in 2.4 times the bytes that it needs, and `ThinLines.BringTheDealingsLittleMoreThanOnce` allows 2. Four variants, with later spares or none and with a longer wait, took 2.4 to 10 times. The cause of that was not traced.
- **Fix.** After the close a member relies for a dealing only on the seat that dealt it, if it has a link to that. It still asks whoever else offers, but such a request holds up no other, and does not keep a seat from dealing. Five seeds at 0.12 Mbit/s now take 22 to 29 s with withheld dealings, and 21 to 28 s with silence. At 24 kbit/s a node takes in 1.4 times the bytes that it needs.
- **Test.** `ThinLines.LoseLittleMoreToWithheldDealingsThanToSilence`.

For the patch that was not kept, these are seconds until all have sealed after a stall, in the simulator, for three seeds. Seven of 49 seats collude, on six of 15 nodes. Each row adds to the one above.

| | 0.12 Mbit/s | 10 Mbit/s, and 200 ms |
|---|---|---|
| Before, if colluders are only silent | 21, 24, 28 | 11, 11, 12 |
| Before, if they withhold | 41, 37, 40 | 15, 13, 17 |
| The wait counts the links that owe | 31, 35, 31 | 13, 12, 12 |
| A late peer is no longer relied on (no gain, and not in the patch) | 31, 32, 31 | 13, 12, 12 |
| A peer may owe only so many | 32, 21, 25 | 16, 12, 14 |
| Spares | 23, 20, 26 | 13, 12, 12 |
