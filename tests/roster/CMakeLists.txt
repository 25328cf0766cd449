driftway_test(roster driftway_log)
