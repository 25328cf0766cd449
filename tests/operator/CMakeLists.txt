# Debian's own Python, which has its python3-yaml and python3-jsonschema. Set PROGRAM to try an installed copy.
foreach(suite options_test walk_through_test openapi_test relaunch_test)
  add_test(NAME operator.${suite} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${suite}.py)
  set_tests_properties(operator.${suite} PROPERTIES ENVIRONMENT PROGRAM=$<TARGET_FILE:driftway-audit> TIMEOUT 600)
endforeach()
