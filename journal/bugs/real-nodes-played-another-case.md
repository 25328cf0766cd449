# A cluster played another case than the one that was asked for

Status: fixed

- **Found by** a model that worked from the manual. `driftway-lab run --set start=changers` played movers.
- **Cause.** A cluster's roster is fixed, and the plot bent the case to fit: every late start became `movers`, churn and outages became 0, and `lasts` was dropped.
  `dodge` and `struck-by=mute` were accepted, and only the figures computed in one process played them.
- **Fix.** The plot bends nothing. `lab/cluster/playable.cc` refuses what nodes cannot play, a setting that nothing reads, and an attack that begins after the last epoch.
  The nodes follow the plot through every epoch, where they knew only a before and an after.
- **Test.** `Playable.EveryChoiceIsPlayedOrRefused` tries the whole vocabulary. It replaces a test that asked for the silent change to `movers`.
