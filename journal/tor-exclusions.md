# Tor's exits are held by an exclusion that lets only the list pass

**Problem.** [One stream took Tor around `ExitNodes`](bugs/one-stream-takes-tor-to-an-unlisted-exit.md). So every use of the options for hops was read, in the source of Tor 0.4.9.11.

| How Tor comes to a hop | What it checks |
|---|---|
| It picks an exit | `ExitNodes` and `ExcludeExitNodes` |
| A `.exit` name, from `MapAddress` or `TrackHostExits`; a relay's own address; a circuit that exists | Only `ExcludeExitNodes`, in `connection_ap_can_use_exit` |
| It picks a guard | `EntryNodes`, always. It refuses to start with that beside bridges, or without guards. |
| It picks a middle | `MiddleNodes`, or the vanguards |
| It adds a hop to an unused circuit, whose last hop becomes a middle | Nothing |
| A controller builds a circuit | Nothing |

## The design

The follower adds this to the user's `ExcludeExitNodes`, between two fingerprints that no key has, by which it finds its own part again:

    accept 192.0.2.7:9001, accept ...,  0.0.0.0/0,  $EVERY, $OTHER, $ROUTER

Tor reads addresses there as it does an exit policy, and the first match decides. So only the listed addresses and ports pass. That also holds for a router that is new in the consensus, or has moved, before the follower has looked, and while it hangs.
Tor's manual does not mention `accept` in this option. If a later Tor drops it, it either refuses the command or excludes every exit, and the test fails.

The fingerprints only save time. Tor tries the patterns one by one, for every router and each circuit, but looks a fingerprint up first.
They are renewed only with the list, since Tor gives up its circuits at each change of the option.

For the last two rows the follower watches `CIRC` and `CIRC_MINOR`. That fails while it hangs, so for middles it also [refuses the options](bugs/a-hung-follower-lets-streams-over-unlisted-middles.md) that make Tor add a hop. Another controller can still be quicker than the follower.

## Options that lost

These were reasoned, and not built. The counts are for 10,000 routers and a list of 2,000.

| Option | Why not |
|---|---|
| Fingerprints alone | A new router passes until the follower has looked, and 25,000 do not fit in a command. |
| Patterns alone | 18 million comparisons for each circuit, against 2 million with the fingerprints. |
| The addresses between the listed ones, as masks | About 40,000 patterns. |
| Only closing circuits | The stream's first bytes may have left by then. |
| Closing the hop by `ExitNodes` too, as a second lock | Tor then [builds no circuit at all](bugs/closed-exit-hop-stops-onion-services.md). |

## After a follower has stopped

Nobody then puts the exclusion back, so [a second closing](bugs/a-controller-opens-a-stopped-followers-exits.md) must stop exits. We built the last row first, since it spares visits to onions. A tester found [four ways around it](bugs/streams-leave-a-hop-that-has-no-list.md), so Tor now holds every stream. [The decoys' code](tor-exclusions/decoys.patch) is kept.

| Option | Why, or why not |
|---|---|
| **Holding every stream** | It is simplest, and a reload keeps it. A follower that runs passes visits to onion services, and without one they wait. |
| `OnionTrafficOnly` on each port | It would rewrite the user's ports, and a `TransPort` does not take it. |
| `RejectPlaintextPorts` with every port | It passes lookups and `.exit` names. |
| `MiddleNodes` with no router | Onion circuits have a middle too. |
| Every exit in `ExcludeNodes` | Tor would give up a guard that is also an exit. |
| A few real exits in `ExitNodes`, and the same in `ExcludeNodes` | Tor counts them as known exits, and so goes on building onion circuits, but never picks one. |

## The unlisted exit that a test once saw

A test of a follower behind its own Tor [once failed on an unlisted exit](changed-tests.md), and kept no circuits. Its case was played 50 times with each router leaving from an address of its own, so that the site itself could name the exit.
Each time the verdict expired, the follower fetched through any exit, and three programs kept opening streams. Half of the times Tor also reloaded.

| What was counted | On the list | Off it |
|---|---|---|
| Streams that reached the site | 1,210 | 0 |
| Looks at a program's circuit that had all its hops | 16,162 | 0 |
| Looks at one that was half built | 54 | 146 |

The old check took the last row's last hop for an exit, so it could fail with no leak. That explains the failure, but does not prove its cause: release 0.5.0 had [a real way around the list](bugs/one-stream-takes-tor-to-an-unlisted-exit.md) too. This design showed none.

## A test of the closed hop that failed now and then

`a_closed_exit_hop_leaves_onion_services...` failed in 4 of 11 private networks on busy cores. In three that were compared it did so with the decoys taken out again too.
There every client took the same router as its guard and its rendezvous point, as if the first consensus had given that one all the weight. The other tests then start Tor afresh, but a Tor that starts with no follower holds its streams.
So this test's authorities now get even bandwidths, and it waits on the one Tor. Of 64 Tors in 16 such networks, 63 reached their onion within 25 s. The other had waited 30 s for its descriptors.
