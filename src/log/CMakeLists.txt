driftway_library(log driftway_roster)
