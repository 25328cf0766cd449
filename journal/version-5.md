# What version 5's bytes must hold

None of this is built. A released version never changes, so all of it must be in before any node signals 5.

| In | Add | For |
|---|---|---|
| Each relay of a state | `Attendance`: credit, and whether it has qualified. It stays with the id through a change of key or address, and ends with the enrolment. | [attendance.md](attendance.md) |
| | The new rule's standing | The rule |
| A state | `places` | attendance.md |
| | `former` and `former_places`, and the hash of its `Electorate` at the front | [restart.md](restart.md#bytes) |
| A report | The pledge bit | restart.md |
| Signatures | Two purposes: a bare pledge, and an endorsement | restart.md |
| The log | `Record` and `Restart`, and so gaps between epochs' numbers | restart.md |
| A list | `directory_size` of 0 for "not stated". A block takes the median of those stated if f + 1 are, and else 0. | So that clients can tell unknown adoption from 100% |
| A verdict | How many relays were expected to report, beside how many are enrolled | The same gauge, which would otherwise count the dead |
| Genesis | A format that starts on version 5, terms of at least three epochs, and standing from an export | restart.md |

These change what is sealed, but no encoding:

- After each block come `attendance_after_close`, then the roster's changes, then `places_after_close`. The lot uses the beacon that the block opens.
- The committee is `seat_from(pool_among(regulars(...)))`. A small network no longer fills its seats with the dead.
- Completeness counts `expected_to_report`, in place of the relays that are paired and not replaced.
- The schedule must spend no partners on relays without credit beyond the few that a returning one needs. Otherwise the dead dilute each witness's partners, until it has answers from under a quarter of them.
- Neighbours, keepers and the signals for version 6 go by the regulars, where they now go by the steady or the relays that are not replaced.

Members can then stop leaving silent newcomers out of their lists. Nodes must warn once under 80% of the places report, and `directory` should name the relays that have been silent for a month.

## The switch

In the first state of version 5, each relay that was steady in the last day and has ever reported is `Attendance::of_founder()`. The places are `places_after_close(0, ...)` of those. So an outage at the switch takes no place away.

Once nodes offer version 5, `tests/faults/two_releases_test.py` needs its switch on real nodes back, which 17068b00 had for the last one.

Version 4's draw is frozen, which leaves three hazards. Each is a pause that loses nothing.

| Hazard | It ends when |
|---|---|
| [Relays go back](bugs/going-back-late-seats-the-dead.md) to 0.4.0 in the last two epochs. | They upgrade again. |
| The switch needs signals from only 75% of the steady, of which a tenth may be dead and a fifth false. With silent colluders, 52% then pledge, where 60% must. And at that extreme the committee has no quorum in one draw of nine. | More nodes upgrade, and in the second case a restart follows. So a restart must work on the very first state of version 5. |
| Over a quarter of the steady are dead and never signalled, so the switch never comes. | Maintainers unlist them. |

Nodes could avoid the second by taking their signals back unless the last block shows 75% of the steady both alive and upgraded. Every node sees the same block, so colluders cannot split them. But colluders and 10% of dead relays could then put the switch off for ever, and version 5 is the cure for dead relays. We would not build it.

For later switches, version 5 should seat the new committee first, under the old rules. The new rules then start with a block whose reports show them known to three quarters of the places, and to a quorum of those seats. Relays that go back before that block only put the switch off. That is a design by argument alone.
