# Blocks of format 1 were kept only in the old folders

Status: fixed

- **Known** from the project's own records.
- **Cause.** `inherit` refused a log of format 1, so after the upgrade no running node served or repaired its saved reports.
- **Fix.** `inherit` copies it, and the network shares it out like any earlier log. An epoch travels as one value, and is checked as `recompute` checks it, by the committee that the handovers prove. `recompute` and `export` read it from the new store.
  A folder from before an earlier relaunch is now taken too.
- **Cost.** One more message. Release 0.1.0 kept few states, and no verdict of an epoch that it fetched late, so a copy has those only if its source had. A copy counts as held once it has the reports.
- **Test.** `test_the_relaunched_network_seals_with_the_same_keys_and_settings_and_keeps_the_old_epochs`, on files that 0.1.0 wrote. Before, `inherit` failed there.
  The first version turned to other peers when the only holder took over 2 s, and so never finished: `PeersTest.AnEpochOfFormat1ComesWholeFromItsOnlyHolderThoughThatIsSlow`. No log of full size was copied.
