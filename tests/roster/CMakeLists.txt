driftway_test(roster driftway_rule2)
