add_executable(study_files main.cc)
set_target_properties(study_files PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(study_files PRIVATE driftway_lab_world driftway_files CLI11::CLI11)
