driftway_test(audit driftway_rule2)
