# The client's core as WebAssembly, with no JavaScript of Emscripten's. The script `build` configures this.
cmake_minimum_required(VERSION 3.25)
project(driftway-audit-wasm LANGUAGES C CXX)

set(SOURCES "" CACHE PATH "The folder with the sources of libsodium, libzstd and libdecaf")
set(CMAKE_CXX_STANDARD 23)
include(../../src/capi/static/sources.cmake)
include(${driftway_root}/src/geo/map/generate.cmake)
add_compile_options(-O2 -DNDEBUG -fwasm-exceptions -w -ffile-prefix-map=${driftway_root}= -ffile-prefix-map=${SOURCES}=)
include(libraries.cmake)

add_executable(core ${driftway_client_sources} ${driftway_interface_sources} ${driftway_borrowed_sources}
                    map_tables.cc past.cc)
target_include_directories(core PRIVATE ${driftway_root}/src ${driftway_root})
target_link_libraries(core PRIVATE libraries)
set_target_properties(core PROPERTIES SUFFIX .wasm UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
set_source_files_properties(${driftway_client_sources} PROPERTIES UNITY_GROUP client)
set_source_files_properties(${driftway_borrowed_sources} PROPERTIES UNITY_GROUP borrowed)
set_source_files_properties(${driftway_interface_sources} past.cc PROPERTIES UNITY_GROUP interface)

# It exports just what the package declares, so a function that has gone fails the link.
file(READ ../src/core.ts declarations)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ../src/core.ts)
string(REGEX MATCHALL "\n  driftway_[a-z_]+" exports "${declarations}")
string(REGEX REPLACE ";?\n  " ",_" exports "${exports}")

# Above -O1 the link runs Binaryen, which conda-forge has too old for its Emscripten. The code is compiled at -O2.
# With the stack first, to overflow it is a trap, and overwrites nothing.
target_link_options(core PRIVATE
  -O1 -sASSERTIONS=0 -fwasm-exceptions --no-entry -sEXPORTED_FUNCTIONS=_malloc,_free${exports}
  -sALLOW_MEMORY_GROWTH -sSTACK_SIZE=1MB LINKER:--stack-first,--strip-all,--compress-relocations,-Map=core.map)
