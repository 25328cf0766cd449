find_library(GEOGRAPHIC_LIBRARY GeographicLib REQUIRED)
driftway_test(geo driftway_geo ${GEOGRAPHIC_LIBRARY})
