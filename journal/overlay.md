# The overlay

Every node needs all 9,000 reports, about 2.1 MB, before the close. How they travel decides most of a volunteer's traffic.
We built three alternatives to eight neighbours that announce what they hold and ask for what they lack.

```
git apply journal/overlay/NAME.patch      # On 67c6a9c.
build/bench/network_bench --nodes 120 --seats 16 --epoch-seconds 1200 [--faults]
```

This is the simulator, with one seed each. The committee is small so that its traffic does not hide the overlay's. Traffic
is an epoch's, both ways, of nodes without a seat. Time is virtual. Every run saved all 9,000 reports.

| | Traffic: mean, worst | Close to seal: median, 99% | With `--faults`: mean traffic, 99% wait | All neighbours collude |
|---|---|---|---|---|
| [4 neighbours](overlay/4-neighbours.patch) | 4.7, 9.6 MB | 1.05, 1.78 s | 4.8 MB, 3.3 s | 1 node in 2,000 |
| **8 neighbours** | 5.1, 9.6 MB | 0.93, 1.45 s | 5.2 MB, 4.2 s | 1 in 4 million |
| [16 neighbours](overlay/16-neighbours.patch) | 5.9, 16.3 MB | 0.87, 1.44 s | 6.0 MB, 2.9 s | 1 in 10¹³ |
| [8, pushing](overlay/push.patch) | 54.9, 84.4 MB | 0.93, 1.52 s | 53.6 MB, 3.0 s | 1 in 4 million |

The 4.2 s is chance: in that run the second leader failed too.

**Pushing** sends a neighbour every item that it has not announced. A node has about 16 links, counting those that others
dial, and most copies cross. It costs eleven times the traffic and shortens nothing, since reports have 150 s to spare
before the close. A node does push its own reports, for another reason ([simulator.md](simulator.md)).

**The number of neighbours** hardly matters to the mean. Each report arrives once, so the floor is 4.3 MB, and only
announcements grow with the links. Four would save 0.4 MB, and leave four of 9,000 nodes with only colluders to dial in
every epoch. Sixteen buy nothing that we could measure. We keep eight.

Asking whoever announces first has a price: nodes with short delays serve more than their share. The worst node has two to
three times the mean traffic. We left that alone, as the worst that we saw with eight neighbours and no attack was 20 MB.

Not measured: colluders who offer and never deliver, at each size. The simulator's scenarios cover them at eight only.
