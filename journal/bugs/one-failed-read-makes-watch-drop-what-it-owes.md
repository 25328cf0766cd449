# One failed read made `watch` throw its record away

Status: fixed

- **Found** by a model that tested the operator's tools with failing reads.
- **How it showed.** One EIO at the start made `watch` set a sound record aside, with a `lost` message that it had yet to deliver.
- **Cause.** A failed read counted as damage.
- **Fix.** It goes on trying for about 8 s, before it gives the record up and sends `forgot`.
- **Test.** `faults.watch.a_failed_read_costs_it_no_record`.
