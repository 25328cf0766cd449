find_package(SQLite3 REQUIRED)
driftway_library(io driftway_log SQLite::SQLite3 PkgConfig::zstd Threads::Threads)
