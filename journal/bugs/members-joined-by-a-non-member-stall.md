# Members that were joined only through a node without a seat decided nothing

Status: fixed

- **Found by** a model that tried a lead in the simulator.
- **Cause.** Votes, lists and proposed blocks went only to members. One member that both sides can link to is enough, so it took a small committee.
- **Fix.** A member whose epoch is overdue, and that lacks links, asks for go-betweens. Nodes without a seat then follow the views as members do, and pass the request on. They sign nothing and count for no quorum.
  A member that abstains now also fetches the proposed block, so that it can hand it on.
- **Cost.** Such a network seals 8 s later. In a real stall every node follows the votes until the seal, and checks the proposed blocks. A colluding member can bring that about in any epoch that is still unsealed 8 s after its close.
  Nodes of release 0.2.0 neither are nor use go-betweens. It was not run with hundreds of nodes.
- **Tests.** `Addresses.MembersOfTwoFamiliesSealThroughANodeWithoutASeat`, which was the expected failure, its two neighbours, and `test_two_families_with_only_a_follower_that_has_both` on real nodes.
  `Addresses.AGoBetweenHandsOnTheProposedBlock` demands that no view is lost.
