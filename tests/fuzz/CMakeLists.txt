driftway_library(fuzz driftway_past driftway_study driftway_watch)
target_compile_definitions(driftway_fuzz PRIVATE FIXTURES="${PROJECT_SOURCE_DIR}/tests/format1/fixtures")
add_subdirectory(seeds)

# An ordinary build only compiles the engine's entry point. tools/fuzz makes the build that links it.
add_library(driftway_fuzz_entry OBJECT engine/main.cc)
target_link_libraries(driftway_fuzz_entry PUBLIC driftway_fuzz)
if(DRIFTWAY_SANITIZE MATCHES fuzzer)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libclang_rt.fuzzer_no_main-${CMAKE_SYSTEM_PROCESSOR}.a
                  OUTPUT_VARIABLE engine OUTPUT_STRIP_TRAILING_WHITESPACE)
  add_executable(driftway-fuzz)
  target_link_libraries(driftway-fuzz PRIVATE driftway_fuzz_entry ${engine})
endif()
