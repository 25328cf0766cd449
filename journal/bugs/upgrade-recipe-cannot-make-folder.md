# In the package's layout, the relaunch's last step failed as written

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** With the data folder moved aside, `--new --prepare-only` could not make it again.

**Cause.** Only root can make a folder in `/var/lib`, and the recipe left that step out. The program was right.

**Fix.** The recipe and the error name `systemd-tmpfiles --create driftway-audit.conf`.

**Tests.** None. The script that found it types the old recipe, and so still fails. Its control, which makes the folder first, is the
new recipe. The package was not installed.
