driftway_library(geo driftway_base)

include(map/generate.cmake)
target_sources(driftway_geo PRIVATE map_tables.cc)
