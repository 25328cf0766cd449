# On the slowest lines a member took in the dealings several times

Status: fixed

- **Found by** a model, on 12 real nodes with 256 seats, lines of 0.5 Mbit/s and epochs of a minute. The first seal took 89 to 106 s, and the second had not come after 140 s.
- **Cause.** Every seat dealt, since none saw the others' dealings in time, and every node fetched all of them. They held up lists and votes, and views ran out on timers that assumed 0.5 Mbit/s.
- **Fix.** Leaders and gossip take the same f + 1 dealings, the first in turn. A seat counts those that are on their way before it deals. Requests and views go by the rate that the line has shown.
- **Test.** `ThinLines.BringTheDealingsLittleMoreThanOnce`, at 24 kbit/s. A fast line takes in 113 KB. Each row adds to those above it.

| Change | KB taken in | Seconds to the last seal |
|---|---|---|
| None | 501 | About 180 |
| Gossip asks for the first f + 1 in turn | 347 | 161 |
| Views go by the shown rate | 253 | 105 |
| A roll call waits for the last one's answers | 245 | 105 |
| Requests for dealings go by the shown rate, and votes that are being pushed are not asked for | 249 | 114 |
| Spare dealings come one by one | 234 | 111 |
| A dealing is given up only while none arrives | 234 | 110 |
| A seat counts the dealings on their way | 147 | 45 |

The last step was the cause, and was found last. Until then each leader filled its block with its own spare dealings, which nobody else had.
