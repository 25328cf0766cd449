driftway_test(rule2 driftway_rule2)
