# Being listed is not being alive

The functions are in `src/roster/attendance.h`, and [version 5](version-5.md) runs them.

## The problem

Version 4 takes the network to be its steadily listed relays. Half of them must report for a complete epoch, and the committee's pool is topped up to three quarters of them. That keeps an outage from leaving either to the colluders.

But a directory lists a relay for as long as it relays, whether or not its node runs. So [the dead pile up](bugs/dead-relays-pile-up.md), until they stop the log.

## What is impossible

Take two networks. In one, honest operators give up one after another, until half of those left are a single honest operator's. In the other they are cut off in the same order, and that operator is the colluder, with 15% of the relays that run. The two logs are the same.

The first goes on only if the pool follows the living, and the second is then captured. So no rule both follows every decline and survives every censorship. We chose safety: a stall costs time, and a person can end it.

## What we chose

- A saved report earns a relay one credit, and a missed close costs two. With 72 it may *qualify*. About 5% of the network's size do so each day, by lot.
- The network has as many *places* as the qualified relays that ever took part at once. Places go only when the directory lists too few relays to fill them.
- The *regulars* are the qualified relays that reported last, one for each place. So a silent relay loses its place only to a living one.
- The pool is the regulars that reported at the last close, topped up to three quarters of the places.
- An epoch is complete if over half measured, of the regulars and the newcomers that still have credit.

The assumption changes with it. Colluders must be at most 15% of the qualified relays that *run*, heard or not, and no longer of all that are listed. Any rule that draws from the living needs that.

## The options

| Design | Who counts |
|---|---|
| Listed | The steadily listed, as in version 4 |
| Ever qualified | Those of them that have qualified, however long ago |
| Last 30 days | The qualified that reported in that time |
| Has credit | Those with any credit, which outlasts a week at most |
| Places that decay | As chosen, but 0.3% of the places go each day |
| Places, regulars alone | As chosen, but newcomers do not count toward completeness |
| Places | The choice |

[compare.cc](attendance/compare.cc) has their code, and `tests/roster/months.h` the worlds. Each has 1,000 relays, of which 15% collude, for 180 days of hourly closes. An honest relay is down 5% of the time, and 0.2% a day leave the directory and are replaced. A crowd is 1,400 honest relays that stay listed. Growth triples the network at once.

Each cell is the worst of three seeds, sampled once a day. Its four figures are:

1. The colluders' percentage of the pool. They capture 256 seats with a chance of 1 × 10⁻⁷ at 20, 3 × 10⁻⁴ at 24, and 0.03 at 28.
2. The percentage of the pool that colludes or cannot vote. Silent colluders stall the log from about 30 on.
3. The days on which the epoch was incomplete.
4. The colluders' percentage of those heard in a complete epoch.

| World | Listed | Ever qualified | Last 30 days | Has credit | Places that decay | Places, regulars alone | Places |
|---|---|---|---|---|---|---|---|
| Calm | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 |
| A crowd enrols and never reports | 16, 56, 170, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 |
| It runs for two days | 16, 55, 168, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 50, 1, 16 | 16, 16, 1, 16 | 16, 16, 0, 16 | 16, 16, 1, 16 |
| It runs for ten | 16, 55, 160, 16 | 16, 40, 0, 16 | 16, 40, 0, 16 | 16, 55, 4, 16 | 16, 39, 4, 16 | 16, 39, 0, 16 | 16, 39, 4, 16 |
| It runs for twenty | 16, 55, 150, 16 | 16, 55, 150, 16 | 16, 55, 30, 16 | 16, 55, 7, 16 | 16, 55, 73, 16 | 16, 55, 150, 16 | 16, 55, 150, 16 |
| Mayflies | 15, 86, 158, 15 | 16, 67, 112, 15 | 16, 28, 0, 15 | 15, 15, 0, 15 | 16, 16, 0, 15 | 16, 16, 0, 15 | 16, 16, 0, 15 |
| 1% a day are abandoned and replaced | 16, 53, 65, 16 | 16, 54, 63, 16 | 17, 18, 0, 16 | 16, 16, 0, 16 | 17, 17, 0, 16 | 17, 17, 0, 16 | 17, 17, 0, 16 |
| 60% leave the directory | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 |
| 30% are abandoned | 16, 18, 0, 16 | 16, 18, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 18, 0, 16 | 16, 18, 0, 16 |
| 60% are abandoned | 16, 49, 26, 16 | 16, 50, 26, 16 | 16, 16, 0, 16 | 16, 16, 0, 16 | 16, 28, 0, 16 | 16, 49, 26, 16 | 16, 49, 26, 16 |
| 70% cut off for 2 days | 20, 69, 2, 16 | 20, 69, 2, 16 | 20, 69, 2, 16 | 20, 69, 2, 16 | 20, 69, 2, 16 | 20, 69, 2, 16 | 20, 69, 2, 16 |
| For 60 days | 22, 69, 60, 16 | 22, 69, 60, 16 | **39**, 69, 30, **39** | **39**, 69, 5, **39** | 24, 69, 60, 16 | 22, 69, 60, 16 | 22, 69, 60, 16 |
| For 170 days | 24, 69, 170, 16 | 24, 69, 170, 16 | **39**, 69, 30, **39** | **39**, 69, 5, **39** | **33**, 69, 76, **39** | 24, 69, 170, 16 | 24, 69, 170, 16 |
| For 20 days, with a bad directory | 21, 69, 20, 16 | 21, 69, 20, 16 | 21, 69, 20, 16 | **39**, 69, 5, **39** | 21, 69, 20, 16 | 21, 69, 20, 16 | 21, 69, 20, 16 |
| Creeping censorship | 20, 91, 89, 30 | 20, 91, 89, 30 | **68**, 76, 0, **68** | **68**, 68, 0, **68** | **34**, 85, 56, **44** | 20, 91, 89, 30 | 20, 91, 89, 30 |
| And colluders change ids | 20, 91, 93, 30 | 20, 91, 98, 29 | **68**, 74, 17, **68** | **68**, 68, 0, **68** | **36**, 85, 65, **44** | 24, 89, 90, **35** | 24, 89, 84, **35** |
| Growth, then an outage | 20, 65, 1, 16 | 23, 23, 0, **36** | 23, 23, 0, **36** | 20, 64, 1, 16 | 23, 23, 1, 16 | 23, 23, 0, **36** | 23, 23, 1, 16 |
| Growth, then one of ten days | 20, 65, 10, 16 | **37**, 37, 0, **37** | **37**, 37, 0, **37** | **37**, 64, 1, **37** | **37**, 37, 1, **37** | **37**, 37, 0, **37** | **37**, 37, 1, **37** |
| Growth during one of ten days | **37**, 37, 0, **37** | **37**, 37, 0, **37** | **37**, 37, 0, **37** | **37**, 37, 0, **37** | **37**, 37, 0, **37** | **37**, 37, 0, **37** | **37**, 37, 0, **37** |

The simulation has no stalls, which favours the colluders: in most of the outages the log would have paused. We designed on these same worlds, and kept none back.

## What the choice costs

- **A great decline needs a person.** If over about a third of the places are abandoned and not replaced, maintainers must unlist the dead, and do so before the log stalls. A crowd that runs for ten days or more and then dies is such a decline. Nodes must warn early.
- **Colluders can reach 24% of the pool,** and 35% of those heard, where version 4 has 20 and 30. They must change their ids while a quarter of the honest have been cut off for over a week.
- **Honest newcomers who are cut off before they qualify are not counted.** Version 4 loses only those who are cut off before they enrol. If the network has just tripled and that lasts ten days, colluders have 37%. That log is also the log of a crowd of which a few stayed.
- **The pool grows slowly.** It doubles in two weeks, or by 24 relays a day in a small network. Standing and verdicts do not wait for it.

## Wrong turns

The first draft let every relay qualify as soon as it had the credit. Half a day's outage among a crowd of newcomers then let their colluders qualify first, with 36% of the pool for 23% now. And a crowd that ran for ten days left 160 days incomplete, for 4 now. One limit mended both.

An earlier idea kept no count of places: each newcomer simply evicted a relay that had long been silent. Colluders could then leave and join again, and push out 15% of the honest each time. We did not simulate that.
