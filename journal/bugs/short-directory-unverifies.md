# Directories that are cut short for two closes cost relays their verification

Status: open
Known issue: The dropped relays are not verified and do not witness, so their neighbours can suffer | Over a third of the committee have a truncated directory at two closes | `Unlisted.DirectoriesThatAreCutShortForTwoClosesCostNoVerification`

- **Known from** the project's own records. No standing is lost.
- **Why it stands.** The block's lists are the same as when Driftway bans those relays, and the manual promises that a banned relay is not offered from its second epoch.
  Holding on to the last long directory would keep a large ban from working for as long as it protected against a slip.
