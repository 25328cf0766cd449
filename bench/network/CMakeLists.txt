add_executable(network_bench main.cc metered.cc shared_work.cc ${PROJECT_SOURCE_DIR}/lab/cluster/wait_profile.cc)
set_target_properties(network_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(network_bench PRIVATE driftway_lab_sim)

# dealing_is_valid, summed_dealings, verify_opening, open_context and make_protocol, as the linker spells them.
set(check _ZN8driftway16dealing_is_validERKNS_7ContextERKNS_4PartE)
set(sum _ZN8driftway15summed_dealingsERKNS_9BySectionISt6vectorINS_4PartESaIS2_EEEE)
set(opening _ZN8driftway14verify_openingERKNS_7SharingERKNS_15EncryptedSharesENS_6NumberINS_7SeatTagEjEERKNS_7OpeningE)
set(context _ZN8driftway12open_contextESt10shared_ptrIKNS_7NetworkEENS_5StateE)
set(make _ZN8driftway13make_protocolERKSt10shared_ptrIKNS_7NetworkEENS_12NodeSettingsES0_IKNS_9DirectoryEERKNS_7ArchiveERKNS_6OpaqueINS_9DigestTagELm32EEESt8functionIFSF_vEE)
target_compile_definitions(network_bench PRIVATE CHECK_SYMBOL="${check}" SUM_SYMBOL="${sum}" CONTEXT_SYMBOL="${context}"
                                                 OPENING_SYMBOL="${opening}" MAKE_SYMBOL="${make}")
target_link_options(network_bench PRIVATE
                    LINKER:--wrap=${context},--wrap=${check},--wrap=${sum},--wrap=${opening},--wrap=${make})
