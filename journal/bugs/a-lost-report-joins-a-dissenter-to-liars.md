# One lost report made a town's only honest witness a member of the liars' cohort

Status: fixed

- **Found by** the history check, in `third-odd_partitions`. A model read the explanations that a node of that run gave.
- **How it showed.** Two far founders and one honest witness claimed Rome, and all three were refused. In the epoch in which a partition lost the honest one's report, all three were verified. It takes no more than those two colluders.
- **Cause.** A witness without a report follows those who find it quick, unless they have been refused for longer than it. The liars had always boasted of 3 ms, and both parties to a dispute are refused equally long. As a member of their cohort it no longer counted as a silenced accuser either.
- **Fix.** An accuser without a report counts as silenced, whichever cohort it is put in. So its word stands for a day.
- **Tried.** Letting it follow nobody who was refused. Liars who file no report then fell out of their refused cohort, and one case of `empty` went from under 1% accepted to 22%.
- **Cost.** A refused cohort [comes back later](lost-reports-prolong-a-rift.md) if several of its own members lose their reports.
- **Test.** `FaultsAdmitNobody.ThatLoseTheReportOfAWitnessWhomLiarsCallQuick` failed on all eight seeds.
