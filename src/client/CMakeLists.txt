# The core: no I/O, threads or clock. src/capi/static builds it for other platforms too.
driftway_library(client_core driftway_log driftway_http_client PkgConfig::zstd)
driftway_folders(system)
