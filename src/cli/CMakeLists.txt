driftway_folders(common clients operators maintainers auditors)
add_executable(driftway-audit main.cc)
target_link_libraries(driftway-audit PRIVATE
  driftway_cli_clients driftway_cli_operators driftway_cli_maintainers driftway_cli_auditors)
install(TARGETS driftway-audit)
