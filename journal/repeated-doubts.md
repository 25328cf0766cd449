# The table keeps a doubt only if it comes back

## The problem

Each epoch draws new witnesses, so a relay's `margin` and `countries` jump about. Version 2's table stated the worst since a fresh start, which came every 12 epochs.
That kept deltas small, and kept out liars who were lucky for an hour. But [one bad hour](bugs/table-ranks-honest-below-newcomer.md) marked an honest relay for up to 11 more, and at each fresh start a liar's record was wiped.

We had written that no table could forget one bad hour for the honest alone, since that hour is all that tells a liar. That was a guess, and mostly wrong: a liar's bad hours come back.

## Options

Every option states at most what the hour's verdict does. "2 of 8" also keeps whatever two of the eight epochs before showed.
[policies.cc](client-table/policies.cc) has them all, and reads what [dump.cc](client-table/dump.cc) writes.

The first three columns are from `spread` 1 with 9,000 relays, in epochs 40 to 62. The liars are those of `late-abroad` who sit in another country, on seeds 65000 to 65003.

| Option | An hour's changed findings, KB | Honest that `--country` offers, % | Honest with margin 3 | Liars that pass `--not-in` their true country | Liars with margin 3 |
|---|---|---|---|---|---|
| Version 2 | 4.0 | 83.6 | 74.6 | 1.6 | 8.6 |
| The hour's own values | 6.7 | 85.3 | 82.5 | 6.0 | 15.6 |
| The worst of 3, and nothing stated of a newcomer for two hours | 4.8 | 84.2 | 77.9 | 2.5 | 8.8 |
| The worst of 12, sliding | 3.4 | 82.7 | 69.1 | 0.5 | 5.6 |
| 2 of 5 | 4.8 | 84.3 | 78.7 | 2.1 | 10.7 |
| **2 of 8** | 4.2 | 83.8 | 76.7 | | |
| 2 of 11 | 4.0 | 83.5 | 74.9 | 1.0 | 8.5 |
| 3 of 23 | 3.8 | 83.0 | 70.6 | 1.5 | 10.2 |
| 2 of 11, with margins rounded down to 3, 5, 10 or 20 | 3.6 | 83.5 | 74.9 | 1.0 | 8.5 |

The hour's own values would have deleted code, but let in nearly four times the liars. Holding newcomers back mends the ranking from the other side, but `--not-in` then offers nobody in a network's first hours.
We took eight epochs, between the two that were tried, since they fit a byte. It was then checked on seeds 71000 to 71005, version 2 first:

| | Honest with margin 3, % | Liars that `--country` offers | That pass `--not-in` | With margin 3 |
|---|---|---|---|---|
| `abroad` | 78.9, 81.1 | 4.1, 4.1 | 5.9, 6.3 | 7.1, 7.8 |
| `late-abroad` | 78.7, 81.2 | 0.0, 0.0 | 0.0, 0.0 | 7.8, 8.5 |

## The price

Up to 0.7 points more of the liars pass a filter, as do 2.4 points more of the honest. The state has a third byte for each possible country, and eight margins: about 20 bytes more a relay.

Two bad hours in eight still rank a relay below a newcomer with one good hour, for at most seven more. A newcomer who lies is caught by the same rule from its third hour on.
