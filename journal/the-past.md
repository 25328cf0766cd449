# Take the past out of the node

## The problem

Release 0.4.0 could vote under all four versions of the rules, link to nodes of 0.3.0, and fetch epochs of format 1. `src/past` had 10,551 of the 70,715 lines in `src`, and freezing rule 4 beside a fifth would have added 5,600.
The cost was not only those lines. The guard of a seat's votes had two implementations behind an interface, a store's tickets were optional, and a block could arrive in two ways. Half of the simulator's seeds began on version 2.
None of this served a network that had reached version 4, and 0.4.0 takes any network there.

## The decision

A node runs version 4 and later. What was stored earlier stays readable, and `frozen/` holds the code for that.

| Case | What happens |
|---|---|
| A store whose open epoch is before version 4 | The node stops before it writes, and names the step: run 0.4.0 first. |
| A new node with an old genesis | It votes for nothing, skips to a sealed state of version 4, and fetches older epochs as bytes. It holds no blank ticket, since another store may have drawn that in the epochs that it skipped. |
| The same, but the network is still before version 4 | It stops if the genesis is younger than a notice, or if the committee has decided an old state within three epochs. Any peer can show an older one, so then it only warns and asks again. Until it skips, it writes nothing that would keep 0.4.0 from taking the store. |
| `recompute`, `export` or `history round-trips` with an old genesis, `explain` of an old epoch, a study on old rules | `driftway-audit` hands its command line to `driftway-audit-past`, which is the same commands with every rule. |

`tests/layout` holds the line: rules 1 to 3 come after `src/cli` in the build's order, so nothing in `src` can include them.

## What it gained

Lines of C++, Python and Promela, by `wc -l`. Each row is the change by itself.

| Step | `src` | `frozen` | `tests` | `lab` | `spec` |
|---|---|---|---|---|---|
| Moving the rules and formats | −14,815 | +14,799 | | | |
| Deleting what ran versions 1 to 3, and adding the second program | −1,389 | −267 | −780 | −126 | −266 |

`tickets.pml` has exactly as many states without its switch as it had with the switch at epoch 0. `epochs.pml` was mostly about quarantine, and went from 1,096,858 states to 648.

## Options that lost

They were argued, and not built.

| Option | Why not |
|---|---|
| Ship 0.4.0's program too, and run it until the switch | Then rule 4 needs no freezing. But every release would build and mend two trees, and a network could not upgrade node by node with the new code. |
| Always run the auditors' commands in the second program | It needs no test of the genesis. But whoever copies the one program, as scripts do, would lose `explain` for today's epochs. |
| Hand over when an old epoch is met, and not by the genesis | The command may by then have read its input or printed progress. `explain` does work so, since it has only asked a node. |
| Let the node call the second program for its HTTP routes | A stranger's request would start a process that judges a whole epoch. |
| Give `frozen/` its own copy of block checking and of the next state | About 300 lines would be written twice to take about 70 out of `src/log`. |

## What it costs, and what is left

- The routes that judge an epoch again answer 404 for old ones. A node that joins now has no verdict of those epochs, since none travels between nodes.
- Epochs of format 1 stay on the disks that have them.
- `src/log` still checks the blocks of versions 1 to 3, behind flags of `Rules` that only the second program sets. `src/explain` still has words for their findings.
- The node links the readers of old formats as well as rule 4. An old genesis must decode, and standing that an older rule left is carried over when it is first read.
- With the switch's scenarios moved from version 3 to version 4, two of them fail, as they would with 0.4.0: see [the bug](bugs/going-back-late-seats-the-dead.md).
