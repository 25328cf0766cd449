driftway_library(client driftway_log PkgConfig::zstd)
