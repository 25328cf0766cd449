# The directory's maintainer is a trusted authority

Status: open

- **Found by** a model, by reading. Whoever signs or supplies the directory can unlist honest relays, put its own keys under their ids, or list over 15% of its own.
- **Cause.** A node follows one source. Only the maintainer checks requests and Tor's list, and an edition carries neither.
- **Not yet tried.** Editions could carry each relay's endorsement, so that nodes check keys themselves, at about 1 KB a row. Nodes could follow several maintainers, and list what most of them do.
- **Test.** `Following.OneMaintainerCannotGiveAnIdAKeyThatItsOwnerNeverAskedFor`, which is expected to fail.
