find_library(CSV_LIBRARY csv REQUIRED)
driftway_library(files driftway_audit ${CSV_LIBRARY} PkgConfig::zstd)
