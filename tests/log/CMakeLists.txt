driftway_test(log driftway_log)
