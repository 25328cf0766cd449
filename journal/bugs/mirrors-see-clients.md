# Mirrors see clients' addresses

Status: limit

- **Known from** the project's own records ([mirrors.md](../mirrors.md)). Mirrors that a client finds speak plain HTTP, and a lying one can learn a bit about the client's epoch at each contact.
- Only a proxy hides the address. [clients.md](../../docs/client-reference.md#finding-mirrors) says what a mirror learns.
- **Tried,** in [a model of the draw](../mirrors/draws.py): to weigh each mirror by its node's relays, of which colluders have only 15%. No weighting keeps a client from them for a day, and those that come near 15% overload the largest nodes.

| A node's relays count up to | Colluders' share of requests | Hourly clients that they see in a day | Busiest honest node, against the mean |
|---|---|---|---|
| 1, as built | 61% | 100.0% | 1.0 |
| 4 | 34% | 100.0% | 1.3 |
| 16 | 24% | 99.9% | 3.3 |
| 64 | 20% | 99.5% | 9.9 |
| Any number | 15% | 98.0% | 102.4 |

- The table also does not say which node hosts a relay. No mirror is trusted for a verdict, so the share decides only what colluders see and how long they delay.
- **Tried next,** with [the real client](../mirrors/kept_order.txt): each keeps its order of the mirrors, as Tor keeps its guards. This is the share of 300 hourly clients that 15% of the mirrors see in a day.

| | All mirrors answer | 5% of requests fail | 15% fail | One verdict is late |
|---|---|---|---|---|
| A fresh draw, as built | 99% | 99% | 99% | 100% |
| A kept order | 12% | 22% | 29% | 100% |

- **Why that fails.** A late verdict looks just like mirrors that withhold it. A client that asks on is seen by the colluders. One that does not can be kept without a verdict by its own few mirrors, which makes them a trusted authority.
  So the first stall shows them every client, and meanwhile one mirror would see all of a client's visits. It is not kept.
- **The test** is `Mirrors.WithAFairShareOfTheDrawStillSeeNearlyEveryClientInADay`.
