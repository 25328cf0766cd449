# Refused founders are voted in by their friends

Status: fixed

- **Found by** a model that traced the arena's accepted liars. A cohort of 1,227 that claimed Madrid was refused, and 736 of it were verified all the same.
- **Cause.** Its friends in towns with no honest witness were barred from proving the cohort. But they still had a say in each member's own vote.
- **Fix.** A member of a refused cohort gets no vote unless it has a seat.
- **Test.** `Founders.WhoAreRefusedAreNotVotedInByFriendsInTheNextTown`.
- **Cost.** Under 0.2% of the honest.
