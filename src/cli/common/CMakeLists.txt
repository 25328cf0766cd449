driftway_library(cli_common CLI11::CLI11 driftway_node)
target_compile_definitions(driftway_cli_common PRIVATE DRIFTWAY_VERSION="${PROJECT_VERSION}")
