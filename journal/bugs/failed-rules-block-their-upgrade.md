# A defect in the rules blocked the upgrade that would mend it

Status: fixed

- **Known from** the project's own records, and never seen. A rule that throws makes every epoch incomplete, and a notice needed a complete one. If the schedule threw, no reports were taken, so nothing could be signalled.
- **Fix.** Under version 2 a notice needs reports from 60% of the roster, and no verdict. An epoch whose schedule fails takes empty reports. A relaunch starts on the newest rules, which is the way out under version 1.
- **Not covered.** A rule that crashes or loops still stops every node. It seals nothing, so a mended program can take over with no new version.
- **Tests.** `Upgrade.LeadsOutOfRulesThatAlwaysFail`, `Upgrade.IsNotDecidedByTheFewWhoReportInAPartition`.
