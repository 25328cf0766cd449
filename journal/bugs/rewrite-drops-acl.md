# Rewriting a file dropped its ACL, and opened it to its group

Status: fixed

- **Found by** a model that read the code.
- **Cause.** With an ACL, a mode's group bits are a mask. They were copied as the group's rights, and read as such for key files. A rewritten file also gained its folder's default ACL.
- **Fix.** `files/access.h` copies and reads the list. A key may have one that names only the node's user, as systemd's credentials do. NFSv4 lists and SELinux labels are copied too, which is untested.
- **Tests.** `WholeFile.KeepsItsAccessControlListAndLeavesItsLockOpenToAll`, `GainsNoReaderFromItsFoldersDefaultList` and `Access.AFileIsPrivateIfItsListNamesOnlyThisUser`.
