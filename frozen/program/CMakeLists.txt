driftway_library(past driftway_cli_auditors driftway_rule_book)
add_executable(driftway-audit-past main.cc)
target_link_libraries(driftway-audit-past PRIVATE driftway_past)
add_dependencies(driftway-audit driftway-audit-past)  # It runs this one from its own folder.
install(TARGETS driftway-audit-past)
