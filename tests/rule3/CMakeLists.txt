driftway_test(rule3 driftway_rule3)
