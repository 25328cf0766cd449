# Liars who tune themselves to the weights

**There is still a cheap way in on the shipped weights, 9b1559cc, for founders and for those with a machine nearby.** The rule and its weights are public, so a liar can replay each epoch before it is timed, and keep the delays that the fitted part likes best.
Two founders on one far host then hold an empty place 56% of the time, where untuned they fall to 2%. On a running network, three friends get 15% of their newcomers in, where untuned they get none.
These attackers gain only where the proof admits them. So against them count on the proof, and take the fitted part for a cost.

The shipped rule accepts fewer liars than the one before it in nearly every row, and far fewer than version 4. It pays with up to 2.3 points of the honest, and 8 of slandered newcomers.

## Method

A model that wrote none of the rule played these, in [the earlier harness](rule-5-attacked.md). *Before* is commit d047d060, with weights 8e2df2fb. *Shipped* is [two networks and one mend of the proof](rule-5-two-fits.md).

| Attack | What it does |
|---|---|
| [`steered`](rule-5-attacked/steering.py) | In each epoch, each site tries twelve changes to its delays, reports and silences on a copy of the rule. It knows the epoch's partners and the routes, but not the jitter or the losses. |
| [`siege`](rule-5-attacked/siege.py) | Each site rehearses 24 whole runs with other beacons, and varies its claim, its hosts, its friends' machine and its pose. One more run is counted. |
| [`lodgers`](rule-5-attacked/weather.py) | A relay with no friend is at its claim for one epoch in six, and feigns a slow evening for the rest. |
| [`crowd`](rule-5-attacked/weather.py) | Keys try to skew what the fitted part pools over a country and the world. |

```
P="python3 journal/rule-5-attacked/play.py DATA --seeds 941 942 --honest 1000"
$P --calm 0 steered:founders=1,friends=0,liars=2,empty_km=200,epochs=12,alone=1 \
  steered:founders=1,friends=0,liars=3,hosts=3,watchers=3,epochs=24 siege:founders=1,friends=0,liars=4,hosts=3,watchers=3
$P steered:hosts=5,friends=3,epochs=60,patience=8 steered:hosts=3,friends=7,most=3,epochs=30,alone=1 \
  steered:hosts=3,friends=0,liars=3,most=3,movers=1,epochs=30,alone=1 siege:friends=5,hosts=3,base_km=200 \
  siege:friends=3,hosts=5,base_km=1030,rounds=12 lodgers crowd:unlisted=1,keys=6 crowd:truthful=1,silent=0.5
```

## New attacks

**The rule's author was told figures of these while choosing, and was not given their code.** They were written on seeds 1, 931 and 932, and judged on 941 and 942. Each search ran against the rule of its column.

Figures are false claims accepted in the worst epoch, in %, with the untuned (`tries=0`) in brackets. A row has 42 to 96 sites, so a gap of under ten points may be chance. A dash was not played.

| Attack | Version 4 | Before | Shipped | Proved at the end |
|---|---|---|---|---|
| *Founders* | | | | |
| Two on one host, 200 km from any honest relay, `steered` | 99 (100) | 71 (48) | **57** (39) | 100 |
| The same, in the twelfth epoch | 95 (98) | 56 (3) | **56** (2) | |
| Three on three hosts, in a town of three or more, `steered` | 46 (44) | 17 (1) | **16** (0) | 24 |
| Four on three hosts in such a town, `siege` | 52 | 23 | **13** | 27 |
| *A running network* | | | | |
| Three friends and a newcomer on five hosts, `steered` for 60 epochs | 32 (29) | 20 (4) | **15** (0) | 46 |
| Seven friends, with three honest at most within 200 km, `steered` | 52 (50) | 21 (10) | **12** (2) | 60 |
| Three movers from such a place, who keep no machine there, `steered` | 27 (25) | 1 (0) | **4** (0) | 43 |
| Five friends on a machine 200 km off or more, `siege` | - | 7 | 0 | 30 |
| Three on a machine 1,030 km off or more, `siege` | 10 | 0 | 0 | 12 |
| `lodgers` | - | 2 | 0 | 88 |

**These are floors.** The three friends and the movers were still gaining in their last epoch, and the search is blind, where gradients would not be.
On seed 1, against a candidate that was not shipped, the two founders reached 100% and the seven friends 48%.

The 12% who were proved from 1,030 km look like a broken bound, and are not. All sites have one operator, and each of those ten claims lay within 271 km of another site's machine.
Other rows may have had such help too, unless they are `alone`. So no row tests an operator with no machine near any claim.

## The earlier attacks again

Settings are as in [the last record](rule-5-attacked-again.md), with shorter runs, on seeds 931 and 932. **The rule's author could run all of these, chose partly by seed 931, and wrote lessons after reading the thin ladder.** Count them as trained on.

| False claims accepted in the worst epoch, in % | Version 4 | Before | Shipped |
|---|---|---|---|
| Thin ladder, with seven escorts and twelve hosts | 64 | 65 | 16, and 1 from the fifth epoch |
| Five escorts and no stone | 36 | 9 | 2.5 |
| Eight founders in each of many watched towns | 81 | 15 | 7 |
| In towns of four at most | 83 | 17 | 9 |
| `far-ipv6` | 3 | 7 | 5 |
| `stepping-back` | 9 | 0 | 0 |
| `outposts`: eight friends in a town of four at most | 71 | 1 | 0 |
| A ladder of 1,100 km through the switch, on seed 931 | 11 | 0 | 0 |

The last record does not give the settings with which the switch accepted 6%, and two guesses did not find them. So that row does not show [the bug](bugs/the-switch-anchors-small-lies.md) mended.

| Honest verified on seed 931, in % | Version 4 | Before | Shipped |
|---|---|---|---|
| `small`, in the last epoch | 98.8 | 92.9 | 92.3 |
| `homes`, in the last | 96.0 | 93.8 | 93.6 |
| `peering`, in the last | 94.3 | 87.1 | **84.8** |
| `scatter`: slandered newcomers, in the worst | - | 93.5 | **85.0** |
| `withheld-ipv6`: the victims' addresses, in the worst | - | 69.5 | 70.7 |

In `peering` the fitted part refuses 11 points of proved relays, nearly all in data centres.

## What failed

- **One pose for all.** Sites that shared what they learned (`sharing=1.5`) got 7% in, and 17% without. Each place seems to need its own tuning.
- **Trying again.** Untuned liars who came back as newcomers every two epochs got one of 48 in, and not for long.
- **The cheapest plan.** One friend, one liar and one host got one of 48 in after 60 steered epochs.
- **Skewing the pools.** A thousand unlisted keys among a thousand honest left 96.7% verified. True witnesses who moved away and fell half silent left 93.7%. Both rules gave the same.
- **A wrong guess.** The first pair of networks, 8e2df2fb and 2d0c56ca, ended worse than the first alone in six tuned attacks of six, with one world each. We blamed the more trusting one's share of the say, but their plain minimum mended only two rows of four.
