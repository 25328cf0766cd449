driftway_test(probe driftway_probe)
