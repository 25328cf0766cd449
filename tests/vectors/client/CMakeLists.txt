# To write the vectors anew: rm *.bin, and run client_vectors on this folder.
add_executable(client_vectors generate.cc)
target_link_libraries(client_vectors PRIVATE driftway_client)
add_executable(run_client_vectors run.c)
target_link_libraries(run_client_vectors PRIVATE driftway_capi)
set_target_properties(client_vectors run_client_vectors PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
set_target_properties(run_client_vectors PROPERTIES LINKER_LANGUAGE CXX)  # For the sanitizers' runtimes.
add_test(NAME Vectors.OfClientsHoldInC COMMAND run_client_vectors WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(Vectors.OfClientsHoldInC PROPERTIES LABELS timeless)
