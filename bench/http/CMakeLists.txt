add_executable(refresh_size refresh_size.cc)
set_target_properties(refresh_size PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(refresh_size PRIVATE driftway_lab_world driftway_api CLI11::CLI11)
