driftway_test(rule driftway_rule)
target_compile_definitions(rule_test PRIVATE DRIFTWAY_WEIGHTS_FOLDER="${PROJECT_SOURCE_DIR}/src/rule/weights")
