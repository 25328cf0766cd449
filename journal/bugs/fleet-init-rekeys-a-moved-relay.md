# `init --fleet` gave a moved relay a new key

Status: fixed

- **Found by** a model that tested the operator's tools.
- **How it showed.** A row went to another machine, and both files were made again "with the same keys". The relay got a new one, and nothing said so.
- **Cause.** It looked for a key only in the relay's new folder.
- **Fix.** It moves the key from the other machine's folder, and refuses while that machine's settings still have the relay. Any `init` refuses a new key for an id that its copy of the directory lists, unless forced. It names a fleet's new keys, and offers to make a file again only if its keys have the usual names. It also notices two machines at one address and port, and advises `--recover` only for a lost data folder.
- **Mended again.** A model that tested this had it move a retired key, which still had the relay's name. It now refuses if the old machine has a key that nothing names.
- **Tests.** `Fleet.test_a_relay_keeps_its_key_on_whichever_machine_it_is`, `Fleet.test_a_listed_relay_gets_no_new_key_unasked`, `Fleet.test_a_bad_inventory_writes_nothing`.
