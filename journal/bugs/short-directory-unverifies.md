# Directories that are cut short for two closes cost relays their verification

Status: fixed

- **Known from** the project's own records. The dropped relays are not verified and do not witness until they are listed again. No standing is lost.
- **What could be mended.** A [signed edition](../../docs/directory.md) holds the hash of its rows, so every cut of one is refused. A plain file that was cut within its last address, or just before a line end, still parsed.
  A node now refuses that too, if its earlier copies ended their last line. So of the cuts in a row of about 120 bytes, one passes where about four did.
- **Why the rest was called a limit.** Take a plain file F, and the file G that has its first rows. In one world the maintainers publish G, to ban the others. In the other they publish F, and the copies are cut to G.
  Every node reads the same bytes at the same times, and the dropped relays run on in both, as banned ones would. So the log and the verdicts are the same. In the first world a banned relay must not be offered from its second close.
- **Options that only choose the other error.**

  | Option | Why not |
  |---|---|
  | Refuse a large drop, or one of the last rows | A flood of new relays is appended, and then banned. That is just such a drop, and the ban that matters most. |
  | A plain file never removes a relay | An operator who is listed under new ids in turn would pass 15%, which costs safety. |
  | Keep a relay while some members list it | Colluders would list their own banned relays. |
  | Wait for more closes | The cut can last as long, and bans come later. |
  | Refuse plain files | Every network of 0.3.0 has one, and its nodes would not start. |

- **Mended.** That argument shows only that one of the two files must be written differently. A node now refuses a plain copy that could be a cut of a longer one, unless it ends with an empty line and has no other among its rows. `directory` prints that line.
- **Tried first.** A first line that counted the rows. A model that tested it found that a wrong count was not refused, and that `directory` printed none. Printing one broke programs that read that CSV.
- **Cost.** A ban of the last rows needs that line. Until it is added, the node keeps its last copy, and `status` and `doctor` fail and say what to add. A node's very first copy has nothing to be held against. If a writer has never marked its end, a cut that takes only rows which it has just moved there still passes for their ban.
- **Tests.** `Following.NoCutOfAPlainFileBansARelayAlsoAfterARestart` tries every cut, and `Following.AWriterThatHasMarkedItsEndMustDoSoToBan` a moved row. The first one's forerunner asserted that three of them ban.
  `Unlisted.DirectoriesThatAreCutShortForTwoClosesCostWhatABanMust` shows the cost, and that it ends.
