# Silent witnesses can keep every epoch incomplete

Status: limit

- **Known from** the project's own records. It takes over half of the witnesses, and no verdict is better than one made without them.
- **Changed.** `status` says how many relays reported in an incomplete epoch, and from how many of the witnesses they heard. After a restart it knows that only from the next such epoch.
- **Test.** `Epochs.ANodeSaysWhyTheLastOneWasIncomplete`.
