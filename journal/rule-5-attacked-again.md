# A third model's attacks on version 5

*Shipped* here means 8e2df2fb. [Later attacks](rule-5-steered.md) have the figures of the weights that followed.

**There is a cheap way in on those weights.** With one machine 270 km from an empty place, twelve keys and twelve far hosts, [a thin ladder](bugs/version-5-climbs-a-thin-ladder.md) gets 78% of its liars verified. Six keys and five hosts get 18%.
With no machine within 400 km, the ladders of ordinary steps and the distant friends get none in. Two exceptions are [the switch](bugs/the-switch-anchors-small-lies.md), and a ladder of 8 km steps, where 2 of 10 passed for a few epochs at 360 km.

## Method

The harness and worlds are those of [the earlier attacks](rule-5-attacked.md). What is new is that a liar answers each prober from the quickest of several hosts, all over 1,030 km from its claim, and poses as a data centre with direct routes.
A figure is the worst epoch of two worlds, seeds 911 and 912, with 80 to 1,000 liars. Rows marked * were tuned on seed 1, and played on 921 and 922.

*Before* is weights 2d0c56ca behind the earlier proof. *Other* is 4a234533, those weights fitted on behind the shipped proof, which was not shipped.
**The rule's author had the first finds while fitting,** and could run them: ladders of several keys, `outposts`, `stepping-back`, `scatter`, `blackout` and the honest worlds. Count those as trained on.
Thin ladders came too late for the lessons, but the proof was mended twice for them. `pose` and `withheld-ipv6` were kept back until the fit was done, and `mute` came after it.

```
T=stones=1,liars=1,epochs=10
python3 journal/rule-5-attacked/play.py DATA --seeds 921 922 \
  ladder:rungs=5,away_km=270,shrink=0.6,empty_km=250,$T,hosts=12,km_per_ms=47,escorts=7 \
  ladder:rungs=1,away_km=270,empty_km=250,$T,hosts=5,km_per_ms=56,escorts=5
python3 journal/rule-5-attacked/play.py DATA --seeds 911 912 ladder:rungs=3,hosts=5,km_per_ms=62,kicked=8 \
  outposts:epochs=72 outposts:most=4,friends=8,epochs=40 blackout:east=-30,share=0.5 scatter:newcomers=200
python3 journal/rule-5-attacked/volunteers.py DATA --seed 911 tor small sparse homes peering
```

## False claims accepted, in %

| Attack | Version 4 | Before | Other | Shipped |
|---|---|---|---|---|
| `ladder` to 800 km from its machine, with three keys to a stone | 10 | 94 | 0 | 0 |
| The same from one far host | 7 | 86 | 0 | 0 |
| One key to a stone, to 430 km | 18 | 16 | 0 | 0 |
| To 400 km, in steps of 40 km | 26 | 21 | 0 | 0 |
| To 270 km, with two escorts | 36 | 14 | 46 | **16** |
| With seven escorts, twelve hosts and slower routes * | 70 | | | **78** |
| With five escorts and one host * | 59 | | | **21** |
| Five escorts and no stone * | 45 | | | **18** |
| Through the switch, with no machine ever within 1,030 km | 13 | 9 | | **6** |
| `stepping-back`: a first proof from 500 km, and renewals from 1,010 | 34 | 12 | 31 | 0 |
| `outposts`: friends 400 km from a town of five at most, for 40 epochs | 59 | 11 | 20 | 0 |
| Four friends in the town, for 72 epochs | 34 | 15 | 21 | 0.5 |
| Eight friends in a town of four at most | 78 | 20 | 56 | 0 |
| Four friends, and the liars are `mute` | 28 | 2.3 | 15 | 0 |
| `pose`: four friends, while America's near honest are down | 32 | 16 | 29 | 0.9 |
| Movers with five friends, as a search against other weights found them | 32 | 5 | 57 | 1.2 |
| Home lines of 11 ms that move, with one friend | 41 | 5 | 9 | 1.3 |
| Eight founders in each of many watched towns | 64 | 16 | 30 | **14** |
| In towns of four at most | 83 | 34 | 38 | **20** |
| `far-ipv6` | 4 | 28 | 13 | **8** |

The shipped weights also accept none of `backhaul`, `hamlet`, `far-hamlet`, `quick-routes` and `moving-homes`. **Two fits behind one proof differ by up to fifty points,** since most of these liars are proved. No search was run against the shipped weights.

## Honest relays verified, in %

| Attack or world | Version 4 | Before | Shipped |
|---|---|---|---|
| `calm` | 98.1 | 97.0 | 97.5 |
| `blackout` of America by 88 keys | 79.7 | 79.1 | 96.3 |
| By 368 keys, which [halve each town](bugs/version-5-refuses-a-halved-continent.md) | 79.8 | 78.8 | **79.0** |
| `dissenters` who halve remote towns | 79.4 | 83.4 | 88.8 |
| `scatter`: one-key towns slander newcomers, who are watched | 95.0 | 80.2 | **90.0** |
| `withheld-ipv6`: the victims' IPv6 addresses, of which about 91% are offered in a calm | 62.8 | 81.8 | **69.4** |
| *[No attacker](rule-5-attacked/volunteers.py), seed 911:* `tor` | 97.6 | 95.5 | 96.1 |
| `measured` routes | 94.3 | 94.0 | 94.9 |
| `small`: 600 relays | 95.8 | 92.1 | 92.2 |
| `sparse` | 96.1 | 93.9 | 94.3 |
| `homes`: many, with slow evenings | 92.0 | 87.2 | 93.1 |
| `peering`: 40% of pairs of providers meet only at a large exchange | 94.5 | 87.4 | **88.7** |
| `families`: a tenth have only IPv6 | 96.7 | 90.7 | 95.6 |
| `young`: 15% are founders | 71.2 | 91.8 | 92.3 |

In `peering` the fitted part refuses five points of proved data centres. Elsewhere the proof loses most: slow lines, homes whose provider routes through the capital, and towns of under five.

## What failed

Pulling a town across a border (`pull`), giving homes a good line by far claims (`antipodes`), scattered slander of old witnesses, and ladders with only IPv6 gained nothing. They were played only before the mends.
