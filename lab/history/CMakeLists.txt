driftway_library(lab_history driftway_lab_cluster)

foreach(fault clock_shift slow_sync)
  add_library(driftway_${fault} MODULE ${fault}.c)
  set_target_properties(driftway_${fault} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  target_compile_definitions(driftway_${fault} PRIVATE _GNU_SOURCE)
  add_dependencies(driftway_lab_history driftway_${fault})
endforeach()

add_executable(driftway-delay-line delay_line.c)
set_target_properties(driftway-delay-line PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_definitions(driftway-delay-line PRIVATE _GNU_SOURCE)
add_dependencies(driftway_lab_history driftway-delay-line)
