driftway_folders(core)  # The folder static is a project of its own.
add_library(driftway_capi SHARED client.cc follower.cc)
target_link_libraries(driftway_capi PRIVATE driftway_capi_core driftway_client)
target_include_directories(driftway_capi INTERFACE $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}>
                                                   $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
# A name lookup that was given up runs on in a thread of libcurl's, so dlclose must not unmap that: hence nodelete.
target_link_options(driftway_capi PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                          LINKER:--gc-sections LINKER:--as-needed LINKER:-z,nodelete)
set_target_properties(driftway_capi PROPERTIES OUTPUT_NAME driftway-audit EXPORT_NAME client SOVERSION 0
                      VERSION ${PROJECT_VERSION} PUBLIC_HEADER "driftway_audit.h;driftway_core.h"
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

file(RELATIVE_PATH include_from_pkgconfig /${CMAKE_INSTALL_LIBDIR}/pkgconfig /${CMAKE_INSTALL_INCLUDEDIR})
configure_file(driftway-audit.pc.in driftway-audit.pc @ONLY)
install(TARGETS driftway_capi EXPORT DriftwayAudit)
install(EXPORT DriftwayAudit NAMESPACE DriftwayAudit:: FILE DriftwayAuditConfig.cmake
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/DriftwayAudit)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/driftway-audit.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

# The Python package, with this library inside it. A wheel is this component alone (pyproject.toml).
install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/driftway_audit DESTINATION . COMPONENT python EXCLUDE_FROM_ALL
        PATTERN __pycache__ EXCLUDE)
install(FILES $<TARGET_FILE:driftway_capi> DESTINATION driftway_audit RENAME libdriftway-audit.so COMPONENT python
        EXCLUDE_FROM_ALL)
