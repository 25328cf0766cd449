add_executable(long_log main.cc)
add_executable(close_path close_path.cc)
add_executable(cold_commits cold_commits.cc)
add_executable(crowd crowd.cc)
foreach(program long_log close_path cold_commits crowd)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
  target_link_libraries(${program} PRIVATE driftway_lab_world driftway_store driftway_files)
endforeach()
target_link_libraries(crowd PRIVATE driftway_node CLI11::CLI11)
set(check _ZN8driftway16dealing_is_validERKNS_7ContextERKNS_4PartE) # dealing_is_valid, as the linker spells it.
set(batch _ZN8driftway13check_reportsERKNS_7ContextERKSt6vectorINS_4PartESaIS4_EERKNS_6BitmapE) # check_reports
target_compile_definitions(crowd PRIVATE CHECK_SYMBOL="${check}" BATCH_SYMBOL="${batch}")
target_link_options(crowd PRIVATE LINKER:--wrap=${check},--wrap=${batch},--wrap=crypto_sign_verify_detached)
