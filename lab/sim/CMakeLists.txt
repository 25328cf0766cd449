driftway_library(lab_sim driftway_protocol driftway_client driftway_lab_world CLI11::CLI11 Threads::Threads)
