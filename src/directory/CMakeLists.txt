find_package(OpenSSL 3 REQUIRED COMPONENTS Crypto)
driftway_library(directory driftway_files driftway_log driftway_http_client OpenSSL::Crypto)
