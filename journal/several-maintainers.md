# Several maintainers

One directory key could unlist relays or list its own, which made its holder [a trusted authority](bugs/the-directorys-maintainer-is-trusted.md). A node now follows several, and lists what over half of them do.
No sealed byte changes, so it serves a network on version 4 too. The options were weighed by argument, and only the winner was built.

| Option | Why it lost |
|---|---|
| One edition with several signatures | The maintainers must agree on the bytes every hour. That is a second consensus, and Tor's has stalled and forked. |
| Maintainers named in the genesis | Operators could not drop a bad one without a new network. |
| A majority of those that answer | One hostile maintainer decides whenever it can keep the others away. |
| A majority of whole rows | Two honest maintainers who differ on a relay's IPv6 address would let the third unlist it. |
| New settings, as a table for each maintainer | `directory` and `directory_key` can take lists, and old files stay as they are. |
| **A majority of those named, for each id, key and family of address** | It won. |

## What a hostile one can still do

- **Break a tie.** While the honest differ, as for the hour in which one has seen a move and the other has not, it can list either version or neither. A relay that is unlisted for under a day keeps its standing.
- **Fill memory,** we found on reading: 128 MB of short rows would be over a million of them. A copy is now at most 50 MB.
- **Raise every node's alarm,** in the first design, by serving junk. Now `status` fails only once the sound maintainers are no majority, and `doctor` and the log name the rest.
- **Be in the first majority.** A node that started on the first two answers of three would list only what the hostile one does. So it waits up to ten seconds for the rest.

The network's size is the greatest that a majority reach, so one maintainer cannot move it outside the others' range.
