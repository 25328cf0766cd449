# `relaunch` from stale folders dropped final epochs that running nodes could have shown

Status: fixed

- **Found by** the project's own records, which called it [a limit](relaunch-believes-its-folders.md).
- **How it showed.** Folders were copied, the network ran on, and a relaunch from the copies succeeded while the nodes still served the later seals.
- **Cause.** It read nothing but the folders.
- **Fix.** It asks every node of the roster and the directory, any mirror that is named, and clients' files, for a seal or a decision that the folders lack. A key whose node still runs has no folder that speaks for it. A loss that is proven takes a second option, so that nobody accepts it along with a mere doubt.
- **Cost.** It now uses the network. Each 256 addresses that do not answer take 10 s.
- **Left.** A node that serves no HTTP was missed, [until it was asked at its peer port](relaunch-misses-a-node-without-a-mirror.md).
- **Tests.** `faults.relaunch.stale_folders_are_refused_wherever_a_later_seal_can_be_had`, `faults.relaunch.a_copy_of_a_running_members_folder_speaks_for_no_seat`, `RelaunchTest.GivesUpBlocksThatOthersShowToBeFinalOnlyIfTheLastIsNamed`.
