driftway_test(format1 driftway_node driftway_study)
target_compile_definitions(format1_test PRIVATE FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")

# The fixture's addresses are fixed, so two runs at once need a network each.
set(own_network unshare --map-root-user --net sh -c "ip link set lo up && exec \"$@\"" -)
add_test(NAME format1.commands_test COMMAND ${own_network} /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/commands_test.py)
set_tests_properties(format1.commands_test PROPERTIES TIMEOUT 600 ENVIRONMENT
                     "PROGRAM=$<TARGET_FILE:driftway-audit>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/operator")
