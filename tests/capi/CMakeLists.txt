driftway_test(capi driftway_capi driftway_client)

# As its users build it, for tests/faults/apps_test.py.
if(NOT DRIFTWAY_SANITIZE)
  include(ExternalProject)
  ExternalProject_Add(driftway_static
    SOURCE_DIR ${PROJECT_SOURCE_DIR}/src/capi/static
    CMAKE_ARGS -DMAP_TABLES=${PROJECT_BINARY_DIR}/src/geo/map_tables.cc -DCMAKE_INSTALL_PREFIX=${PROJECT_BINARY_DIR}/static
               -DCMAKE_CXX_COMPILER_LAUNCHER=${CMAKE_CXX_COMPILER_LAUNCHER} -DCMAKE_INSTALL_LIBDIR=lib
    BUILD_ALWAYS ON
    DEPENDS driftway_geo)
endif()
