# Version 4's scenarios, played against version 5

Version 5 must reopen no attack that version 4 closed, and should end its open bugs. So the scenarios of both moved to `tests/attacks`, where each is compiled once for each version, with the same bounds.
**With weights `4961ebd7`, version 5 misses that aim.** It fails 100 of 318 scenarios, and 85 of those fail a check that version 4 passes.

[A later fit](rule-5-doubt.md#results) has today's counts. The tables here are of those first weights.

Three things qualify these figures.

- Version 4 was mended until it passed these very scenarios, and most demand that not one liar pass, or not one honest relay fail. They show where version 5 is weak, and not which version is better on new worlds.
- [The training worlds](rule-5-worlds.md) were widened after reading the scenarios and their failures. So a pass shows no more than that a kind was learned.
- "Fixed" means that the bug's own expected failures pass. Each is one world, or a few. And some refusals are fixed only at the price of their twins: an honest crowd in a lonely town is now verified, and so is a flood of it.

## Where version 5 fails

| Bug | Scenarios that fail | Of those, by a check that version 4 passes |
|---|---|---|
| [version-5-refuses-honest-towns](bugs/version-5-refuses-honest-towns.md) | 34 | 28 |
| [version-5-admits-liars-in-a-fault](bugs/version-5-admits-liars-in-a-fault.md) | 13 | 13 |
| [version-5-verifies-alike-worlds](bugs/version-5-verifies-alike-worlds.md) | 13 | 8 |
| [version-5-verifies-movers](bugs/version-5-verifies-movers.md) | 12 | 11 |
| [version-5-lets-founders-take-a-town](bugs/version-5-lets-founders-take-a-town.md) | 11 | 9 |
| [version-5-mistakes-address-families](bugs/version-5-mistakes-address-families.md) | 9 | 9 |
| [version-5-keeps-newcomers-out](bugs/version-5-keeps-newcomers-out.md) | 4 | 4 |
| [version-5-misnames-some-findings](bugs/version-5-misnames-some-findings.md) | 4 | 3 |

Of the 7 attacks on a Tor-like network, at 2,000 relays on drawn routes, it fails `TorLike.FoundersDoNotOutvoteATown`. The founders take one of its eight towns whole, as they do at 9,000 relays on the anchors' routes.
One case of the arena is [far worse than under version 4](bugs/version-5-accepts-liars-with-several-hosts.md).

## Version 4's open bugs

Fixed: 16, Open: 9, Open, and worse: 2, Not played: 2, Two worlds: 1. "Two worlds" means that only pairs of worlds with the same reports are left, in which version 5 verifies.
All stay listed as open, since nodes still run version 4. The arena's cases are those of `tests/lab_arena`, in % of the worst epoch, for version 4 → version 5 with weights `4961ebd7`.

| Bug | Its checks that version 5 passes | Its cases in the arena | Under version 5 |
|---|---|---|---|
| [escorts-carry-newcomers-in](bugs/escorts-carry-newcomers-in.md) |  | `long-siege` 1.5 → 0.0 accepted, `late-escorted` 1.6 → 0.0 accepted | Fixed |
| [real-routes-dismiss-a-towns-dissent](bugs/real-routes-dismiss-a-towns-dissent.md) | 1 of 1 |  | Fixed |
| [escorted-founders-pass](bugs/escorted-founders-pass.md) | 1 of 1 | `escorted` 8.0 → 0.0 accepted | Fixed |
| [thinly-watched-towns-are-taken](bugs/thinly-watched-towns-are-taken.md) | 0 of 2 | `small` 23.7 → 27.6 accepted, `late-movers` 3.4 → 0.0 accepted, `late-empty` 16.8 → 1.0 accepted | Open, and worse |
| [well-chosen-hosts-pass](bugs/well-chosen-hosts-pass.md) |  | `anycast` 1.8 → 96.3 accepted, `quick` 14.7 → 1.1 accepted | Open, and worse |
| [a-thin-first-epoch-seats-liars](bugs/a-thin-first-epoch-seats-liars.md) |  | `spread` 3.3 → 2.7 accepted, `spread` 3.3 → 0.0 accepted | Open |
| [movers-leave-during-an-outage](bugs/movers-leave-during-an-outage.md) |  | `blackout` 10.7 → 0.0 accepted | Fixed |
| [a-slow-uplink-admits-movers](bugs/a-slow-uplink-admits-movers.md) | 1 of 1 |  | Fixed |
| [alike-worlds-are-judged-unsafely](bugs/alike-worlds-are-judged-unsafely.md) | 4 of 9 |  | Two worlds |
| [few-witnesses-leave-newcomers-contested](bugs/few-witnesses-leave-newcomers-contested.md) | 1 of 1 |  | Fixed |
| [an-honest-crowd-is-refused-for-good](bugs/an-honest-crowd-is-refused-for-good.md) | 1 of 1 |  | Fixed |
| [a-few-dissenters-refuse-a-dominant-hub](bugs/a-few-dissenters-refuse-a-dominant-hub.md) | 1 of 1 |  | Fixed |
| [bad-routes-refuse-a-fleet-of-founders](bugs/bad-routes-refuse-a-fleet-of-founders.md) | 0 of 2 |  | Open |
| [previews-miss-in-wild-worlds](bugs/previews-miss-in-wild-worlds.md) |  |  | Not played: it needs nodes |
| [a-quarrel-at-the-launch-lasts](bugs/a-quarrel-at-the-launch-lasts.md) |  | `calm` 93.8 → 95.3 verified | Fixed |
| [attacks-cost-over-a-twentieth](bugs/attacks-cost-over-a-twentieth.md) | 1 of 1 | `thin` 93.7 → 96.8 verified, `empty` 88.4 → 99.2 verified, `shunning` 91.0 → 92.5 verified | Open |
| [a-quick-spell-becomes-the-standard](bugs/a-quick-spell-becomes-the-standard.md) | 1 of 1 |  | Fixed |
| [congestion-at-home-passes-for-a-move](bugs/congestion-at-home-passes-for-a-move.md) | 1 of 1 |  | Fixed |
| [a-thin-launch-waits-for-good](bugs/a-thin-launch-waits-for-good.md) | 1 of 1 |  | Fixed |
| [lost-reports-prolong-a-rift](bugs/lost-reports-prolong-a-rift.md) | 1 of 1 |  | Fixed |
| [verdicts-flap](bugs/verdicts-flap.md) |  | `calm` 0.33 → 0.24 flapping | Open |
| [even-split-takes-half-offline](bugs/even-split-takes-half-offline.md) | 0 of 1 |  | Open |
| [slander-that-spares-the-far-refuses-a-continent](bugs/slander-that-spares-the-far-refuses-a-continent.md) | 2 of 3 |  | Open |
| [a-cut-between-two-providers-refuses-new-york](bugs/a-cut-between-two-providers-refuses-new-york.md) | 1 of 1 |  | Fixed |
| [false-silence-refuses-much-of-europe](bugs/false-silence-refuses-much-of-europe.md) | 0 of 1 |  | Open |
| [not-in-drops-remote-countries](bugs/not-in-drops-remote-countries.md) | 0 of 1 |  | Open |
| [an-outage-refuses-the-survivors](bugs/an-outage-refuses-the-survivors.md) | 0 of 1 |  | Open |
| [false-silence-keeps-newcomers-out](bugs/false-silence-keeps-newcomers-out.md) | 1 of 1 |  | Fixed |
| [slander-withholds-an-ipv6-address](bugs/slander-withholds-an-ipv6-address.md) | 1 of 1 |  | Fixed |
| [dead-ipv4-hides-working-ipv6](bugs/dead-ipv4-hides-working-ipv6.md) |  |  | Not played: it needs nodes |

## How the failures are kept

| Option | Why it lost |
|---|---|
| A second copy of the scenarios for version 5 | 3,000 lines twice, which would drift apart. |
| An expected failure in place, as version 4 has | Every refit changes dozens of them. |
| Looser bounds for version 5 | They would hide what it reopens. |
| **A list of scenarios by bug, with the number of checks that fail** | It won. A refit edits one file, and a new failure cannot hide behind a listed one. It does not notice a listed failure that grows. |

A model sorted the scenarios into bugs, by their names and by whether a failed check let liars in. Set-ups were assertions, and are now expectations, so that one honest relay too few cannot end a scenario before its attack.
