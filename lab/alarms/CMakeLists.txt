driftway_library(lab_alarms driftway_lab_arena driftway_history CLI11::CLI11)
