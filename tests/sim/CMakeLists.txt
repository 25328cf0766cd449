driftway_test(sim driftway_lab_sim)
