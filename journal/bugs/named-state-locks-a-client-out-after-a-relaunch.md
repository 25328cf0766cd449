# A client with `--state` stayed with the old network after a relaunch

Status: fixed

- **Found by** a model that read the client, and then shown on four nodes.
- **How it showed.** With the new checkpoint, `fetch` ended with "different networks". A follower kept asking for the old network, and allowed no relay. It wrote a removed state again, so the manual's advice to remove it worked only in the right order. No verdict of one network passed for the other's.
- **Cause.** Any named state that did not go with the checkpoint was an error.
- **Fix.** A state of another network is left alone, and the checkpoint's network gets a file beside it, named for its id.
- **Tried first.** To replace the state if the checkpoint was dated after its last verdict. A model then showed that one run with a trial network's checkpoint wiped out the real state, and locked its client out.
- **Cost.** A run with the wrong network's checkpoint is now only told so, and does not fail. With no checkpoint, the old name still means the old network.
- **Test.** `faults.relaunch.a_client_follows_a_relaunch_with_the_state_that_it_has`
