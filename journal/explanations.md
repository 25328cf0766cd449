# Explanations, studies and previews under version 5

A model designed and measured this. The trials below used the first weights of version 5.

## An explanation asks the proof

The proof and the weights keep changing, so an explanation that repeats their logic would go wrong without any test failing.
It therefore reads the hearing, and finds the time that a witness needed by bisecting `Proof::within_km` over made-up reports. That is 32 calls a pair. It follows any new bar, as long as a slower time never proves more.

The fitted part gives no reasons. We did not try to attribute its opinion to pairs, since a volunteer could not act on that, and an attacker could.

## "Far" or "cannot tell"

Of 4,159 careful liars only 20 were `rejected`, and up to 30% of the `unverified` were truthful, so a journalist learnt little from either.
These are signs that a relay is far, tried on those that answered and were not verified, in 119 wide worlds and 84 cases of the usual families, each of 1,500 relays.

| Sign | Wide: % of liars named | % of the named who are truthful | Usual: % of liars named | % truthful |
|---|---|---|---|---|
| `rejected` | 0.2 | 0 | 2.6 | 0 |
| Three believed witnesses beat light, by both reports | 1.0 | 0 | 19 | 0 |
| Near witnesses are 16 ms later than its line explains | 13 | 30 | 26 | 3.1 |
| The same, by 40 ms | 6 | 15 | 13 | 0.9 |
| The fitted log odds of being far are over 0 | 73 | 21 | 91 | 0.8 |
| Over 2 | 30 | 7 | 64 | 0 |
| Over 2, and one of the signs by timing | 6 | 1.6 | 31 | 0 |
| Over 4 | 1.5 | 0 | 10 | 0 |

We expected a sign by timing to win, since a reader can check it. It lost: honest providers take detours, and a careful liar feigns a slow line.
So `likely-far` is the fitted odds at 93%, or log odds of 2.5, and is always called an opinion. [locations.cc](explanations/locations.cc) measures it. A refit must keep that output calibrated.

## Studies that followed no schedule

[mesh.py](explanations/mesh.py) judges the RIPE Atlas anchors, and plants 40 liars in them. A *crowd* all claim one anchor's town, and imitate its times.

| `--any-pairs` | Verified, of 558 | Crowd accepted |
|---|---|---|
| Version 4 | 514 | 0 of 480 |
| Version 5 on every pair | 37, and another number in each run | 2 of 160 |
| The proof alone, on every pair | 473 | 79 of 160 |
| A true draw, which ignores the other rows | 454 | 0 of 480 |
| A draw with stand-ins for missing pairs, and each host's three quickest | 454 | 12 of 160 |
| The same without the quickest | 452 | 77 of 480 |
| **The same, without the hosts that nobody timed** | 448 | 0 of 480 |

- With over 160 partners the network reads past a table, which is why the second row varied. Nodes never have so many.
- We blamed the quickest pairs for the crowd's success, and were wrong. 226 anchors time others and are never timed. They took up partners' places, and could not speak. The same may hold in a network where many founders are never asked.
- Of the 110 that are not verified, 54 have no witness near enough. Version 4 believed a founder whom nobody disputed, and version 5 wants a proof.

With `--trusted` no witness is in doubt, so the proof judges alone. That verifies 229 of 290 targets, where version 4 verified 188.
The rule later stopped hearing a witness that under a quarter of its partners ask, which silenced every trusted host with over a few targets. Each target now gets a made-up report that adds nothing.

## A day's data

| Option | Outcome |
|---|---|
| A route that serves a day as text | Not built. It is 60 million rows at 30,000 relays, and only the node's word. |
| Parquet | Not built. Debian has no library for it. |
| One SQLite file | Not built. DuckDB must download an extension to read it. |
| **`history round-trips` over a period, with `--verdicts`** | Two CSV files from one checked download. Tried with pandas 3.0 and DuckDB 1.5. |

A node's own `verdict.csv` still has no epoch, since scripts may read its columns by position.

## Alarms

They read only claims, findings and times, and needed no change. [alarms.sh](explanations/alarms.sh) plays 2,000 relays, on seeds that nothing was tuned on.

| | Version 4 | Version 5 |
|---|---|---|
| False alarms in three calm weeks: kind worlds, wild ones | 0, 2 | 0, 2 |
| Attacks seen, of 10 each: `late`, `late-movers`, `late-escorted` | 10, 10, 10 | 10, 10, 10 |
| `sleepers`, `blackout`, `trickle` | 5, 9, 8 | 5, 9, 8 |

## Later figures

These are of a later fit, though not of the last.

In 120 simulated worlds with many kinds of attack, 28% of the refused false claims were `far` or `likely-far`, and 0.2% of the claims so named were true. Of the `unknown`, 75% were true.

On the [anchors' least times](../docs/credits.md) over a week, `--any-pairs` verifies 445 of the 558 that were timed, in 48 countries. A host needs a witness within 500 km, so a country's only anchor seldom passes.
Of the 14 whose places the data set suspects, it verifies eight and rejects two. It rejects no other, and accepts none of 240 [planted liars](explanations/mesh.py).
With 268 random anchors trusted, it verifies 228 of the other 290, and places 187 within 100 km of their stated places.

On one core of an AMD EPYC, `bench/studies/time.sh` gives:

| Relays | `schedule` | `judge` or `explain` | `judge --any-pairs` |
|---|---|---|---|
| 300 | 0.02 s | 0.1 s | 0.1 s |
| 30,000 | 0.5 s | 1.7 s, 180 MB | 4.2 s |
