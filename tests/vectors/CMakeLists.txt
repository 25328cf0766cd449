add_executable(audit_vectors vectors.cc)
set_target_properties(audit_vectors PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(audit_vectors PRIVATE driftway_rule1 driftway_rule3 Threads::Threads)
foreach(version 1 2 3 4)
  add_test(NAME Vectors.OfVersion${version}AreReproduced
           COMMAND sh -c "\"$0\" ${version} 4 | diff \"$1\" -" $<TARGET_FILE:audit_vectors>
                   ${CMAKE_CURRENT_SOURCE_DIR}/version${version}.txt)
endforeach()

foreach(version 5 6)
  add_executable(version${version}_vectors fitted.cc)
  set_target_properties(version${version}_vectors PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_compile_definitions(version${version}_vectors PRIVATE RULE_VERSION=${version})
  target_link_libraries(version${version}_vectors PRIVATE driftway_rule Threads::Threads)
  add_test(NAME Vectors.OfVersion${version}AreReproduced
           COMMAND sh -c "\"$0\" 4 | diff \"$1\" -" $<TARGET_FILE:version${version}_vectors>
                   ${CMAKE_CURRENT_SOURCE_DIR}/version${version}.txt)
endforeach()

# For as long as version 6 is not released.
add_custom_target(refresh_vectors COMMAND version6_vectors 4 > ${CMAKE_CURRENT_SOURCE_DIR}/version6.txt)

add_subdirectory(client)
