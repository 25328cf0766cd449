# A freed seat whose relay had left could forget that it had declared

Status: fixed

- **Found by** a model that added [freeing within an epoch](skip-misses-own-enrolment.md) to `spec/`. It was not run on nodes.
- **Cause.** A seat with no relay declares its quarantine by an answer, which is not stored. Freed by a skipped block and then restarted, it could say that it remembers, though it had copied votes. In `census.pml` that forks an epoch.
- **Fix.** A skipped block frees no key that has left the roster. Nothing would show that such a key had run elsewhere, either.
- **Cost.** Such a seat waits for a new nonce.
- **Tests.** `Quarantine.ASkippedBlockFreesNoKeyThatHasLeftTheRoster`, and the planted bug `FREED_SEAT_ANSWERS`.
