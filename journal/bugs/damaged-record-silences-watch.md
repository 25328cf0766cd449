# `watch` ended at every start if its `watch.json` was damaged

Status: fixed

- **Found by** a model that tested the operator's tools. Under systemd or cron, nobody heard of that, or of any loss. An emptied file dropped the messages that were owed, without a word.
- **Cause.** It asked for the file to be removed, in its log.
- **Fix.** It sets the file aside, starts afresh, and sends the event `forgot`. A checkpoint that was lost ended it likewise, and it now goes on from its saved state.
- **Cost.** Hooks see a new event. A later release's file is set aside too.
- **Test.** `faults.watch.a_loss_is_told_whichever_of_its_own_files_is_damaged` and `it_goes_on_from_its_state_if_its_checkpoint_is_gone_at_a_restart`.
