# The founders' trial, a last time

A model did this, after [the second time](rule-4-founders-again.md). Pairs are % verified / % accepted.

## How it was measured

The *arena* figures are of 88 cases of founders' families on seeds from 100, with the anchors' routes: 45 in kind worlds, 25 in wild ones and 18 in `everyday` ones.
The *studies* are first epochs of 9,000 relays on those routes, placed as Tor's are. 24 have a ring of six empty points around a flooded town, 40 flood up to six countries, and 24 do so with escorts.
Their liars rent the nearest hub over 1,050 km away, and pad to good times. We compared options on all of these.

## What was kept

| Change | Gain | Cost |
|---|---|---|
| A remote town waits for its missing founders in a thin epoch. | A flood there is refused. | Its honest survivors wait too. |
| Only an anchor proves a dominant cohort. | Ring studies 99.2 / 93.5 to 99.1 / 57.4 | See below. |
| Towns nearby excuse at most two crowds of such a cohort. | 1,350 in Istanbul and 1,326 in Minsk are refused, who had all passed. | None seen |

On 88 new cases from seed 200, dominance refused two honest hubs of the US: 430 relays beside liars, and 1,130 that nine honest dissenters found very slow.
The last row at first reached every disputed cohort, and there refused 930 honest relays in Poland. We narrowed it after seeing that, so those seeds are no longer unseen.

## What lost

| Option | Result |
|---|---|
| Every disputed cohort of over 1.5% of the roster loses its most favourable provers, up to its own size. Over 3%, it needs proof. | Rings 25.7 accepted, but the arena loses 5 to 8 points of the honest, mostly the east of the US. |
| [Each party of objectors to founders is heard alone.](rule-4-founders/parties.patch) | Escorted studies 98.7 / 66.5 to 98.5 / 59.6, for 0.1 points in the arena. But `preview` misses the bounds of two tests by one join each. |
| A place is dominant once it merely outnumbers its region. | Rings 34.9 accepted, but Seattle, Dallas and New York are refused in some worlds. |
| The crowd of a small country must be proved from abroad. | Floods 15.7 accepted to 5.6, but two of eight calm studies lose 6 points. |

## The alarm

Most of those whom a full alarm costs are honest towns that are late themselves, and small ones that only each other can prove.

| Option | Result |
|---|---|
| It reaches the punctual only if the late are in many towns. | Where liars claim empty towns, 1 to 3 points more of the honest for 22 to 55 more of the liars |
| It spares cohorts that other towns watch. | Four late towns cost 5.9 points for 6.9. But empty towns go from 74.2 accepted to 77.7, and two arena cases of `empty` accept 8 and 10 more. |
| It spares the punctual of a country that is too large to collude. | 0.3 more verified in kind worlds, and 0.1 more accepted in wild ones. The studies of four late towns do not change. |
