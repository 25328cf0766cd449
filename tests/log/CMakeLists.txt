driftway_test(log driftway_rule_book)
