# The target static_programs links the usual objects again, into static/, with no shared library.

# Debian's libcurl.a needs Kerberos, of which Debian has no static library. So this compiles its source for HTTP alone.
include(ExternalProject)
set(curl ${CMAKE_CURRENT_BINARY_DIR}/curl)
ExternalProject_Add(static_curl
  EXCLUDE_FROM_ALL ON
  DOWNLOAD_COMMAND ${PROJECT_SOURCE_DIR}/packaging/get-sources.sh ${curl} curl
  SOURCE_DIR ${curl}/curl
  BINARY_DIR ${curl}/build
  CMAKE_ARGS --log-level=WARNING -Wno-dev -DCMAKE_BUILD_TYPE=MinSizeRel
             "-DCMAKE_C_FLAGS=-w -fPIC -fstack-protector-strong -D_FORTIFY_SOURCE=2" -DBUILD_SHARED_LIBS=OFF
             -DBUILD_CURL_EXE=OFF -DBUILD_TESTING=OFF -DENABLE_MANUAL=OFF -DHTTP_ONLY=ON -DCURL_USE_OPENSSL=ON -DCURL_ZLIB=ON
             -DCURL_USE_LIBSSH2=OFF -DCURL_USE_LIBPSL=OFF -DUSE_LIBIDN2=OFF
             -DCURL_CA_BUNDLE=/etc/ssl/certs/ca-certificates.crt -DCURL_CA_PATH=/etc/ssl/certs
             # Also for this machine, so that every processor gets the same libcurl. It can then run no trial program.
             --toolchain ${CMAKE_CURRENT_SOURCE_DIR}/cross.cmake -DTRIPLET=${CMAKE_LIBRARY_ARCHITECTURE} -DHAVE_POLL_FINE=ON
  INSTALL_COMMAND ""
  BUILD_BYPRODUCTS ${curl}/build/lib/libcurl.a
  LOG_CONFIGURE ON LOG_BUILD ON LOG_OUTPUT_ON_FAILURE ON)

add_library(static_runtime OBJECT EXCLUDE_FROM_ALL libraries.cc host.cc)
set_target_properties(static_runtime PROPERTIES UNITY_BUILD OFF)
target_link_libraries(static_runtime PRIVATE fmt::fmt spdlog::spdlog PkgConfig::toml)

# The project's own libraries among all that `target` links.
function(own_libraries_of target found)
  get_target_property(linked ${target} LINK_LIBRARIES)
  list(FILTER linked INCLUDE REGEX ^driftway_)
  foreach(library ${linked})
    if(NOT library IN_LIST ${found})
      list(APPEND ${found} ${library})
      own_libraries_of(${library} ${found})
    endif()
  endforeach()
  return(PROPAGATE ${found})
endfunction()

add_custom_target(static_programs)
foreach(program driftway-audit driftway-audit-past)
  set(own "")
  own_libraries_of(${program} own)
  list(TRANSFORM own REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE archives)
  list(APPEND archives ${curl}/build/lib/libcurl.a)
  add_custom_command(
    OUTPUT ${PROJECT_BINARY_DIR}/static/${program}
    COMMAND ${CMAKE_COMMAND} -E make_directory ${PROJECT_BINARY_DIR}/static
    # The linker warns that name lookups and OpenSSL can load shared libraries, which host.cc prevents.
    COMMAND ${CMAKE_CXX_COMPILER} -static-pie -s -Wl,--gc-sections,-z,relro,-z,now -o ${PROJECT_BINARY_DIR}/static/${program}
            $<TARGET_OBJECTS:${program}> $<TARGET_OBJECTS:static_runtime> -Wl,--start-group ${archives} -Wl,--end-group
            -lssl -lcrypto -lz -lsodium -ldecaf -lzstd -lsqlite3 -lcsv
    DEPENDS ${program} static_runtime $<TARGET_OBJECTS:static_runtime> static_curl ${archives}
    COMMENT "Linking static/${program}"
    COMMAND_EXPAND_LISTS VERBATIM)
  target_sources(static_programs PRIVATE ${PROJECT_BINARY_DIR}/static/${program})
endforeach()
