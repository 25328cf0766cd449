pkg_check_modules(toml REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
driftway_library(node driftway_api driftway_probe driftway_protocol PkgConfig::toml)
