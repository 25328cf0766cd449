# Heirs, which we took out again

## The problem

The fitted part refuses three in four successors in small towns, since the far newcomers of lying founders give the same times. The two worlds differ only in number.
So we let a town of up to 16 witnesses keep a place for each founder, up to eight. Its oldest other witnesses filled the vacant ones, and the fitted part saw them as founders.

Models made, measured and attacked all of this, on the RIPE Atlas anchors' routes.

| Rule | Successors in data centres | Far newcomers in a ring of towns around lying founders | Far keys added after the honest founders left | Keys that earned a place, and then moved far away |
|---|---|---|---|---|
| No heirs | 22 to 32% | 0 of 48 | 0 of 24 | 0 of 24 |
| Any witness can be an heir | 88 to 94% | 21 of 48 | 24 of 24 | 24 of 24 |
| Only one whom a founder found quick, and only at that founder's claim | 88 to 94% | 0 of 48 | 0 of 24 | 24 of 24 |

[heirs.patch](rule-6-heirs/heirs.patch) is the last row, with its tests.

## Why neither stayed

The last column is a twin. Once a remote town's honest founders have gone, nobody is left who could notice that their successors moved to a hub. A founder can do the same, but a launch chooses its founders, and anybody can wait to be an heir.
Those towns are the countries that clients pick by name, and founders leave them all in the end. We refuse the honest before we admit a liar.

Heirs also had no heirs in the last row, so they would only have put the loss off by one generation. And when 60 appeared at once, the founders beside them fell from 90 to 38 verified for six epochs.
