# ctest reads this. It starts these tests first, so that a run does not end by waiting for one of them.
set_tests_properties(
  Churn.EveryEpochOutlivesFiveYearsOnVolunteersDisks
  Churn.WithoutRepairOldEpochsAreLost
  Colluders.ReportsCrossAnOverlayInWhichFifteenPercentOfferAndNeverDeliver
  Epochs.AStateAndABlockThatAreLargerThanAMessageArriveInPages
  Epochs.InALargeNetworkAnArchiveFindsBlocksThatFewNodesHave
  Epochs.WhereBlocksAreLargeANodeSkipsAheadAfterAFewEpochs
  RemoteArchiveTest.OutwaitsAFullQueueOfOtherExports
  RemoteArchiveTest.OutwaitsARationThatOtherExportsUseUpForOverAMinute
  ThinLines.BringAnOldEpochLittleMoreThanOnce
  ThinLines.CarryABlockWhoseReportsWereSignedTwice
  PROPERTIES COST 60)
