# Ctrl-C left a lock that every later run waited for, and failed on

Status: fixed

- **Found by** a model that tested the clients.
- **Cause.** The lock took the state's mode. If that was write-protected, or the next run was a colleague's, the lock that a killed run left could not be opened, and was taken for held.
- **Fix.** Anybody may open the lock, which is empty. The folder decides who reaches it.
- **Cost.** None: whoever can write to the folder could always make the lock.
- **Tests.** `WholeFile.ALockThatAKilledRunLeavesCanBeTakenByWhoeverMayReplaceTheFile` fails without the fix.
