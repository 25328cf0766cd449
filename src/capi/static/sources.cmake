# All that the functions of driftway_core.h need, for any platform. They link libsodium, libdecaf and zstd, and take the
# headers of fmt and Boost. The linker drops what else these files hold.
get_filename_component(driftway_root ${CMAKE_CURRENT_LIST_DIR}/../../.. ABSOLUTE)
file(GLOB driftway_client_sources CONFIGURE_DEPENDS ${driftway_root}/src/client/*.cc)
list(FILTER driftway_client_sources EXCLUDE REGEX "/table_ledger\\.cc$")
file(GLOB driftway_interface_sources CONFIGURE_DEPENDS ${driftway_root}/src/capi/core/*.cc)
set(driftway_borrowed_sources
  src/base/address src/base/bitmap src/base/bytes src/base/codec src/base/hash src/base/random src/base/signing
  src/http/client/direct src/http/client/url src/geo/country_codes src/geo/islands src/geo/latency_model src/geo/zone_map
  src/beacon/group src/beacon/weighted_sum src/audit/finding src/audit/parameters
  src/roster/attendance src/roster/committee src/roster/electorate src/roster/listing frozen/format2/relays
  src/log/aggregate src/log/aggregate_seal src/log/certificate src/log/gaps src/log/genesis src/log/restart
  src/log/restart_proof src/log/seal src/log/state src/log/verdict)
list(TRANSFORM driftway_borrowed_sources REPLACE ".+" "${driftway_root}/\\0.cc")
