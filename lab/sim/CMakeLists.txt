driftway_library(lab_sim driftway_lab_tricks driftway_client driftway_wire CLI11::CLI11 Threads::Threads)
set(batch _ZN8driftway13check_reportsERKNS_7ContextERKSt6vectorINS_4PartESaIS4_EERKNS_6BitmapE) # check_reports
target_compile_definitions(driftway_lab_sim PRIVATE BATCH_SYMBOL="${batch}")
target_link_options(driftway_lab_sim INTERFACE
                    LINKER:--wrap=crypto_sign_detached,--wrap=crypto_sign_verify_detached,--wrap=${batch})
