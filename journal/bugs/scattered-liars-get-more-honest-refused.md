# Scattered liars get more honest towns refused than they used to

Status: fixed

- **Found by** a model that compared two builds of rule version 2. With 9% of liars in London, 92.2% of the honest were verified, and 94.6% before.
- **Cause.** Three mends that each keep liars out: [a cohort must lag more](real-routes-dismiss-a-towns-dissent.md) before its dissent is dropped (1.2 points), [lines count once](home-lines-are-credited-twice.md) (0.8), and [slow lines leave the ceiling free](a-new-flood-passes-in-congestion.md) (0.2). They stay, since a liar accepted is worse.
- **Tried.** The table has the script that found it, five families of the arena on seeds 100 to 111, and a test on the anchors' real times. There each small city outside Europe in turn gets three more witnesses, and 30 liars at the best host over 1,000 km away. Each option gives liars a city, so none was kept.

| Option | Script | Arena | Cities taken |
|---|---|---|---|
| The rule as it was | 92.2 | 91.6 / 4.5 | 0 |
| The lower bar for fewer than six dissenters | 93.4 | 91.8 / 4.6 | 6 |
| Three undisputed cohorts can find a dissenter slow, though unproven | 94.2 | 92.0 / 4.6 | 2 |
| Any one can | 94.9 | 92.2 / 4.8 | Not run |

- **Test.** `TwoWorlds.AFewFarDissentersOrASmallTownWithSlowRoutes`.

## Under version 3

The above is about version 2, whose tests are gone.
For one town no rule can tell (`TwoWorlds.AFewFarDissentersOrASmallTownWithSlowRoutes`). But liars in every town also cost the large remote ones, since the usual dissent adds to the charge for being a crowd.
Taking half of the usual dissent off mended it, and gained 0.15 points in kind worlds and 0.4 in wild ones. But it let a flood in during a partition. `Flood.ThatIsScatteredOverEveryTownCostsNothing` showed the bug.
It is mended that way now, but nothing is taken off once the usual dissent is over a fifth, which only a fault can cause.
