# Directories that are cut short for two closes cost relays their verification

Status: open
Known issue: The dropped relays are not verified and do not witness, so their neighbours can suffer | Over a third of the committee have a plain, unsigned directory that is cut short at two closes | `Unlisted.DirectoriesThatAreCutShortForTwoClosesCostNoVerification`

- **Known from** the project's own records. No standing is lost.
- **Why no fix is possible.** The directory has no end mark, so a file that is cut short after a row is, byte for byte, the one that Driftway would publish to ban the relays in the missing rows.
  Nodes read the same files in both histories, and the manual promises that a banned relay is not offered from its second epoch, and is no witness from its third. Whatever mends the one breaks that promise in the other, where it is the worse error.
- **Also no help.** The size of the drop: the largest bans are those that matter most. That the missing rows are the last: so are the newest relays, or those whose operator chose their ids for it.
  That some members still list them: so do members whose directories are behind, and colluders.
- **What would mend it** is an end mark or a signature in Driftway's own format.
- **Narrowed.** A [signed edition](../../docs/directory.md) now holds the hash of its rows, and a node refuses one that is cut. A plain CSV is still accepted, so the bug stays for that.
