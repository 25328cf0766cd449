// The files that people write or keep.
#include "config/config.h"
#include "config/founding.h"
#include "config/node_files.h"
#include "directory/onionoo.h"
#include "directory/restart_notice.h"
#include "files/whole_file.h"
#include "study/model_csv.h"
#include "study/round_trips.h"
#include "study/state.h"
#include "tests/fuzz/history.h"
#include "tests/fuzz/target.h"

namespace driftway::fuzz {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRoster = "id,country,lat,lon\na,DE,50.1,8.7\n\"b, c\",IS,64.1,-21.9\nd,NA,-22.6,17.1\n";
constexpr std::string_view kSpreadsheetRoster = "\xef\xbb\xbfRelays\r\nLon;LAT;id;Country\r\n8,7;50,1;a;de\r\n;;;\r\n";
constexpr std::string_view kRoundTrips = "from,to,rtt_ms\na,d,160.5\nd,a,1.61e2\na,\"b, c\",41\nx,a,3\n";
constexpr std::string_view kAtlasProbes =
    R"({"results":[{"id":1,"country_code":"DE","geometry":{"coordinates":[8.7,50.1]},"address_v6":"::1"}]})";
constexpr std::string_view kAtlasPings = R"([{"type":"ping","prb_id":1,"dst_name":"a","dst_addr":"192.0.2.1",)"
                                         R"("result":[{"rtt":1.5},{"x":"*"},{"rtt":1,"dup":1}]}])";
constexpr std::string_view kHistory = "id,country,since\nrelay-00000,DE,2024-02-29\nx,IS,2026-03-01T12:00:00Z\n";
constexpr std::size_t kMostRelaysJudged = 40;

void ignore(std::string_view /*notice*/) {}

const StudyRoster& sample_roster() {
  static const StudyRoster roster = read_study_roster(scratch_file(bytes_of(kRoster), "roster.csv"), ignore);
  return roster;
}

void study(const StudyRoster& roster, const StudyState& state, const AuditParameters& parameters,
           std::span<const LatencySample> samples) {
  require(roster.ids.size() <= kMostRelaysJudged, "the roster would take too long");
  const std::vector<Auditee> subjects = state.after.subjects_of(roster);
  static const Rules kRules = RuleBook::released().versions.back();
  const Draw draw = kRules.draw_schedule(parameters, subjects, {});
  const Schedule& schedule = draw.schedule;
  const Measurements measurements = samples.empty()
                                        ? Measurements(schedule.partners.size(), RoundTrip::of(Milliseconds{40}))
                                        : measurements_of(schedule, samples, Missing::kNoAnswer, ignore);
  pairs_csv(roster, schedule);
  verdict_csv(roster.ids, kRules.judge(parameters, subjects, draw, measurements, state.after.next_epoch()).findings);
}

void read_roster(const fs::path& file) { study(read_study_roster(file, ignore), {}, {}, {}); }

void read_samples(const fs::path& file) {
  study(sample_roster(), {}, {}, read_round_trips(file, sample_roster(), ignore));
}

void read_latency_model(const fs::path& file) { study(sample_roster(), {}, {.model = read_model(file)}, {}); }

void read_history(const fs::path& file) {
  Roster founders = History::get().network->genesis.founders;
  grant_standing(founders, file, History::get().network->genesis.first_close);
}

constexpr std::string_view kOnionoo = R"({"relays_published":"2027-01-08 12:00:00","relays":[{"running":true,
"fingerprint":"000102030405060708090A0B0C0D0E0F10111213","or_addresses":["192.0.2.1:9001","[2001:db8::1]:443"],
"exit_policy_summary":{"reject":["1-65535"]}}],"bridges":[]})";

void read_directory(const fs::path& file) {
  const Directory directory = read_directory_file(file);
  for (const auto& [id, listing] : directory.by_id) {
    expect(parse_addresses(to_string(listing.addresses)) == listing.addresses, "an address does not read back");
  }
}

void read_settings(const fs::path& file) {
  const NodeConfig config = read_config(file);
  config.families();
  config_text(config);
}

std::string sample_config() {
  Description description = testing::description_of(0);
  description.addresses.ipv6 = std::get<Ipv6>(parse_ip("2001:db8::1"));
  const std::vector listen{parse_endpoint("0.0.0.0:7000"), parse_endpoint("[::]:7000")};
  return config_text({.genesis = "genesis",
                      .data = "data",
                      .directories = {{"directory.csv"}},
                      .peer_listen = listen,
                      .public_http = listen,
                      .local_http = {parse_endpoint("127.0.0.1:7002")},
                      .seeds = {parse_endpoint("192.0.2.1:7000")},
                      .relays = {{description, "relay.key", listen, true}}});
}

void read_restart_notice(const fs::path& file) {
  const std::string text = RestartNotice::parse(read_file(file), "notice", {}, 24).text();
  expect(RestartNotice::parse(text, "notice", {}, 24).text() == text, "a restart's notice does not read back");
}

std::string sample_restart_notice() {
  RestartNotice notice({}, {{700}, {}, {{{720}}}});
  notice.sign(testing::key_of(0));
  return notice.text();
}

std::string sample_requests() {
  return requests_text(std::array{founding_request("test", testing::key_of(0), testing::description_of(0))});
}

// The first line and the checksum of a study's state file.
std::size_t preamble_bytes(std::string_view content) { return content.find('\n') + 1 + sizeof(Digest); }

std::string sample_state() {
  const fs::path file = scratch_file({}, "state");
  StudyState state;
  state.after.record(sample_roster(), std::vector(sample_roster().ids.size(), KeptStanding::of_founder()));
  state.save(file.parent_path());
  return read_file(file);
}

void run_study_state(ByteView input) {
  Bytes content(input.begin(), input.end());
  if (const std::size_t body = preamble_bytes(text_of(input)); body <= input.size()) {
    const std::string_view line = text_of(input.first(body - sizeof(Digest)));
    std::ranges::copy(
        hash_bytes(line.ends_with("3\n") || line.ends_with("4\n") ? line : "study state", input.subspan(body)).bytes,
        content.data() + body - sizeof(Digest));
  }
  study(sample_roster(), StudyState::load(scratch_file(content, "state").parent_path()), {}, {});
}

}  // namespace

void add_file_targets(Targets& targets) {
  const auto add = [&](std::string_view name, const std::function<void(const fs::path&)>& read, auto... texts) {
    targets.push_back({name, [=] { return std::vector<Bytes>{bytes_from(texts())...}; },
                       [=](ByteView input) { read(scratch_file(input)); }});
  };
  const auto text = [](std::string_view fixed) { return [=] { return fixed; }; };
  add("roster_csv", read_roster, text(kRoster), text(kSpreadsheetRoster), text(kAtlasProbes));
  add("round_trips_csv", read_samples, text(kRoundTrips), text(kAtlasPings));
  add("model_csv", read_latency_model, [] { return model_csv(LatencyModel::built_in()); });
  add("directory_csv", read_directory, [] { return directory_text(*History::get().directory); });
  add("directory_edition", read_directory,
      [] { return signed_directory_text(directory_text(*History::get().directory), {}, testing::key_of(0)); });
  add("restart_notice", read_restart_notice, sample_restart_notice);
  add("onionoo", [](const fs::path& file) { parse_onionoo_details(read_file(file), "details"); }, text(kOnionoo));
  add("requests_csv", [](const fs::path& file) { read_founders("test", std::array{file}); }, sample_requests);
  add("history_csv", read_history, text(kHistory));
  add("config", read_settings, sample_config);
  add(
      "key", [](const std::filesystem::path& file) { return read_key_file(file); },
      [] { return to_hex(testing::key_of(0).seed()) + "\n"; });
  targets.push_back({"study_state", [] { return std::vector<Bytes>{bytes_from(sample_state())}; }, run_study_state});
}

}  // namespace driftway::fuzz
