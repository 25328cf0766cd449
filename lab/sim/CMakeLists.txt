driftway_library(lab_sim driftway_lab_tricks driftway_client driftway_wire CLI11::CLI11 Threads::Threads)
target_link_options(driftway_lab_sim INTERFACE LINKER:--wrap=crypto_sign_detached,--wrap=crypto_sign_verify_detached)
