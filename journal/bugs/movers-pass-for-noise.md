# Movers made their move pass for the hour's congestion

Status: fixed

- **Found by a model,** on routes fitted to real ones. 1,350 seats in 154 small towns of the United States moved to Frankfurt, and added 100 ms between their own towns. 690 to 1,030 stayed verified, and the honest fell to between 86 and 91%.
- **Cause.** What an hour adds to long routes was gauged on pairs within countries alone. Few relays have long ones, so the colluders were most of those, and set it for the whole world.
- **Fix.** It is the lesser of that figure and the same over all pairs, which every relay has. On the same three seeds no mover is verified, and 95.3 to 99.5% of the honest are.
- **Cost.** One more pass over the pairs, and [real congestion within countries is no longer excused](congestion-at-home-passes-for-a-move.md).
- **Test.** `FaultsAdmitNobody.ThatMoversFeignAsCongestionBetweenTheirOwnTowns` failed on four of its eight seeds.
