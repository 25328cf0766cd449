driftway_library(lab_longrun driftway_lab_world driftway_files CLI11::CLI11)
