# The page is checked, bundled and turned into C++ in the build folder, with the packages that package-lock.json pins.
find_program(NPM npm REQUIRED)
file(GLOB top CONFIGURE_DEPENDS *.ts *.json *.html *.svg)
file(GLOB sources CONFIGURE_DEPENDS src/* style/*)
add_custom_command(
  OUTPUT page_files.cc
  COMMAND ${CMAKE_COMMAND} -E copy ${top} .
  COMMAND ${CMAKE_COMMAND} -E rm -rf src style
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${CMAKE_CURRENT_SOURCE_DIR}/src src
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${CMAKE_CURRENT_SOURCE_DIR}/style style
  COMMAND ${NPM} ci --omit=dev --ignore-scripts --prefer-offline --no-audit --no-fund --loglevel=error
  COMMAND ${NPM} run --silent embed ${ISO_COUNTRIES} page_files.cc
  DEPENDS ${top} ${sources} ${ISO_COUNTRIES}
  COMMENT "Making the page"
  VERBATIM)
add_library(driftway_page STATIC page_files.cc)
target_include_directories(driftway_page PRIVATE ${PROJECT_SOURCE_DIR}/src)
