driftway_library(lab_world driftway_study driftway_log CLI11::CLI11)
