# The page is checked, bundled and turned into C++ in the build folder, with the packages that package-lock.json pins.

# With this the page checks each verdict's seal, and without it the page says that it has not. It is off since it takes
# micromamba and 2 GB of Emscripten, and 200 s of CPU. The packages have it: see journal/packages.md.
option(DRIFTWAY_PAGE_CHECKER "Build the client's WebAssembly into the page" OFF)
set(DRIFTWAY_WASM_BUILD ${PROJECT_BINARY_DIR}/wasm CACHE PATH "Where that is compiled. Several builds may share it")

find_program(NPM npm REQUIRED)
file(GLOB top CONFIGURE_DEPENDS *.ts *.json *.html *.svg)
file(GLOB sources CONFIGURE_DEPENDS src/* style/*)
file(GLOB package CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/javascript/src/*.ts)
set(package_copy ${PROJECT_BINARY_DIR}/javascript/src)
if(DRIFTWAY_PAGE_CHECKER)
  set(wasm ${package_copy}/wasm.js)
  add_custom_target(wasm COMMAND ${PROJECT_SOURCE_DIR}/javascript/wasm/build ${DRIFTWAY_WASM_BUILD} ${package_copy}
                    BYPRODUCTS ${wasm} VERBATIM)
endif()
file(MAKE_DIRECTORY ${package_copy})
add_custom_command(
  OUTPUT page_files.cc
  COMMAND ${CMAKE_COMMAND} -E copy ${top} .
  COMMAND ${CMAKE_COMMAND} -E copy ${package} ${package_copy}
  COMMAND ${CMAKE_COMMAND} -E rm -rf src style
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${CMAKE_CURRENT_SOURCE_DIR}/src src
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${CMAKE_CURRENT_SOURCE_DIR}/style style
  COMMAND ${NPM} ci --omit=dev --ignore-scripts --prefer-offline --no-audit --no-fund --loglevel=error
  COMMAND ${NPM} run --silent embed ${ISO_COUNTRIES} page_files.cc $<BOOL:${DRIFTWAY_PAGE_CHECKER}>
  DEPENDS ${top} ${sources} ${package} ${wasm} ${ISO_COUNTRIES}
  COMMENT "Making the page"
  VERBATIM)
add_library(driftway_page STATIC page_files.cc)
target_include_directories(driftway_page PRIVATE ${PROJECT_SOURCE_DIR}/src)
