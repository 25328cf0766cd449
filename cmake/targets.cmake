# One target a folder, made of that folder's .cc files. The arguments after the name are what it links.

function(driftway_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(driftway_${name} STATIC ${sources})
  target_include_directories(driftway_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(driftway_${name} PUBLIC ${ARGN})
endfunction()

function(driftway_vectorise target)
  if(NOT DRIFTWAY_SANITIZE)
    target_compile_options(${target} PRIVATE -O3)  # Below this g++ makes little vector code.
  endif()
endfunction()

# A version of the rule that has weights: the one file in the folder's weights/, which is built into the program.
function(driftway_fitted_rule name version)
  driftway_library(${name} driftway_audit driftway_locate driftway_fitted ${ARGN})
  driftway_vectorise(driftway_${name})
  file(GLOB weights CONFIGURE_DEPENDS weights/*.bin)
  file(SIZE ${weights} size)
  target_compile_definitions(driftway_${name} PRIVATE DRIFTWAY_WEIGHTS${version}_FILE="${weights}"
                                                      DRIFTWAY_WEIGHTS${version}_SIZE=${size})
endfunction()

# A test in these suites fails if it starts a thread, so TSan could find nothing in it, and does not run it.
# In the second list, that holds for all but the tests that have Thread in their names.
set(threadless attacks beacon directory geo lab_arena lab_churn lab_sim lab_verloc lab_world log protocol roster
               rule2 rule3)
set(seldom_threaded audit rule)
if(DRIFTWAY_SANITIZE STREQUAL thread)
  list(TRANSFORM threadless PREPEND tests/ OUTPUT_VARIABLE left_out)
endif()

function(driftway_test name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests
                                                UNITY_BUILD ${DRIFTWAY_TESTS_IN_UNITS})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main rapidcheck)
  set(filter *)
  if(name IN_LIST seldom_threaded)
    target_compile_definitions(${name}_test PRIVATE NAMED_TESTS_MAY_START_THREADS)
    if(DRIFTWAY_SANITIZE STREQUAL thread)
      set(filter *Thread*)
    endif()
  endif()
  if(name IN_LIST threadless OR name IN_LIST seldom_threaded)
    target_sources(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/support/one_thread.cc)
  endif()
  gtest_discover_tests(${name}_test TEST_FILTER ${filter} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 300)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${PROJECT_SOURCE_DIR}/cmake/long-tests.cmake)
endfunction()

function(driftway_timeless)
  list(TRANSFORM ARGN PREPEND tests/)
  foreach(suite ${ARGN})
    if(NOT suite IN_LIST left_out)
      set_property(DIRECTORY ${suite} PROPERTY LABELS timeless)
    endif()
  endforeach()
endfunction()

function(driftway_benchmark name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_bench ${sources})
  set_target_properties(${name}_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
  target_link_libraries(${name}_bench PRIVATE ${ARGN} benchmark::benchmark_main)
endfunction()

function(driftway_folders)
  foreach(folder ${ARGN})
    file(GLOB present CONFIGURE_DEPENDS ${folder}/CMakeLists.txt)
    if(present AND NOT folder IN_LIST left_out)
      add_subdirectory(${folder})
    endif()
  endforeach()
endfunction()
