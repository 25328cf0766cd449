# After an outage of half a minute, one hostile leader could use up the two minutes of recovery

Status: fixed

- **Found** by seed 10 of the simulator's hourly sweep.
- **Cause.** Members cannot tell such an outage from slow disks, so the next view took its longest length. That was two minutes, which is all the time that recovery may take.
- **Fix.** The longest is 100 s.
- **Cost.** Syncs of over 20 s no longer get five of their lengths for a view.
- **Test.** `Seed.KeepsEveryPromiseWithHourlyEpochs/10`.
