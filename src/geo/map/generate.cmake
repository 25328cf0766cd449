# Makes map_tables.cc in the build folder, from the packages that package-lock.json pins.
find_program(NPM npm REQUIRED)
find_program(NODE node REQUIRED)
find_file(ISO_COUNTRIES iso_3166-1.json PATHS /usr/share/iso-codes/json NO_CMAKE_FIND_ROOT_PATH REQUIRED)
file(GLOB generator CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/*.ts ${CMAKE_CURRENT_LIST_DIR}/*.json)
add_custom_command(
  OUTPUT map_tables.cc
  COMMAND ${CMAKE_COMMAND} -E copy ${generator} .
  COMMAND ${NPM} ci --ignore-scripts --prefer-offline --no-audit --no-fund --loglevel=error
  COMMAND ${NODE} node_modules/typescript/bin/tsc
  COMMAND ${NODE} generate.js ${ISO_COUNTRIES} map_tables.cc
  DEPENDS ${generator} ${ISO_COUNTRIES}
  COMMENT "Making the zone map"
  VERBATIM)
