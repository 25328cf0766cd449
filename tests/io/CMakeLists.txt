driftway_test(io driftway_io)
