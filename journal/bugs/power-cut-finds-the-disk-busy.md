# The lab's power cut sometimes could not unmount its disk

Status: fixed

- **Known from** the project's own records.
- **Cause.** A process that reads another's files under `/proc`, as `top` does, keeps that one's memory, and so its mapped files, for a moment after its death. Beside such a reader, 5 of 60 unmounts after a SIGKILL were busy, and without it none of 60. That this was the cause before is inferred.
- **Fix.** `Disk.restore_power` tries for up to 10 s. A lazy unmount would not do: the next mount would find the stopped file system again.
- **Test.** None in `make test`, which has no loop devices. The `outages` scenario ran with it.
