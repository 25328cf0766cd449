driftway_library(lab_world driftway_study driftway_rule_book CLI11::CLI11)
