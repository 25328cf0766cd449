# Members that are joined only through a node without a seat decide nothing

Status: open
Known issue: the log pauses, though a quorum is up | no quorum of members can link, for want of a common family or an open port, except through nodes without a seat | `Addresses.MembersOfTwoFamiliesSealThroughANodeWithoutASeat`

- **Found by** a model that tried a lead in the simulator. It was not run on real nodes.
- **Cause.** Votes, lists and proposed blocks go only to members. One member that both sides can link to is enough, so it takes a small committee.
- **Not tried.** Other nodes would have to follow the views, and check and keep votes and blocks for members. Giving one member both families, or an open port, ends the pause.
