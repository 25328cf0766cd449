driftway_library(cli CLI11::CLI11
  driftway_study
  driftway_node
  driftway_watch
)
add_executable(driftway-audit main.cc)
target_link_libraries(driftway-audit PRIVATE driftway_cli)
target_compile_definitions(driftway-audit PRIVATE DRIFTWAY_VERSION="${PROJECT_VERSION}")
install(TARGETS driftway-audit)
