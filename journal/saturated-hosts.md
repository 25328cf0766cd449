# Probes that fill their own hosts

On 156 machines of one core, six complete epochs verified 90, 91, 80, 36, 45 and 19% of the honest. The median minimum was 4.1, 5.0, 7.0, 9.4, 9.0 and 12 ms late, and no node warned.
Each machine probed for 187 relays in epochs of 150 s. Its packets went through a tunnel on the same core, which was 12 to 22% idle.

## The same on four cores

[saturate.sh](saturated-hosts/saturate.sh) runs eight of the lab's machines, two to a core. Each has a [tunnel](saturated-hosts/tunnel.c) in user space, which works for a given time on each packet.
The runs had `--relays 720 --family spread --seed 2 --epoch-seconds 40`, on a busy virtual machine with Intel Xeon cores. With a free tunnel they verify 85.3%.
Each figure is one epoch: the share verified, and the median minimum's lateness. The three pairs at 22 µs took turns.

| Work for a packet | Before | After |
|---|---|---|
| 0 | 85.3%, 0.5 ms | |
| 12 µs, six epochs in a row | 82 to 86%, 0.7 to 1.3 ms | |
| 15 µs | 85.6%, 1.1 ms | 85.6%, 0.8 ms, by a first version |
| 18 µs | **52%, 5.3 ms** | |
| 22 µs | **21, 20 and 13%; 150, 240 and 290 ms** | 85.5, 85.6 and 85.3%; 1.2, 0.8 and 0.8 ms |
| 45 µs | | 85.5%, 1.4 ms |
| 100 µs | | Incomplete. The times were 1.1 s late. |

## Why it grew

We looked for something that builds up, and found nothing.

- **Not the node or the lab.** Under a steady load, six epochs in a row were 0.9, 0.7, 1.3, 1.0, 0.8 and 0.8 ms late.
- **Not the rule's memory.** [late_epochs.cc](saturated-hosts/late_epochs.cc) makes every time late in epochs 4 to 7 of a world of 3,000 relays. By 5 ms on average, they verify 93 to 94%. By 10 ms, 65, 65, 60 and 58%. By 100 ms, 2% and then none. Epoch 8 verifies 95% in each case, and no false claim is accepted.
  So the share follows the lateness of its own epoch, and falls steeply from 5 ms on. The six real epochs, too, are nearly in the same order by either figure.
- **The load was not steady, and a queue that is nearly full magnifies any change.** In the table, a fifth more work takes the lateness from 1 to 5 ms, and a fifth more again to 200.
  The run's script added load as it went. Clients began in epoch 2. In epochs 4 and 6, the worst two, the machines that handed in late reports first recomputed an epoch to sign them, in the middle of the probing. And each slower close shortened the next window, from about 106 s to 97, for the same probes.

That last point is an inference: the run's records of each machine were not kept. It does not explain the step from epoch 2 to 3, where the hosts' other guests are our guess.

100 nodes on one machine verified 70 to 85% [earlier](last-timing.md). That is the same overload, with the cores in place of the tunnel. We did not run it again.

## What a node does now

Only strangers' answers decide, because colluders can be most of a relay's other partners. One that jitters on purpose must not be able to silence a witness.

**It slows down** once the last answers of a third of its strangers were 3 ms later than their quickest, or lost. The rest of its window is cut into rounds three times as long.
That spares two thirds of a host's packets, since its partners do the same. A node that asks under 425 times a second cannot be the cause, and takes [extra turns](starved-probes.md#running-first) instead. In hourly epochs that is every node that starts in time.

**It reports nothing** if for two thirds of those that answered, no second answer came within 2 ms of the quickest. By calculation the median minimum is then 3.5 ms late if the waits are exponential, and 12 ms if each is the sum of four.

| Option | Result |
|---|---|
| Speed up again once the queue is gone | The pace swung, and nodes took 8 to 11 samples. At 22 µs the lateness was 0.92 ms at the median and 4.7 at 99%, against 0.78 and 2.7. |
| A last round with whatever time is left | It was nearly at full pace, and filled the queue again. The rounds are now equal. |
| Judge by the third quickest answer, as extra turns do | A node that has slowed down may have only two calm samples. At 45 µs that would have silenced one whose network was 1.3 ms late. |
| Count a silent stranger as prompt | At 100 µs most answers were lost, and an epoch with 10% verified was still complete. |
| Kernel stamps for sending | Not built. The stamp is taken before the tunnel, and the answerer's wait may never be subtracted. |
| Use the overtime for slow rounds | Not built. All reports would then leave at once. |

A pair with a single answer counts as one that waited. So a node also reports nothing if two thirds of its strangers die after their first answer, as a tester saw once. An epoch that has lost so many is incomplete anyway.

[A queue that never shortens](bugs/a-steady-queue-looks-like-distance.md) remains.
