driftway_test(explain driftway_api)
