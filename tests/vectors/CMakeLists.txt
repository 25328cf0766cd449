add_executable(audit_vectors vectors.cc)
set_target_properties(audit_vectors PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(audit_vectors PRIVATE driftway_rule1 Threads::Threads)
add_test(NAME Vectors.AreReproduced
         COMMAND sh -c "\"$0\" 4 | diff \"$1\" -" $<TARGET_FILE:audit_vectors> ${CMAKE_CURRENT_SOURCE_DIR}/expected.txt)
add_test(NAME Vectors.OfVersion1AreReproduced
         COMMAND sh -c "\"$0\" 1 1 | diff \"$1\" -" $<TARGET_FILE:audit_vectors> ${CMAKE_CURRENT_SOURCE_DIR}/version1.txt)
