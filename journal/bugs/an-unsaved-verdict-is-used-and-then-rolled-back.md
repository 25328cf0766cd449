# In a stall, apps chose from a verdict that was not saved

Status: fixed

- **Found** by a model that tested the Node and Rust packages.
- **How it showed.** An app chose from epoch 5 while its refresh went on asking for a current verdict. It was closed, and its next run chose from epoch 2.
- **Cause.** A refresh puts each verdict into the client at once, and the packages save only after its last step.
- **Fix.** During a refresh, the core chooses from the verdict that it had before.
- **Cost.** In a stall a new app has its first verdict only when the refresh ends, as `fetch` has. The core holds a second table meanwhile.
- **Test.** `StepsTest.ChoosesFromNoVerdictThatARefreshUnderWayHasFound`.
