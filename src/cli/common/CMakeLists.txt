driftway_library(cli_common CLI11::CLI11 driftway_node)
