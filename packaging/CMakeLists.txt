# What `cmake --install` puts beside the program and the client library.
# The unit names the program's path, which is known only now: `cmake --install --prefix` may have changed it.
install(CODE "get_filename_component(prefix \"\${CMAKE_INSTALL_PREFIX}/\" ABSOLUTE)
              get_filename_component(bindir \"${CMAKE_INSTALL_BINDIR}\" ABSOLUTE BASE_DIR \"\${prefix}\")
              configure_file(\"${CMAKE_CURRENT_SOURCE_DIR}/driftway-audit.service.in\"
                             \"${CMAKE_CURRENT_BINARY_DIR}/driftway-audit.service\" @ONLY)")
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/driftway-audit.service DESTINATION lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME driftway-audit.conf)
install(FILES tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME driftway-audit.conf)
install(FILES completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME driftway-audit)
# Laid out as in the source, so that the links between them work.
file(GLOB pages RELATIVE ${PROJECT_SOURCE_DIR} ../*.md ../journal/*.md ../journal/bugs/*.md ../spec/*.md ../*/README.md
                                               ../frozen/*/README.md ../lab/*/README.md ../tests/*/README.md)
# With the few source files that the manual links to.
file(GLOB manual ../docs/*.md)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${manual})
foreach(page ${manual})
  file(READ ${page} text)
  string(REGEX MATCHALL "\\(\\.\\./[-_/a-z0-9]+\\.[a-z]+" links "${text}")
  list(TRANSFORM links REPLACE "^\\(\\.\\./" "")
  list(FILTER links EXCLUDE REGEX "\\.md$|^(examples|packaging/monitoring)/")
  list(APPEND pages ${links})
endforeach()
foreach(page ${pages})
  cmake_path(GET page PARENT_PATH folder)
  install(FILES ../${page} DESTINATION ${CMAKE_INSTALL_DOCDIR}/${folder} OPTIONAL)
endforeach()
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples TYPE DOC USE_SOURCE_PERMISSIONS
        PATTERN __pycache__ EXCLUDE)
install(DIRECTORY monitoring DESTINATION ${CMAKE_INSTALL_DOCDIR}/packaging)

# The program writes these two itself, so they cannot fall behind it.
install(CODE "execute_process(COMMAND \"${CMAKE_CURRENT_SOURCE_DIR}/make-manual.sh\" \"$<TARGET_FILE:driftway-audit>\"
                              \"${CMAKE_CURRENT_BINARY_DIR}\" COMMAND_ERROR_IS_FATAL ANY)")
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/driftway-audit.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/node.toml DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
