cmake_minimum_required(VERSION 3.25)
project(driftway-audit VERSION 0.3.0 LANGUAGES C CXX)

option(DRIFTWAY_TESTS "Build the tests and benchmarks" ON)
set(DRIFTWAY_SANITIZE "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -fno-semantic-interposition)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # g++ 12 raises these inside the standard library's own string and vector code.
  add_compile_options(-Wno-restrict -Wno-stringop-overflow -Wno-stringop-overread -Wno-array-bounds
                      -Wno-maybe-uninitialized)
endif()
if(DRIFTWAY_SANITIZE)
  add_compile_options(-fsanitize=${DRIFTWAY_SANITIZE} -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS -g)
  add_link_options(-fsanitize=${DRIFTWAY_SANITIZE})
endif()

include(GNUInstallDirs)
include(cmake/targets.cmake)
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

# Each folder uses only those before it.
driftway_folders(
  src/base src/net src/http
  src/geo src/beacon src/audit src/roster src/rule1 src/probe src/log
  src/files src/client src/capi
  src/format1 src/protocol src/store
  src/study src/config src/explain web src/api
  src/node src/cli
  lab packaging)

if(DRIFTWAY_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  find_package(benchmark REQUIRED)
  include(GoogleTest)
  file(GLOB suites RELATIVE ${PROJECT_SOURCE_DIR} CONFIGURE_DEPENDS tests/*/CMakeLists.txt bench/*/CMakeLists.txt)
  list(TRANSFORM suites REPLACE "/CMakeLists.txt" "")
  driftway_folders(${suites})
endif()
