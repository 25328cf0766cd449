# Telling operators

An operator learned of a lost verdict only by asking their own node, which is the thing that fails. A model that tried the operator's job found no way to be told,
could not scrape a node from another machine, and could not rebuild one from its keys.

## One message for a machine

A machine that dies within an epoch has been timed by some partners and not by others, so its relays need not all fail in the same verdict.
The first three options were weighed on paper, and only the last was built.

| Option | Verdicts of delay | Against it |
|---|---|---|
| A message for each verdict with a change | 0 | Two messages for one death. It remains as `--at-once`. |
| Always wait for a second verdict | 1 | An hour is lost even when the case is plain. |
| Take relays that share an address for a machine | 0 or 1 | A machine may have an address for each relay. |
| **Wait one verdict, unless all of the machine's relays stand alike** | 0 or 1 | The quick path needs the inventory's column `machine`. |

A loss that mends itself during the wait is still told, with its return. A new reason for a relay that stays unverified is not: it would be a second message for one death.

## Neither lost nor repeated

What was seen and what each channel is owed are one file, replaced before any delivery and after each. A kill between a delivery and that second write repeats the message.
No sender can avoid that alone, so the id stays the same and the receiver can drop it. `watch` does not walk the verdicts that it missed while it was stopped, since the client takes only the newest.

## When there is no verdict

The first threshold was a verdict two epochs old. On an overloaded core, one incomplete epoch then raised the alarm: the threshold fell on the next close, and that seal came 0.5 s later.
It is now two and a half epochs. The message has our own words only, because a failed refresh's text quotes mirrors, which could so write into an operator's chat.

A client refreshes at any time in the epoch, which would add up to an hour. `watch` draws from the first fifth. There are thousands of operators, against millions of clients.

## Metrics from another machine

`/metrics` at the public address would need no setting, but it tells anyone which relays and seats share a machine. So it has a listener of its own, off unless set.
Unlike the local one it answers to any host name, since Prometheus often uses one.

## Rebuilding from keys

The last seal has the hash of the next state, whose roster has each key's description, and the network's id is the hash of its genesis. So `init --restore` trusts a client's checkpoint and no mirror.

## Not checked

The dashboard's queries parse in `promtool` and name only served metrics, but it has not been opened in Grafana. The example unit for `watch` has not run under systemd.
