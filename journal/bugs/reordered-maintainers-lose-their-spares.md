# Reordering `directory` forgets the last editions

Status: fixed

- **Found by** a model. Once a maintainer was removed or moved, a node had no copy to start on while the sites were down. It would also take an older edition from each maintainer who had moved in the list.
- **Cause.** Spare copies were named by their place in the list.
- **Mended.** Each maintainer gets the newest spare that its key has signed, whatever that file's number.
- **Test.** `Following.ASpareStaysWithItsKeyWhenTheSettingsChange`.
