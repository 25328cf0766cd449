find_package(Decaf REQUIRED)
driftway_library(beacon driftway_base decaf)
