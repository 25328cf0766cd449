# A catalogue that never came hid every list

Status: fixed

- **Found** by a model that tested the new lists on real nodes, before any release had them. Four seats had one dead and a wave of joins. One member missed the others' catalogue, and they were then restarted with a newer directory. The log had not gone on after 150 s.
- **Cause.** A member takes one catalogue from each seat. Lists that it asked for came packed too, so nothing was left to fall back on.
- **Fix.** Only the first push of a list is packed. One that is asked for comes whole. A member leaves the pushes 0.7 s before it asks.
- **Cost.** A member that comes late to a close in a full wave of joins fetches 5.6 MB of lists.
- **Test.** `ListsTest.OneThatIsAskedForComesWhole`.
