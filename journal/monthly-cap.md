# A month's bytes come at an even rate

## The problem

A mirror with 20,000 clients that each come every two and a half hours sends about 400 GB a month, and `http_mbit` allows 1,600. Volunteers pay for more than their plan's bytes, or are cut off, and then their relay goes too.

## Options

These were reasoned about. Only the last was built.

- **A counter that starts again on the first of the month.** Providers bill from different days, so it needs a second setting. Worse, all capped mirrors would run dry in the same last days, and one greedy client could use up a month in a few.
- **Turning the cap into a rate.** 100 GB is 0.3 Mbit/s, so every client would get a slow download, where it should get a quick one from another mirror.
- **A bucket.** It fills at a 32nd of the cap a day, and holds one day's share. So any 31 days stay under the cap. Its whole state is one time: when all that was sent will have been paid for.

## Details that mattered

- The time is saved an hour's share ahead of the bytes, so there are about 24 writes a day, and a crash can only lose allowance.
- Bytes are counted 16 KiB at a time. If a whole answer counted when it was admitted, asking for a block and hanging up would empty the bucket for nothing.
- We first kept one hour's share back for refusals. The test with real programs showed that a restart used up just that, and the node then closed connections without a word. It keeps two.
- The refusal has no `Retry-After`. With one, clients of 0.3.0 take it for overload and slow down, and `export` waits for minutes.
- The cap does not take the node off the list of mirrors. That would be a roster change in the log, several times a day. So strangers' handshakes still cost bytes, which only `mirror_port = 0` ends.

## How many mirrors that takes

A mirror at the default cap sends 3.1 GB a day. These counts divide the measured size of a refresh, with 7% and 400 bytes more for packets' headers, by that.

| Relays | Each client refreshes | Bytes a day for each | Mirrors for 2 million clients | For 20 million |
|---|---|---|---|---|
| 9,000 | Daily | 50 KB | 32 | 320 |
| 9,000 | Hourly | 290 KB | 190 | 1,900 |
| 30,000 | Daily | 105 KB | 67 | 670 |
| 30,000 | Hourly | 450 KB | 290 | 2,900 |

Plan for twice as many, since some mirrors are down and others get more than their share. Mirrors in one IPv4 /24 or IPv6 /48 [count as one](../docs/client-reference.md#finding-mirrors).
So volunteers' defaults easily carry 2 million clients. Twenty million who refresh hourly take 180 to 280 TB a month, which needs thousands of volunteers, or some who lift the cap: one node at its default 5 Mbit/s sends as much as 16 capped ones.
