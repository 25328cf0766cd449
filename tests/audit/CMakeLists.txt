driftway_test(audit driftway_audit)
