driftway_library(http_server driftway_http driftway_net spdlog::spdlog)
# Beast wrongly asserts that an empty chunked body does not arrive byte by byte, so anybody could abort a debug build.
set_source_files_properties(request_reader.cc PROPERTIES COMPILE_DEFINITIONS BOOST_DISABLE_ASSERTS)
