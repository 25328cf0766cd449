# The benchmark of commands never got a verdict

Status: fixed

- **Found by** a model that ran `bench/node/commands.sh`, and blamed the node's lack of peers.
- **Cause.** The script copies the data folder, so the node took it for a backup. Its seats abstained, and it never served `latest`.
- **Fix.** The script starts it with `--moved`, and asks it for the last epoch's number.
- **Test.** None but the script, which now runs to its end at 1,000 and 30,000 relays.
