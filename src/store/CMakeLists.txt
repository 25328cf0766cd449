find_package(SQLite3 REQUIRED)
driftway_library(store driftway_files driftway_format1 SQLite::SQLite3 PkgConfig::zstd Threads::Threads)
