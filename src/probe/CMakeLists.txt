find_package(Decaf REQUIRED)
driftway_library(probe driftway_base decaf)
