# Work on an old epoch that ended in a 404 was not rationed

Status: fixed

- **Found by** a model that put nodes under load, as a lead: explaining a backfilled epoch decodes its state before it finds no verdict.
- **Cause.** The ration was charged only after a render that succeeded.
- **Fix.** A refusal is charged too.
- **Test.** `RoutesTest.WorkThatEndsInARefusalIsRationedToo`.
