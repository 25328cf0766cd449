driftway_library(audit driftway_geo)
