# One script took a mirror's whole ration of work

Status: fixed

- **Found by** a model that tested real nodes. Beside it, 0 or 1 of 40 new addresses were served. Now all 40 are.
- **Cause.** The routes never learned who asked, so whoever asked most often won.
- **Fix.** `WorkRation` keeps a debt for each client, and keeps half of the ration for those who owe next to nothing.
  Judging the latest epoch is no longer free, which had let strangers take 31 to 51% of a core. Reading an epoch is a part of its job, and a job is charged to the listener and client that ordered it.
  With 9,000 relays, 64 addresses asked about four epochs for 100 s. The node took 27% of a core, where it took 3% without them. That one run includes the first burst and the refusals.
- **Cost.** After an epoch's first explanation, its asker waits up to five times the judging for the next. So do all users behind a local proxy.
- **Tests.** `WorkRationTest`, and `ExplainTest.EachJudgingIsChargedToTheListenerThatOrderedItEvenOfTheLatestEpoch`
