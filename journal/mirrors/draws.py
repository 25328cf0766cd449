"""What share of requests, and of a day's hourly clients, 1,350 colluding relays see under each way to draw a mirror.

The 7,650 honest relays are on 850 nodes of very uneven size. Each colluding relay has a node and a block of its own.
"""

import random

dice = random.Random(1)
sizes = [1] * 850
for node in dice.choices(range(850), [1 / rank for rank in range(1, 851)], k=7650 - 850):
    sizes[node] += 1
for most in (1, 4, 16, 64, 9000):
    honest = [min(size, most) for size in sizes]
    share = 1350 / (1350 + sum(honest))
    load = max(honest) / sum(honest) * len(honest)
    print(
        f"up to {most} relays count: {share:.0%}, {1 - (1 - share) ** 24:.1%}, busiest node {load:.1f} times the mean"
    )
