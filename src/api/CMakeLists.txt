find_package(CURL REQUIRED)
driftway_library(api driftway_client driftway_io driftway_files driftway_page
  nlohmann_json::nlohmann_json spdlog::spdlog CURL::libcurl)
