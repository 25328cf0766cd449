# A failed first start uses up `--new`

Status: fixed

- **Found by** a model.
- **Cause.** The store was made before the directory was read and the ports were bound.
- **Mended.** Both are checked first (`faults.directory_feed.a_first_start_that_fails_can_be_repeated_as_it_was`).
