#include "config/config.h"
#include "config/founding.h"
#include "config/node_files.h"
#include "directory/directory_watch.h"
#include "files/utc_time.h"
#include "tests/config/small_network.h"

namespace driftway::test {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kConfig = R"(genesis = "g"
data = "/d"
directory = "r.csv"
peer_listen = "127.0.0.1:7400"
local_http = ["127.0.0.1:7402"]
[[relay]]
id = "one"
key = "k"
address = "127.0.0.1"
probe_port = 7400
country = "NA"
lat = -22.56
lon = 17
)";

std::string replaced(std::string_view text, std::string_view old_text, std::string_view new_text) {
  return std::string(text).replace(text.find(old_text), old_text.size(), new_text);
}

TEST(Config, ReadsPathsFromItsFolderAndRoundsTheClaim) {
  const Scratch scratch;
  const NodeConfig config = read_config(scratch.write("node.toml", "\xEF\xBB\xBF" + std::string(kConfig)));
  EXPECT_EQ(config.genesis, scratch / "g");
  EXPECT_EQ(config.data, "/d");
  EXPECT_EQ(config.relays.at(0).description,
            (Description{"one", parse_addresses("127.0.0.1"), 7400, 7400, {{'N', 'A'}, {-226, 170}}}));
}

TEST(Config, NamesOneRelayAsAMirrorIfClientsCanReachThePublicListenerThere) {
  SmallNetwork network(3);
  NodeConfig& config = network.config;
  config.relays[0].leaving = true;
  const auto ports_with = [&](const Endpoint& listener) {
    config.public_http = {listener};
    std::vector<int> ports;
    const NodeConfig read = read_config(network.scratch.write("node.toml", config_text(config)));
    ports.reserve(read.relays.size());
    for (const RelayConfig& relay : read.relays) ports.push_back(relay.description.mirror_port);
    return ports;
  };
  const IpAddress own = config.peer_listen.front().ip;
  EXPECT_EQ(ports_with({own, 80}), (std::vector{0, 80, 0}));
  EXPECT_EQ(ports_with(parse_endpoint("0.0.0.0:7401")), (std::vector{0, 7401, 0}));
  EXPECT_EQ(ports_with(parse_endpoint("127.0.0.1:7401")), (std::vector{0, 0, 0}));
  EXPECT_EQ(ports_with({own, 81}), (std::vector{0, 0, 0}));
  config.mirror_port = 8080;
  EXPECT_EQ(ports_with(parse_endpoint("127.0.0.1:7401")), (std::vector{0, 8080, 0}));
  config.mirror_port = 0;
  EXPECT_EQ(ports_with({own, 80}), (std::vector{0, 0, 0}));
  config.mirror_port = 25;
  EXPECT_THAT(failure_of([&] { ports_with({own, 80}); }), HasSubstr("mirror_port"));
}

TEST(Config, ARelaySharesAWildcardThatAnotherBindsOnItsProbePort) {
  const Scratch scratch;
  const auto relay = [](std::string_view id, std::string_view port) {
    return replaced(replaced(kConfig.substr(kConfig.find("[[relay]]")), "one", id), "7400", port);
  };
  const NodeConfig config = read_config(scratch.write(
      "node.toml", std::string(kConfig) + "probe_listen = '0.0.0.0:7400'\n" + relay("two", "7400") + relay("3", "9")));
  EXPECT_EQ(config.probe_sockets(config.relays.at(1)), std::vector{parse_endpoint("0.0.0.0:7400")});
  EXPECT_EQ(config.probe_sockets(config.relays.at(2)), std::vector{parse_endpoint("127.0.0.1:9")});
}

TEST(Config, ReadsBackWhatItWrites) {
  SmallNetwork network(3);
  NodeConfig& config = network.config;
  config.archive = true;
  config.recent_epochs = 7;
  config.http_mbit = 0;
  config.checkpoint = {{24}, hash_of("a committee")};
  config.seeds = {parse_endpoint("[::1]:9")};
  config.data = "/a \"quoted\" \\ föld\ner";
  config.relays[1].description.id = "it's \"x\" \\";
  config.relays[1].leaving = true;
  config.public_page = true;
  config.relays[2].probe_listen = {parse_endpoint("127.0.0.1:9")};
  const NodeConfig read = read_config(network.scratch.write("node.toml", config_text(config)));
  config.file_digest = read.file_digest;
  EXPECT_EQ(read, config);
}

TEST(Config, AFollowerNeedsOnlyGenesisAndData) {
  const Scratch scratch;
  const NodeConfig config = read_config(scratch.write("node.toml", "genesis = 'g'\ndata = 'd'\nseeds = ['[::1]:1']"));
  EXPECT_TRUE(config.relays.empty());
  EXPECT_EQ(config.families(), kIpv6);
}

TEST(Config, EveryMistakeNamesItsLineAndKey) {
  const Scratch scratch;
  const std::vector<std::array<std::string_view, 3>> mistakes{
      {"data =", "dta =", "line 2: unknown key \"dta\""},
      {"lat =", "latitude =", "line 12: unknown key \"latitude\""},
      {"\"/d\"", "/d", "line 2: "},
      {"\"/d\"", "“/d”", "put text in straight quotes"},
      {"\"/d\"", "\"~/d\"", "line 2: data: only a shell expands ~"},
      {"\"k\"", "\"$HOME/k\"", "line 8: key: only a shell expands $"},
      {"lon = 17", "lon = 17\narchive = true", "line 14: archive is a setting of the node; move it above the first"},
      {"\"/d\"", "5", "line 2: data: expected some text"},
      {"directory = \"r.csv\"", "", "directory: it is required"},
      {"key = \"k\"", "", "line 6: key: it is required"},
      {"127.0.0.1:7400", "localhost:7400", "line 4: peer_listen: \"localhost\" is not an IP address"},
      {"\"127.0.0.1:7400\"", "[\"127.0.0.1:1\", \"[::1]:2\"]", "line 4: peer_listen: all must have the same port"},
      {"\"127.0.0.1:7400\"", "[7400]", "line 4: peer_listen: expected a list of texts"},
      {"127.0.0.1:7402", "0.0.0.0:7402", "line 5: local_http: it takes reports, so it must be a loopback"},
      {"127.0.0.1:7402", "127.0.0.1:0", "line 5: local_http: the port must not be 0"},
      {"[[relay]]", "[relay]", "line 6: relay: expected tables headed [[relay]]"},
      {"[[relay]]", "archive = \"yes\"\n[[relay]]", "line 6: archive: expected true or false"},
      {"[[relay]]", "worker_threads = 0\n[[relay]]", "line 6: worker_threads: expected a whole number from 1"},
      {"[[relay]]", "checkpoint = '24'\n[[relay]]", "line 6: checkpoint: expected EPOCH:HASH"},
      {"[[relay]]", "checkpoint = '24:ab'\n[[relay]]", "line 6: checkpoint: "},
      {"\"one\"", "\"a\\nb\"", "line 7: id: an id must be"},
      {"address = \"127.0.0.1\"", "address = \"0.0.0.0\"", "line 9: address: 0.0.0.0 is a wildcard: give the address"},
      {"address = \"127.0.0.1\"", "address = \"::1\"", "line 9: address: peer_listen has no address of the same"},
      {"port = 7400", "port = 65536", "line 10: probe_port: expected a whole number from 1 to 65535"},
      {"port = 7400", "port = 1\nprobe_listen = '[::1]:1'", "line 11: probe_listen: expected one"},
      {"\"NA\"", "\"UK\"", "line 11: country: "},
      {"-22.56", "\"-22,56\"", "line 12: lat: expected a number"},
      {"-22.56", "nan", "line 12: lat: "},
      {"-22.56", "103.8", "may be swapped"},
      {"lon = 17", "lon = 181", "line 13: lon: "},
  };
  for (const auto& [old_text, new_text, message] : mistakes) {
    const fs::path file = scratch.write("node.toml", replaced(kConfig, old_text, new_text));
    EXPECT_THAT(failure_of([&] { read_config(file); }), AllOf(HasSubstr(file.string()), HasSubstr(message)));
  }
  const std::string twice = std::string(kConfig) + std::string(kConfig.substr(kConfig.find("[[relay]]")));
  EXPECT_THAT(failure_of([&] { read_config(scratch.write("node.toml", twice)); }),
              HasSubstr("line 15: id: an earlier"));
  EXPECT_EQ(read_config(scratch.write("node.toml", twice + "leaving = true")).relays.size(), 2);
}

TEST(KeyFile, ManyAreWrittenTogetherAndReplaceOnlyDrafts) {
  for (const int count : {2, 150}) {
    const Scratch scratch;
    std::map<fs::path, SecretKey> keys;
    for (int number = 0; number < count; ++number) {
      keys.emplace(scratch / fmt::format("{}.key", number), key_number(static_cast<std::uint8_t>(number)));
    }
    const fs::path left_by_a_crash = scratch.write("1.key.draft", "");
    write_key_files(keys);
    EXPECT_FALSE(fs::exists(left_by_a_crash));
    EXPECT_THAT(failure_of([&] { write_key_files({{scratch / "1.key", key_number(0)}}); }), HasSubstr("it exists"));
    for (const auto& [file, key] : keys) EXPECT_EQ(read_key_file(file).public_key(), key.public_key());
  }
}

TEST(KeyFile, IsPrivateNeverOverwrittenAndNeverQuoted) {
  const Scratch scratch;
  const fs::path file = scratch / "relay.key";
  write_key_file(file, key_number(1));
  EXPECT_THAT(failure_of([&] { write_key_file(file, key_number(2)); }), HasSubstr("File exists"));
  EXPECT_EQ(read_key_file(file).public_key(), key_number(1).public_key());

  scratch.write("relay.key", "\ufeff" + to_hex(key_number(1).seed()) + "\u00a0\r\n");
  EXPECT_EQ(read_key_file(file).public_key(), key_number(1).public_key());
  scratch.write("relay.key", std::string({'\xff', '\xfe', 'a', 0}));
  EXPECT_THAT(failure_of([&] { read_key_file(file); }), HasSubstr("not UTF-8"));

  scratch.write("relay.key", std::string(63, 'a') + "z\r\n");
  EXPECT_THAT(failure_of([&] { read_key_file(file); }), AllOf(HasSubstr("not a key file"), Not(HasSubstr("aaaa"))));
  fs::permissions(file, fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT(failure_of([&] { read_key_file(file); }), HasSubstr("chmod 600"));
}

TEST(GenesisFile, MustBeWholeAndValid) {
  const SmallNetwork network(1);
  EXPECT_EQ(read_genesis_file(network.config.genesis)->id, network.genesis.network());
  Genesis seatless = network.genesis;
  seatless.seats = 0;
  const std::string whole(text_of(encode(network.genesis)));
  for (const std::string& content :
       {std::string(), whole.substr(0, 99), whole + "\n", std::string(text_of(encode(seatless)))}) {
    EXPECT_THAT(failure_of([&] { read_genesis_file(network.scratch.write("bad", content)); }),
                HasSubstr("bad is not a genesis file"));
  }
  EXPECT_THAT(failure_of([&] { read_genesis_file(network.scratch.write("bad", "<html>")); }), HasSubstr("it is text"));
}

TEST(DirectoryFile, NamesTheRowAndColumnOfAMistake) {
  const Scratch scratch;
  const std::string key(64, 'A');
  const auto read = [&](const std::string& rows) {
    return read_directory_file(scratch.write("d.csv", "Address;ID;Key\r\n" + rows));
  };
  EXPECT_EQ(read("127.0.0.1 ::1;a;" + key).by_id.at("a").addresses.families(), kIpv4 | kIpv6);
  EXPECT_THAT(failure_of([&] { read("127.0.0.1;a;beef"); }), HasSubstr("line 2: key: expected 64 hex digits"));
  EXPECT_EQ(to_string(read("127.0.0.1:80 [::1]:443;a;" + key).by_id.at("a").addresses), "127.0.0.1 ::1");
  EXPECT_THAT(failure_of([&] { read("127.0.0.1:http;a;" + key); }), HasSubstr("line 2: address: "));
  EXPECT_THAT(failure_of([&] { read("::1;a;" + key + "\n::1;a;" + key); }),
              HasSubstr("line 3: id \"a\" appears twice"));
  EXPECT_THROW(read(""), Error);
}

TEST(DirectoryWatchTest, TakesASettledChangeAndKeepsTheLastGoodCopy) {
  SmallNetwork network(3);
  DirectoryWatch watch({.file = network.config.directories.front().file, .spare = network.scratch / "spare.csv"}, {});
  EXPECT_FALSE(watch.poll({}));

  network.directory.by_id.erase("relay-0");
  network.scratch.write("directory.csv", directory_text(network.directory));
  EXPECT_FALSE(watch.poll({}));
  EXPECT_TRUE(watch.poll({}));
  EXPECT_FALSE(watch.poll({}));

  fs::remove(network.config.directories.front().file);
  EXPECT_FALSE(watch.poll({}));
  EXPECT_FALSE(watch.poll({}));
  EXPECT_THAT(watch.problem(), testing::HasSubstr("No such file"));
  EXPECT_EQ(watch.directory()->by_id.size(), 2);

  const DirectoryWatch restarted(
      {.file = network.config.directories.front().file, .spare = network.scratch / "spare.csv"}, {});
  EXPECT_EQ(restarted.directory()->by_id, watch.directory()->by_id);
  EXPECT_EQ(restarted.problem(), watch.problem());
  EXPECT_THROW(
      DirectoryWatch({.file = network.config.directories.front().file, .spare = network.scratch / "none.csv"}, {}),
      Error);
}

class FoundingTest : public testing::Test {
 protected:
  std::string requests(std::string_view name, std::uint8_t key, std::size_t relay) const {
    return requests_text(std::array{founding_request(name, key_number(key), network.config.relays[relay].description)});
  }
  Roster read(const std::string& first, const std::string& second) const {
    return read_founders("net",
                         std::array{network.scratch.write("a.csv", first), network.scratch.write("b.csv", second)});
  }

  SmallNetwork network{2};
};

TEST_F(FoundingTest, RefusesRequestsThatAreAlteredRepeatedOrForAnotherNetwork) {
  const std::string good = requests("net", 0, 0);
  const auto failure = [&](const std::string& second) { return failure_of([&] { read(good, second); }); };
  EXPECT_THAT(failure(requests("net", 1, 1) + good), HasSubstr("b.csv, line 4: id \"relay-0\" is also in"));
  EXPECT_THAT(failure(requests("other", 1, 1)), HasSubstr("b.csv, line 2: request is altered, or was signed for"));
  EXPECT_THAT(failure(requests("net", 1, 0)), AllOf(HasSubstr("is also in"), HasSubstr("a.csv, line 2")));
  EXPECT_THAT(failure(requests("net", 0, 1)), HasSubstr("the same key is in"));
  EXPECT_THAT(failure(replaced(requests("net", 1, 1), "relay-1", "relay-9")), HasSubstr("id is not the signed one"));
  EXPECT_THAT(failure(replaced(requests("net", 1, 1), to_hex(bytes_of("relay-1")), "")), HasSubstr("line 2: request"));

  Enrolment stolen = Enrolment::of(key_number(1), network.config.relays[1].description);
  stolen.entry.sharing_key = sharing_key_of(key_number(0));
  EXPECT_THAT(failure(requests_text(std::array{FoundingRequest::by(key_number(1), founding_scope("net"), stolen)})),
              HasSubstr("proof is wrong"));
}

TEST(UtcTime, ReadsWhatDatabasesAndSpreadsheetsWrite) {
  for (const char* text : {"2025-01-01T12:00:00Z", "2025-01-01 12:00:00", "2025-01-01T12:00:00.000Z", "2025/1/1 12:00",
                           "2025-01-01 12:00:00 UTC", "2025-01-01 13:00:00+01", "2025-01-01T06:30:00-05:30"}) {
    EXPECT_EQ(parse_utc(text), WallTime{Seconds{1'735'732'800}}) << text;
  }
}

TEST_F(FoundingTest, GivesStandingOnlyToOldClaimsOfTheSameCountry) {
  const auto standing_with = [&](const std::string& rows) {
    Roster founders = read(requests("net", 1, 1), requests("net", 0, 0));
    grant_standing(founders, network.scratch.write("h.csv", "id,country,since\n" + rows), parse_utc("2026-06-01"));
    return std::pair(founders[0].standing.witness, founders[1].standing.witness);
  };
  EXPECT_EQ(standing_with("relay-0,DE,2026-05-31T23:59:59Z\nrelay-1,DE,2026-06-01"), std::pair(true, false));
  EXPECT_EQ(standing_with("relay-0,IS,2020-01-01\nrelay-1,de,2020-01-01\nx,DE,2020-01-01"), std::pair(false, true));
  for (const std::string unknown : {"1970-01-01 00:00:00", "0001-01-01T00:00:00Z", "1899-12-30", "2001-01-01"}) {
    EXPECT_EQ(standing_with("relay-0,DE,2004-01-01\nrelay-1,DE," + unknown), std::pair(true, false)) << unknown;
  }
  for (const std::string date : {"01/02/2026", "2026-02-30", "2026-01-01T24:00:00", "26-01-01"}) {
    EXPECT_THAT(failure_of([&] { standing_with("relay-0,DE," + date); }), HasSubstr("line 2: ")) << date;
  }
}

}  // namespace
}  // namespace driftway::test
