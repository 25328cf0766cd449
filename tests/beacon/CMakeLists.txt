driftway_test(beacon driftway_beacon)
