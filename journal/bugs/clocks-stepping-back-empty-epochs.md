# Clocks that all stepped back for 30 s emptied two epochs

Status: fixed

- **Known from** the project's own records, as a regression of 9c23d1a.
- **Cause.** The close seemed out of reach, and was given up at once.
- **Fix.** If the last epoch ended on time, and this close was within reach before it moved far beyond, the epoch runs its planned length on the steady clock.
- **Cost.** After clocks that were all far ahead for over an epoch are put right, the schedule is mended at the end of that epoch, which is complete, and not within seconds. A step back of between about 35 minutes and three hours can still give a close up.
- **Tests.** `Cutoff.ClocksThatAllStepBackForAWhileCostNoEpoch` and `Cutoff.ClocksThatWereAllFastForEpochsArePutRightWithinOneLength` fail without it.
