# The rival rule: trust as a graph problem

This rule was built beside the one in `src/audit`, to have something really different to compare with. It is a
floating-point sketch, kept in [rival-rule/](rival-rule/). On two seeds that it was not tuned on, it holds **176 of 252**
cases of the accuracy check (88 of 126; the starting rule holds 74), and 159 of the 186 outside the list of limits. With
exact fakes it holds 177 and 160. [results.txt](rival-rule/results.txt) has both tables.

Pairs such as 97/3 are % of honest relays verified / % of false claims accepted. Ranges run over the three worlds.
Tuning used seeds 1-3 and, once, 5; founders and one epoch unless stated.

## The problem

The starting rule accepts every founder of a flood. Told who is honest, the vote below holds 60 of 60 cases (ten
attacks, captures and `countries` among them, at 97-99/0-0.8). So the timing is good enough, and all that is left is
whom to believe. The idea was to read that from the graph: a fast answer is an edge that proves nearness, and trust
should flow along such edges from a crowd too large to fake.

**That idea failed.** What did work is a test on the places where the graph falls into two parts.

## The rule

1. **Vote.** As in the starting rule, with squared weights and the witness's access line taken off, but against 16 rival
   places and not hundreds: the nearest place over 1,000 km away in each direction. A round is 23 million
   multiplications of bytes. Four rounds, each weighing witnesses by how well they did in the last.
2. **Strangers.** Five partners are drawn evenly from the roster. A relay that most strangers find slow has no voice.
3. **Outcasts.** An outcast is refuted by its neighbours (*far* if by over 14 ms), yet strangers find it where it says,
   and a quarter of the towns within 3,000 km reach it in no more than typical time. In a flood these are the honest.
4. **Contest.** A town, 600 km disc or country is contested if it has significantly more outcasts than twice the rate
   in other remote places, if they stand in towns that hold 40% of its majority, and if that majority fits into what is left of the
   15% after the relays caught elsewhere. Its relays lose their voice, and need proof from outside.
5. **Perjury.** Once over 2% of the roster is caught, a witness whose town vouches for convicted relays loses its voice,
   though not its verdict. Only a large, lopsided, uncontested place convicts, and one convict taints at most three
   backers. A claim then also needs six backers against every rival.

## Options tried

| Option | Numbers | Kept |
|---|---|---|
| Steps 1 and 2 alone, bars at 0.25 now and 0.35 pooled | No attack 97.8-99.3 (starting rule 96-97); `frame-region` 98-99 (88-93); floods 100 accepted; `edge` 5-43 | yes |
| Trust spread from the core along proofs (`wave.h`) | Reaches 35-66% of honest relays and stops: not Spain, the United States or any island. `countries` 46-53 accepted falls to 43-48 | no |
| The same, with unreached witnesses at a fifth of the weight | `flood-spain` still 96-100 accepted; no attack loses 1.2 on real routes | no |
| The same, with a proof from a convict counting against | `edge` gets worse, 5-28 to 8-28; `blend` up to 3 | no |
| A signed walk, annealed from the core: slow to a liar earns trust, fast to one earns guilt (`signed_walk.h`) | Seven settings, 0 of 60 cases each. No attack 57-90. Far witnesses' noise picks the sign, and whole continents take the wrong one | no |
| Perjury always on, from any crowd of 100 | `edge` 11-43 to 2-27, but no attack loses 1-3; uncapped, 1.5-4 | only under attack, capped |
| Perjury convicts by itself | An epidemic: no attack 18-30 | no |
| Perjury from places of 30, not 150 | Liars who outnumber a small town convict its honest, who taint the next town: `edge` up to 26 | no |
| Outcasts by vote alone, one threshold | Half the floods stay at 100 accepted, and `move` falls to 83 verified | two thresholds |
| The rate of outcasts taken from the whole roster | `move` 83-98; from remote places only, 96-98 | remote |
| No test of where the outcasts stand | One badly routed host in Dallas contests the United States: 80 verified | 40% cover |
| A dissenter must be a good host | No attack on real routes 95.9-96.9 to 96.5-98.3; two floods in 45 newly pass | yes |
| Crowds discounted by the power 0.8-1.0 in the draw, not 0.5 | `edge` on `shifted` 17, 7, 13 to 0.7, 0.5, 11 | 0.9 |
| One vote a town | `capture-town` 58-100 accepted | no |
| 10 backers, not 5, once lying is seen | `edge` on `fitted` 1.2-1.9 to 0-0.8, for 2 points of honest relays | 6 |
| 25 backers, to refuse all small places | `countries` 0.7-3.6 accepted, but only 43-67 verified | no |
| A bar of 0.45 for relays without standing | Sleepers' `edge-backed` 2.3-3.1 to 0.3-0.8 (other seeds) | yes |

## What it still misses

- **Captures** are accepted whole: the honest are backed by the captors, so nobody is an outcast.
- **`countries`, `hub-countries` and `empty-places`** accept 24-93%. Most of those liars form cliques of about 20 in places with no
  honest relay or one.
- **`edge`** accepts up to 18%. What passes is always one of two things: a town split about evenly (Chicago, 56 liars to 53),
  where rounds of voting let the winner take all; or a clique of 5-35 where hardly anybody honest lives.
- **A flood passes where the honest are fewer than about ten**, as happens on `shifted`.
- **One bad host is the mirror image of a small flood.** A Dallas anchor is 33 ms from its neighbours. It costs 1.5 points
  when it contests its town, and up to 6 where the geography makes that town large.
- **A flood that reports the honest as quick makes no outcasts.** The attack search later found this in the chosen rule's
  first version, which shared step 3's premise. It was not tried here, but nothing in this rule stops it.
- Step 5 reads a tell that the operator can drop, at the price of its liars' backing for each other. Step 4's base rate can be
  raised with decoys. Step 3's good-host test can be turned against the honest by a flood that claims their whole region.

## To run it

```
g++ -std=c++23 -O3 -shared -fPIC -DRULE='"outcasts.h"' rival.cc -o rival.so
ACCURACY_CHECK=<the accuracy check's folder> python3 harness.py --seed 6 7 --start sleepers founders --epochs 6
```

Rival places come from the check's own hosts, which flatters the sketch a little. It estimates no positions.
