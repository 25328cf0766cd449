# A catalogue that never came hid every list

Status: fixed

- **Found** by a model that tested the new lists on real nodes, before any release had them. Four seats had one dead and a wave of joins. One member missed the others' catalogue, and they were then restarted with a newer directory. The log had not gone on after 150 s.
- **Cause.** A member takes one catalogue from each seat. Lists that it asked for came packed too, so nothing was left to fall back on.
- **Fix.** Only the first push of a list is packed. One that is asked for comes whole. A member first leaves the pushes 0.7 s, and packed ones also the time that they take at 2 Mbit/s.
- **A first fix** left them only the 0.7 s. On real machines a member then fetched 6.9 MB of whole lists in a wave of joins, and the wait grew from 10 to 12 s. In the simulator at 5 Mbit/s the longer time took those from 669 KB to none, and the wait from 8.8 to 8.0 s.
- **Cost.** In a full wave a lost push is made up for after up to 8 s. A member that comes late to a close in a full wave of joins fetches 5.6 MB of lists.
- **Test.** `ListsTest.OneThatIsAskedForComesWhole`, and `ListingMember.AsksForNoWholeList…`.
