# After a slip of the directory, a disk that came back and skipped ahead voted again

Status: fixed

- **Found by** a model that tested the core, on real nodes, after an earlier one's lead. With 2 of 6 seats it forked an epoch.
- **Cause.** [After a skip](returned-disk-skips-past-the-sign.md) a node goes by each key's last report. The state does not record that for a relay in arrears, since it also picks the committee's pool.
- **Fix.** A skip holds back a key that is in arrears before or after it. Nor does a skipped block free a key that is now in arrears.
- **Cost.** Such a seat abstains for an epoch, though its node has lost nothing.
- **What is left**, by reading, is [an old store that reads no sign](returned-disk-finds-no-sign.md): the arrears begin and end within the skip, and no report is saved outside them.
- **Tests.** `Quarantine.ADiskThatSkipsAbstainsWithARelayInArrears`, and the script that found it.
