driftway_library(log driftway_rule1)
