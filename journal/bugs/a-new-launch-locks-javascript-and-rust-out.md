# After a new launch, a JavaScript or Rust app with a state could never open again

Status: fixed

- **Found by** a model. Each `open` failed with `BAD_FILE`, since the state was the old network's.
- **Cause.** [The mend for the command](named-state-locks-a-client-out-after-a-relaunch.md) was outside the core.
- **Fix.** The core says whether a state is foreign, and names the place of this network's. Both packages and the C example keep it there, under the same name as the command does. An app's own store that keeps only one state has it replaced.
- **Test.** "a new launch", in the table in `tests/packages/interfaces_test.py`.
