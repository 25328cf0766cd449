# The static C library, which needs only the C and C++ runtimes. This folder is a project of its own:
#
#   cmake -S src/capi/static -B build-static [-DCMAKE_CXX_COMPILER=aarch64-linux-gnu-g++]
#   cmake --build build-static && cmake --install build-static --prefix DIR
cmake_minimum_required(VERSION 3.25)
file(STRINGS ../../../CMakeLists.txt named REGEX "^project")
string(REGEX MATCH "[0-9]+\\.[0-9]+\\.[0-9]+" version "${named}")
project(driftway-audit VERSION ${version} LANGUAGES CXX)

set(MAP_TABLES "" CACHE FILEPATH "Another build's src/geo/map_tables.cc. Without it, npm makes the map anew")
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
  set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG" CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
include(GNUInstallDirs)
include(sources.cmake)
if(NOT MAP_TABLES)
  include(${driftway_root}/src/geo/map/generate.cmake)
  set(MAP_TABLES ${CMAKE_CURRENT_BINARY_DIR}/map_tables.cc)
endif()

foreach(name sodium zstd decaf)
  string(TOUPPER ${name}_LIBRARY variable)
  find_library(${variable} lib${name}.a REQUIRED)
  list(APPEND archives ${${variable}})
endforeach()
find_path(DECAF_INCLUDE_DIR decaf/point_255.h PATH_SUFFIXES decaf REQUIRED)

add_library(driftway_objects OBJECT ${driftway_client_sources} ${driftway_interface_sources} ${driftway_borrowed_sources}
                                    ${MAP_TABLES} ../client.cc plain_http.cc)
target_include_directories(driftway_objects PRIVATE ${driftway_root}/src ${driftway_root} ${DECAF_INCLUDE_DIR})
target_compile_definitions(driftway_objects PRIVATE FMT_HEADER_ONLY BOOST_ASIO_DISABLE_THREADS)
target_compile_options(driftway_objects PRIVATE -w -ffunction-sections -fdata-sections -fno-semantic-interposition
                                                $<$<CXX_COMPILER_ID:GNU>:-fno-gnu-unique>)
# Three units, so that the headers are parsed three times.
set_target_properties(driftway_objects PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
set_source_files_properties(${driftway_client_sources} PROPERTIES UNITY_GROUP client)
set_source_files_properties(${driftway_borrowed_sources} PROPERTIES UNITY_GROUP borrowed)
set_source_files_properties(${driftway_interface_sources} ../client.cc PROPERTIES UNITY_GROUP interface)

# One object, in which only the interface is global. So a program may have its own libsodium or zstd, of any release.
foreach(header driftway_core.h driftway_audit.h)
  file(READ ../${header} text)
  string(REGEX MATCHALL "[ *]driftway_[a-z_]+\\(" declared "${text}")
  list(TRANSFORM declared REPLACE "^.(.*).$" "-u\\1")
  list(APPEND roots ${declared})
  list(APPEND headers ${CMAKE_CURRENT_SOURCE_DIR}/../${header})
endforeach()
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${headers})
add_custom_command(
  OUTPUT libdriftway-audit.a
  COMMAND ${CMAKE_LINKER} -r --gc-sections --force-group-allocation ${roots} $<TARGET_OBJECTS:driftway_objects> ${archives}
          -o driftway-audit.o
  COMMAND ${CMAKE_OBJCOPY} --wildcard --keep-global-symbol=driftway_* driftway-audit.o
  COMMAND ${CMAKE_OBJCOPY} --strip-unneeded driftway-audit.o
  COMMAND ${CMAKE_AR} rcsD libdriftway-audit.a driftway-audit.o
  DEPENDS driftway_objects $<TARGET_OBJECTS:driftway_objects> ${archives}
  COMMAND_EXPAND_LISTS VERBATIM)
add_custom_target(driftway_static ALL DEPENDS libdriftway-audit.a)

set(runtimes " -lstdc++ -lm")
file(RELATIVE_PATH include_from_pkgconfig /${CMAKE_INSTALL_LIBDIR}/pkgconfig /${CMAKE_INSTALL_INCLUDEDIR})
configure_file(../driftway-audit.pc.in driftway-audit.pc @ONLY)
install(FILES ${headers} TYPE INCLUDE)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/libdriftway-audit.a TYPE LIB)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/driftway-audit.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
