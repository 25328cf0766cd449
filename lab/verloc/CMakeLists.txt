driftway_library(lab_verloc driftway_files CLI11::CLI11)
