# A second machine vouches for an old `latest`

Status: fixed

- **Found by** the outside check on 92df7b7e, which a model wrote. In `disks`, the largest nodes ran on both sides of a partition. Nothing forked, but the side with the doubles said `caught_up` and served an old `latest` until the partition ended.
- **Cause.** A node is level on the word of half of the seats. A seat's word counts though its store lacks the ticket, and so cannot know whether the seat has voted elsewhere.
- **Mended.** From the close on, a node that lacks the ticket of any of its seats says that it is catching up, and such a word keeps nobody level. Nor does it answer a roll call for that seat. Its word still lets nodes take part, so a paused log can say why. `faults.tickets.a_second_machine_keeps_no_cut_off_node_level` was the expected failure.
