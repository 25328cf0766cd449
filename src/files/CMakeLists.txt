find_library(CSV_LIBRARY csv REQUIRED)
find_package(OpenSSL 3 REQUIRED COMPONENTS Crypto)
driftway_library(files driftway_audit ${CSV_LIBRARY} PkgConfig::zstd OpenSSL::Crypto)
