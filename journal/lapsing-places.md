# Letting the places of the long silent lapse

The code is `src/roster/lapse.h`, from version 6 on. [attendance.md](attendance.md) has the design that it extends.

## The problem

Under version 5 only unlisting lowers the number of places. A volunteer whose node stops, while the relay runs on, keeps a place until a newcomer takes it. So in a network that shrinks, [losses add up until the log stops for good](bugs/slow-attrition-seats-the-dead.md).

## What is impossible

A slow decline, and a censor who cuts off the same relays in the same order for ever, give the same log. Whatever decline a rule follows, it also follows that censor, until the colluders capture a committee.
So the choice is only which declines to follow, and how long a censor must keep going unnoticed.

## The model

`tests/roster/months.h` plays 1,000 relays hour by hour, of which 15% collude, with the real functions. [compare.cc](lapsing-places/compare.cc) makes this table, with one seed. The log never stalls there, which favours the colluders.
Each cell has the worst day's colluders in the pool (%), its seats that collude or cannot vote (%), and the days that were incomplete. In the worlds of decline the colluders shrink with the rest.

| World | Version 5 | After a week, 1.2% a day | After a week, 0.3% a day | After 50 days, 0.6% a day, at any turnout | **After 50 days, 0.6% a day** |
|---|---|---|---|---|---|
| Calm | 15.9, 16, 0 | 16.0, 16, 0 | 16.0, 16, 0 | 16.0, 16, 0 | 16.0, 16, 0 |
| 0.1% a day are abandoned, for three years | 16.0, 31, 0 | 16.2, 16, 0 | 16.2, 16, 0 | 16.2, 16, 0 | 16.2, 16, 0 |
| 0.25% a day, for two years | 15.9, 63, 329 | 16.3, 16, 0 | 16.3, 16, 0 | 16.3, 16, 0 | 16.3, 16, 0 |
| 0.35% a day, for two years | 15.9, 80, 496 | 16.3, 16, 0 | 16.2, 80, 321 | 16.3, 16, 0 | 16.3, 16, 0 |
| 0.5% a day, for a year | 15.8, 71, 206 | 16.3, 16, 0 | 16.0, 71, 188 | 16.1, 19, 0 | 15.9, 71, 203 |
| 70% of the honest are cut off for 170 days | 18.4, 74, 170 | 18.4, 74, 170 | 18.4, 74, 170 | 38.3, 74, 77 | 18.4, 74, 170 |
| 30% | 21.3, 26, 0 | 21.3, 26, 0 | 21.3, 26, 0 | 21.4, 26, 0 | 21.3, 26, 0 |
| 22% | 19.6, 20, 0 | 19.7, 20, 0 | 19.7, 20, 0 | 19.7, 20, 0 | 19.7, 20, 0 |
| 30%, and colluders change ids | 21.3, 21, 0 | 21.3, 21, 0 | 21.3, 21, 0 | 21.3, 21, 0 | 21.3, 21, 0 |
| A further 0.6% are cut off each day | 20.0, 91, 69 | 62.8, 71, 0 | 23.5, 89, 50 | 37.1, 83, 27 | 20.0, 91, 69 |
| The same, and colluders change ids | 23.5, 89, 63 | 27.6, 87, 50 | 24.2, 89, 60 | 39.4, 82, 44 | 23.5, 89, 63 |
| A further 0.25% each day, for a year | 20.0, 58, 46 | 32.5, 32, 0 | 32.5, 32, 0 | 32.5, 32, 0 | 32.5, 32, 0 |

All but the fifth column let a place lapse only while four fifths of the regulars have reported in the last day.

## What each condition gains

- **The turnout** makes one outage safe, however long. Without it, the outage of 170 days leaves 38% of the pool to the colluders.
- **The long silence** shuts that gate before any place has lapsed, if relays vanish faster than 0.4% a day. With it, both tests of creeping censorship hold with version 5's bounds.
- **The rate** bounds a censor who stays just under the gate. With the silence, it takes 99 days to bring 15% to 20%.

The state keeps its form, and no relay is marked. Only the number of places falls, so a relay that returns has its place back at the next close.

## Wrong turns

- The first draft waited a week, and relied on a slow rate. It failed the existing test of creeping censorship, with 24% of the pool and 36% of those heard. Waiting longer allowed twice the rate, and passed.
- Letting a place lapse only at one exact age needs no gate. But one machine's relays die together, and only one of them would lapse. Colluders could also use up an outage's places by changing their ids. This was argued, and not built.
- Restoring recent lapses whenever the turnout falls is as safe as the long silence. But it adds dead places in the middle of an outage, just when a restart needs 60%. This too was only argued.

## Restarts and partitions

A lapse is a change of electorate like any other. `spec/restart.pml` already lets a block change the electorate, provided that colluders are under 20% of each. So the model needs no new step, and the bounds above are what it assumes.
A side without a quorum seals nothing, so nothing lapses there. A restart skips numbers, which makes a silence look a day or two longer. Credit, which only closes use up, must be gone too.
A forced restart may skip 32 terms, so that 18 days of silence pass for 50. The turnout and the rate still hold, and it touches only relays that were silent before that restart. Those who sign it gain nothing, since they may unlist such relays at once.

## What it costs

- A censor who cuts off a further 0.25% of the honest each day, for a year, and is never noticed, gets a third of the pool. Under version 5 the log stalled instead, unless maintainers unlisted those relays, as they were advised to.
- A model that wrote none of this found a cost that we had missed. Seats may be drawn from three quarters of the regulars, so lapses add to a second outage. With 22% of the honest cut off for good, three more hours of outage at a draw gave the colluders 22% of the pool on day 70 and 24% on day 88, where version 5 gives 19.5%. At 25%, one draw in a thousand is captured.
  Topping the pool up by the lately lapsed would end that. But the state cannot tell them from the replaced, so every network with churn would seat its absent. That is not built.
- A network in decline carries the dead of its last 50 days.
- A decline of 0.5% a day or more, or a sudden loss of over a fifth, still needs the maintainers.
