driftway_test(base driftway_base)
