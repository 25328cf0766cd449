# The schedule

## The problem

A witness can expose a lie only if it is nearer to the claim than to the liar. Eighty uniform partners miss all of 30
Icelandic relays 77% of the time, and with them the starting vote verified 80-91% of honest relays with no attack. So partners
come from rings around the claim. That leaves three things open: how to spread the picks, what a relay can learn that its
attacker's choice of claims cannot stack, and what happens when a place's few witnesses are wanted by a thousand newcomers.

The starting schedule is in [scoring/starting-rule/schedule.cc](scoring/starting-rule/schedule.cc). The figures below come from the
[sketch](scoring/sketch/), on the accuracy check's three worlds with three or four seeds, founders, one epoch. They are % of honest relays
verified with no attack, and then % of false claims accepted under `edge`. Compare only within a row.

## Options

| Option | Numbers | Kept |
|---|---|---|
| Picks of 11, 10, 8, 5, 3, 1 by ring; then 18, 10, 5, 3, 2, 1 | 97.8; 97.9, over worlds that include faster routes and more home lines | 17, 12, 6, 4, 2, 1 |
| More middle and far picks (8, 8, 7, 8, 8), for evidence from a town's far side | 97.6 and 11.3 to 97.5 and 9.8, but `edge-backed` 4.7 to 5.8 | no |
| A town of k drawn with odds k^¾, k^½, k^¼ | 97.9, 97.9, 97.8; `edge` 16.9, 17.3, 16.5 | no |
| A witness among k within 100 km drawn with odds k^-0.5, k^-0.8, k^-1 | 98.3, 98.4, 98.4; `edge` 11.3, 9.8, 10.8; partners 82, 77, 74 | k^-¾ |
| Spread the picks over distinct points within a town | 97.9 either way; `edge-backed` 4.3 to 5.0 | no |
| Six strangers, drawn evenly from the roster | `frame-region` 88-93 verified to 98 | yes |

The first guess was that better draws would buy a point or two. They buy almost nothing. Once 30 near witnesses are heard, what fails is
a host with a bad line or bad local peering, and more witnesses say the same of it.

The discount is by the crowd within 100 km and not by town, for a reason that no case of the check shows. Claims are free, so with
a discount by town, colluders who split over eight empty suburbs would outweigh the city between them. With a discount by
density, the first ring is drawn almost evenly.

## Strangers

Every ring can be stacked by claiming it. The strangers are the one sample in which colluders are about 15% whatever they claim, so
they answer the one question that needs a global majority: is this witness at odds with everybody? The schedule marks them, since
a far partner that *picked us* is not a fair sample. They are paired first, before any witness is full.

## Load

The starting schedule shuffled all picks and dropped those beyond a witness's cap. With 1,350 newcomers who claim Iceland, that
leaves each with about four of its 50 witnesses, and takes most of the Icelanders' own picks from them. A colluder among those
witnesses is then the only judge of some newcomers. This was found by argument, and now has a test. So:

- Witnesses are paired first, rank by rank, so that a popular witness serves its neighbours before far relays. Only the four farthest picks
  go before those, [so that a crowd cannot take all of its partners](outages.md#an-attack-on-the-mend).
- Each keeps 30 places for newcomers.
- A newcomer gets two thirds of its 20 nearest picks, or nothing.
- Newcomers make 68 picks, not 42, since nobody picks them and their sample decides whether backers can carry a lie.

The price is that a flood of newcomers delays an honest newcomer in the same place, until the draw admits it.

## Not built

A schedule that sends the next epoch's probes where the doubt is. The worst epoch of a founders' attack is the first, when there is
no doubt to follow yet. And more probes between two sides cannot say which one is real.
