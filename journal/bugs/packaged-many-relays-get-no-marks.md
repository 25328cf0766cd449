# A packaged node of several relays could not write its marks

Status: fixed

- **Found by** a model that tested [the keys' marks](backup-from-before-the-upgrade-votes-again.md), with the unit's mounts made by hand. A backup by the last release forked an epoch.
- **Cause.** `init --relays` puts keys in `keys/`, and the service could write only in the `stamped/` beside `node.toml`.
- **Fix.** The package also makes `keys/stamped/`, and the unit may write there. With keys elsewhere the node warns, and the unit needs their `stamped/` too.
- **Test.** `faults.store.the_packaged_service_may_write_the_marks_of_the_keys_that_init_makes` holds the unit to where a node puts its marks. The script that found it has a control, which has the new mounts, and holds. Neither ran under systemd.
