driftway_test(audit driftway_rule3)
