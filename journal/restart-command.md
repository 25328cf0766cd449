# The restart on real nodes

[restart.md](restart.md) says why a restart is safe. This is how people start one, and what the rest of the node makes of the gap that it leaves.

## Who is alive

The proposer must seat living relays, and begin above the endorsers' floors.

| Option | Result |
|---|---|
| Take the pledges that the proposer's own node holds | Lost, by argument. They are as old as the close, and show no floor: an endorser of a failed record reports without pledging. |
| Ask the nodes of the 9,600 candidates, as first designed | Lost, by argument. A sample cannot tell 59% from 60%, and that is the case in which the command must be right. |
| **Ask every elector's node at its peer port** | Chosen. It asks 900 at once, and gives each 5 s. If the dead of 30,000 drop packets, that comes to about 70 s, which is computed and not measured. |

The answers are not signed. A colluder can pass for alive, which the draw allows for, or claim a high floor. The least floor of a quorum would let colluders claim 0 and then not endorse, and the highest would let them use up 32 terms. So the command clears every floor up to two terms above the quorum's least.
A seat that says it sent no list is left out of the next record. That catches a broken node, and no liar.

## Who asks a node

| Decision | Why |
|---|---|
| A node looks for `.restart` only while it sees a stall | It may not endorse before then anyway, so a network that runs sends its maintainers nothing more. |
| Maintainers' signatures do not travel with endorsements | Any one site may carry them all, and a node adds up those of all its sites. A node that reaches none needs its operator. |
| The operator's request is signed with a relay's key | Any local user, and any web page, can post to the local listener. An endorsement stops the node's pledges for a term. |
| Only a maintainer's command asks the other nodes | Thousands of operators would flood them. |
| Under 80% of pledges is a line of `status`, and no trouble | An operator can do nothing about it, and `status` fails only when one must act. |

## The gap

The history first needed a way to take an epoch out, since a node on the old side indexes the orphan before it learns of the restart. Instead the index hides the skipped numbers when it is read, and gives each a blank note. All that steps over incomplete epochs then steps over the gap too.

A static mirror cannot have both a file `restarts` and a folder of that name, so the list is `/v1/restarts/index`.

## What went with `relaunch`

Nodes no longer share out or repair the logs from before a relaunch. Those stay in each store that has them. And below 60%, or on version 4, a new launch from an export gives up a block that was final but not sealed where the export was made. `relaunch` looked for such a block in the members' folders.

## Time to the first verdict

`bench/restart/time_to_verdict.py` kills two fifths of the nodes, and waits for the stall. The times run from the start of the maintainer's command. All nodes shared three cores of a busy machine, in a build at `-O1`, with no delay between them. The dead refused connections at once.

| Relays | Nodes | Epoch | The command | Every survivor follows | Every survivor has a complete verdict |
|---|---|---|---|---|---|
| 10 | 10 | 4 s | 0.07 s | 0.5, 0.8 and 1.0 s | 5.8 s three times, or 1.45 epochs |
| 500 | 20 | 20 s | 0.07 to 0.09 s | 1.6 to 2.8 s, in five runs | 32.5 to 33.4 s, or 1.63 to 1.67 epochs |
| 2,000 | 10 | 60 s | 0.09 to 0.10 s | 1.4, 1.4 and 5.7 s | 50.2 to 50.3 s, or 0.84 epochs |

Following is mostly the wait for a poll, and the rest is the wait for a close. Each size always starts at much the same point of an epoch, which is why the runs agree. The worst point costs a twelfth of an epoch and then one and a half.
Two more runs failed while the script's patience was cut to 40 s. The one of 2,000 relays had yet to reach its first verdict. The log of the one of 500 was lost, so its cause is not known.

After the dead were unlisted, a network of five went from 60% of pledges to 100% about 25 epochs later, since places go only a day after their listings. Until then it needs every survivor in every epoch.
