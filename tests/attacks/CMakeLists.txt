# The scenarios against one version of the rule. The arguments after the version are what it links.
function(attacks_test version)
  file(GLOB sources CONFIGURE_DEPENDS *.cc version${version}/*.cc)
  add_executable(attacks${version}_test ${sources} ${PROJECT_SOURCE_DIR}/tests/support/one_thread.cc)
  set_target_properties(attacks${version}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_compile_definitions(attacks${version}_test PRIVATE RULE_VERSION=${version})
  target_link_libraries(attacks${version}_test PRIVATE ${ARGN} GTest::gtest_main)
  gtest_discover_tests(attacks${version}_test TEST_PREFIX rule${version}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 300)
endfunction()

attacks_test(4 driftway_rule4)
attacks_test(6 driftway_rule driftway_lab_world)

# clang-tidy need read the scenarios only once.
set_target_properties(attacks4_test PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
