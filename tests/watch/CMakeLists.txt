driftway_test(watch driftway_watch)
