driftway_test(lab_history driftway_lab_history)

# Debian's own Python, which has its python3-nacl and python3-zstandard.
string(LENGTH "${DRIFTWAY_SANITIZE}" sanitized)
set(environment PYTHONPATH=${PROJECT_SOURCE_DIR}/lab/history BUILD=${PROJECT_BINARY_DIR} CC=${CMAKE_C_COMPILER}
                CFLAGS=$<$<BOOL:${sanitized}>:-fsanitize=${DRIFTWAY_SANITIZE}>)
foreach(suite accuracy_test delay_line_test history_test recorder_test verifier_test)
  add_test(NAME history.${suite} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${suite}.py)
  set_tests_properties(history.${suite} PROPERTIES ENVIRONMENT "${environment}" TIMEOUT 600)
endforeach()
# These have cores to themselves, since the nodes time packets.
set_tests_properties(history.history_test history.verifier_test PROPERTIES PROCESSORS 6 COST 100)
