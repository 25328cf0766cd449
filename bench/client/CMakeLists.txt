add_executable(month_log main.cc)
set_target_properties(month_log PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(month_log PRIVATE driftway_lab_world driftway_node CLI11::CLI11)

add_executable(client_crowd crowd.cc)
set_target_properties(client_crowd PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(client_crowd PRIVATE driftway_api CLI11::CLI11)

add_executable(renewal_cost renewal.cc)
set_target_properties(renewal_cost PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(renewal_cost PRIVATE driftway_client)
