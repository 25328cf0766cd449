# A client with a slow clock used an expired verdict, though it had checked a seal that proved it

Status: fixed

- **Found by** a model that read the client's code. A new follower also gave `NO_VERDICT` in place of `WRONG_CLOCK`.
- **Cause.** A seal from the future only made the client pass over that mirror. With a clock that was several steps slow it could not even check the seal, if the handover that it needed was the one without signatures.
- **Fix.** The client keeps that statement, in its state too. No earlier verdict is valid until the clock has caught up, or a later verdict is on time. A handover that lacks its signatures is taken from a page.
- **Cost.** A clock that is over ten minutes slow gives refusals, where it gave older verdicts. An earlier release takes a state with such a statement for a damaged one. A client that meets only stale mirrors still cannot tell.
- **Tests.** `RefreshTest.ASealFromTheFutureEndsItsTrustInAnOlderVerdictUntilItsClockIsRight`, `RefreshFileTest.AClientWhoseClockIsSeveralStepsSlowCanStillCheckTheSealThatShowsIt`, `FollowerTest.WithdrawsItsVerdictOnceASealShowsThatItsClockIsSlow` and `faults.client_files.a_slow_clock_that_a_seal_has_shown_keeps_the_saved_verdict_out_of_later_runs`.
