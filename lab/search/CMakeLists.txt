driftway_library(lab_search driftway_lab_world CLI11::CLI11 Threads::Threads)
