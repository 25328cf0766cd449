# The static mirror's recipe made folders that the web server could not enter

Status: fixed

- **Found by** a model that tried faults which other programs have had.
- **Cause.** `curl --create-dirs` gives mode 750, whatever the umask.
- **Fix.** The recipe sets its umask, and makes the folders itself.
- **Tests.** `operator.surroundings_test` runs the manual's own text.
