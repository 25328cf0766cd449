# The target `libraries`: as much of each library as the core calls. Their own builds would take ten times as long.

set(sodium ${SOURCES}/libsodium/src/libsodium)
set(sodium_files
    crypto_core/ed25519/core_ed25519.c crypto_core/ed25519/ref10/ed25519_ref10.c
    crypto_generichash/crypto_generichash.c crypto_generichash/blake2b/ref/blake2b-compress-ref.c
    crypto_generichash/blake2b/ref/blake2b-ref.c crypto_generichash/blake2b/ref/generichash_blake2b.c
    crypto_hash/sha512/cp/hash_sha512_cp.c crypto_scalarmult/ed25519/ref10/scalarmult_ed25519_ref10.c
    crypto_sign/crypto_sign.c crypto_sign/ed25519/sign_ed25519.c crypto_sign/ed25519/ref10/open.c
    crypto_sign/ed25519/ref10/sign.c crypto_stream/chacha20/stream_chacha20.c crypto_stream/chacha20/ref/chacha20_ref.c
    crypto_verify/sodium/verify.c sodium/codecs.c sodium/utils.c sodium/version.c)
list(TRANSFORM sodium_files PREPEND ${sodium}/)
configure_file(${SOURCES}/libsodium/builds/msvc/version.h include/sodium/version.h COPYONLY)
add_library(sodium STATIC ${sodium_files} sodium_start.c)
target_compile_definitions(sodium PRIVATE CONFIGURED NATIVE_LITTLE_ENDIAN HAVE_INLINE_ASM)
target_include_directories(sodium PUBLIC ${sodium}/include ${sodium}/include/sodium ${PROJECT_BINARY_DIR}/include
                                  PRIVATE ${PROJECT_BINARY_DIR}/include/sodium)

set(zstd ${SOURCES}/libzstd/lib)
file(GLOB zstd_files ${zstd}/common/*.c ${zstd}/decompress/*.c)
add_library(zstd STATIC ${zstd_files})
target_compile_definitions(zstd PRIVATE HUF_FORCE_DECOMPRESS_X1 ZSTD_FORCE_DECOMPRESS_SEQUENCES_SHORT)
target_include_directories(zstd PUBLIC ${zstd})

set(ENABLE_SHARED OFF CACHE BOOL "")
set(ENABLE_STRICT OFF CACHE BOOL "")
add_subdirectory(${SOURCES}/libdecaf decaf EXCLUDE_FROM_ALL)
foreach(part decaf-static p25519 p448 CURVE25519 CURVE448)
  target_compile_definitions(${part} PRIVATE __linux__)  # It asks only where <endian.h> is.
endforeach()

# These two are headers only. They are linked to one by one, since the rest of /usr/include is the host's.
file(CREATE_LINK /usr/include/boost ${PROJECT_BINARY_DIR}/include/boost SYMBOLIC)
file(CREATE_LINK /usr/include/fmt ${PROJECT_BINARY_DIR}/include/fmt SYMBOLIC)

add_library(libraries INTERFACE)
target_link_libraries(libraries INTERFACE sodium zstd decaf-static)
target_include_directories(libraries INTERFACE ${PROJECT_BINARY_DIR}/decaf/src/GENERATED/include)
# Without the second, each number's format could ask for a locale, which brings in all of iostreams.
target_compile_definitions(libraries INTERFACE FMT_HEADER_ONLY "FMT_STATIC_THOUSANDS_SEPARATOR=','")
