# A second machine vouches for an old `latest`

Status: open
Known issue: A node on the small side of a partition calls an old verdict `latest`, with its true age | Second machines on its side have the keys of seats on the other, and bring it to half of the seats | faults.tickets.a_second_machine_keeps_no_cut_off_node_level

- **Found by** the outside check on 92df7b7e, which a model wrote. In `disks`, the largest nodes ran on both sides of a partition. Nothing forked, but the side with the doubles said `caught_up` and served an old `latest` until the partition ended.
- **Cause.** A node is level on the word of half of the seats. A seat's word counts though its store lacks the ticket, and so cannot know whether the seat has voted elsewhere.
