#include <gmock/gmock.h>

#include "study/atlas.h"

namespace driftway {
namespace atlas_probes_test {
namespace {

std::vector<std::string> aliases_of_probe_with(std::string_view fields) {
  const std::string probe = fmt::format(
      R"({{"id":1,"latitude":50.1,"longitude":8.7,"country_code":"DE","address_v4":"192.0.2.1",{}}})", fields);
  return parse_atlas_probes(probe, "probes.json", Places::kJudged, [](const auto& /*notice*/) {}).at(0).aliases;
}

TEST(AtlasProbes, ThatAreGoneOrBehindANatKeepNoAddress) {
  for (const char* gone : {R"("status":{"id":3,"name":"Abandoned"})", R"("status":3,"status_name":"Abandoned")",
                           R"("date_decommissioned":"2020-01-01")", R"("status":3)", R"("is_disabled":true)",
                           R"("status":{"id":2,"name":"Disconnected"})", R"("tags":["system-ipv4-rfc1918"])"}) {
    EXPECT_THAT(aliases_of_probe_with(gone), testing::IsEmpty()) << gone;
  }
  for (const char* there : {R"("status":{"id":2,"name":"Disconnected"},"is_anchor":true)", R"("status":1)",
                            R"("date_decommissioned":null)"}) {
    EXPECT_THAT(aliases_of_probe_with(there), testing::ElementsAre("192.0.2.1")) << there;
  }
}

}  // namespace
}  // namespace atlas_probes_test
}  // namespace driftway
