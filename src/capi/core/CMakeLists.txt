# The functions of driftway_core.h.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(driftway_capi_core OBJECT ${sources})
target_link_libraries(driftway_capi_core PUBLIC driftway_client_core)
