add_executable(network_bench main.cc shared_work.cc)
set_target_properties(network_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(network_bench PRIVATE driftway_lab_sim)

# dealing_is_valid and summed_dealings, as the linker spells them. See shared_work.cc.
set(check _ZN8driftway16dealing_is_validERKNS_7ContextERKNS_4PartE)
set(sum _ZN8driftway15summed_dealingsERKNS_9BySectionISt6vectorINS_4PartESaIS2_EEEE)
target_compile_definitions(network_bench PRIVATE CHECK_SYMBOL="${check}" SUM_SYMBOL="${sum}")
target_link_options(network_bench PRIVATE LINKER:--wrap=${check},--wrap=${sum})
