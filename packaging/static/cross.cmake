# A toolchain for Debian's cross compilers and libraries. TRIPLET is such as aarch64-linux-gnu.
set(CMAKE_TRY_COMPILE_PLATFORM_VARIABLES TRIPLET)
set(CMAKE_SYSTEM_NAME Linux)
set(CMAKE_C_COMPILER ${TRIPLET}-gcc)
set(CMAKE_CXX_COMPILER ${TRIPLET}-g++)
set(ENV{PKG_CONFIG_LIBDIR} /usr/lib/${TRIPLET}/pkgconfig:/usr/share/pkgconfig)
# With -isystem, libcurl's folder would put a second C library's headers before the compiler's own.
set(CMAKE_NO_SYSTEM_FROM_IMPORTED ON)
