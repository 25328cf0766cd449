# A new key file could vanish in a power cut

Status: fixed

- **Found by** a model that tested the operator's tools, by reading. The file was synced, but not its folder, though its public key had been printed.
- **Fix.** `write_key_file` syncs the folder.
- **Test.** `test_keygen_syncs_the_folder_of_its_key` in `operator.options_test`.
