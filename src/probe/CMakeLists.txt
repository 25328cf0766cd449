driftway_library(probe driftway_base)
