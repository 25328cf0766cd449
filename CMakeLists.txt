cmake_minimum_required(VERSION 3.25)
project(driftway-audit VERSION 0.6.0 LANGUAGES C CXX)

option(DRIFTWAY_TESTS "Build the tests and benchmarks" ON)
option(CMAKE_UNITY_BUILD "Compile each folder as one unit, in a third of the time" ON)
# It halves the time to compile all tests (journal/ci.md), so CI turns it on. Off, an edit compiles only its own file.
option(DRIFTWAY_TESTS_IN_UNITS "Compile each suite of tests as one unit too" OFF)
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
  add_compile_options(-fsanitize=${DRIFTWAY_SANITIZE} -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS -O1 -g1)
  add_link_options(-fsanitize=${DRIFTWAY_SANITIZE})
elseif(CMAKE_BUILD_TYPE STREQUAL Release)
  # Debian's hardening. Every package is linked from the objects that the tests run.
  add_compile_options(-fstack-protector-strong -U_FORTIFY_SOURCE -D_FORTIFY_SOURCE=2)
  add_link_options(LINKER:-z,relro,-z,now)
endif()

if(CMAKE_UNITY_BUILD)
  set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:$<$<COMPILE_LANGUAGE:CXX>:-Wno-subobject-linkage>>)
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
  src/geo src/beacon src/audit frozen/locate frozen/rule4 src/fitted frozen/rule5 src/rule
  src/roster frozen/format2 frozen/standing
  src/probe src/log src/files src/client src/capi
  frozen/format1 src/protocol/common src/protocol/peers src/protocol/epoch src/protocol/sync
  src/protocol src/store
  src/directory src/config src/history src/explain src/study src/preview web src/api
  src/watch src/node src/cli
  frozen/rule2 frozen/rule1 frozen/rule3 frozen/rule_book frozen/program
  lab packaging packaging/static)

if(DRIFTWAY_TESTS)
  set(DART_TESTING_TIMEOUT 1200 CACHE STRING "Seconds for each test that sets no TIMEOUT of its own")
  include(CTest)
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  find_package(benchmark REQUIRED)
  include(GoogleTest)
  file(GLOB suites RELATIVE ${PROJECT_SOURCE_DIR} CONFIGURE_DEPENDS tests/*/CMakeLists.txt bench/*/CMakeLists.txt)
  list(TRANSFORM suites REPLACE "/CMakeLists.txt" "")
  if(DRIFTWAY_SANITIZE)
    list(FILTER suites EXCLUDE REGEX "^bench/")
  endif()
  driftway_folders(${suites})

  # These only compute, or have a fake clock, so a busy machine cannot fail them. All others are run on a quiet one.
  driftway_timeless(attacks audit base beacon directory files fuzz/seeds geo history lab_arena lab_churn lab_sim lab_verloc
                    lab_wide lab_world layout log preview protocol roster rule rule2 rule3 vectors)
endif()
