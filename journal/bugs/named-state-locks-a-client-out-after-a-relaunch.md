# A client with `--state` stayed with the old network after a relaunch

Status: fixed

- **Found by** a model that read the client, and then shown on four nodes.
- **How it showed.** With the new checkpoint, `fetch` ended with "different networks". A follower kept asking for the old network, and allowed no relay. It wrote a removed state again, so the manual's advice to remove it worked only in the right order. No verdict of one network passed for the other's.
- **Cause.** Any named state that did not go with the checkpoint was an error.
- **Fix.** A state of another network is replaced if the checkpoint is dated after its last verdict. It can show no rollback in the new network. The other direction stays an error, so two networks that share a file by mistake do not keep wiping out each other's record.
- **Cost.** That mistake now loses the first network's state once, before its client fails. If the old network has run on past the new checkpoint's date, the client needs a later checkpoint or another state.
- **Test.** `faults.relaunch.a_client_follows_a_relaunch_with_the_state_that_it_has`
