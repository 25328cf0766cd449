// The real node, in this process.
#include "node/node.h"

#include "api/remote_archive.h"
#include "http/client/client.h"
#include "http/json.h"
#include "log/receipt.h"
#include "node/epoch_export.h"
#include "store/sqlite_store.h"
#include "tests/config/small_network.h"

namespace driftway::test {
namespace node_test {
namespace {

Json post_report(const Endpoint& server, const Bytes& report) {
  const RawClient client(server);
  client.send(fmt::format("POST /v1/reports HTTP/1.0\r\nContent-Length: {}\r\n\r\n{}", report.size(), text_of(report)));
  const std::string reply = client.read_until_closed();
  return Json::parse(reply.substr(reply.find("\r\n\r\n")));
}

void expect_receipts(const Endpoint& server, const EpochExport& exported) {
  const auto fate_of = [&](const Bytes& report) {
    const Json answer = post_report(server, report);
    const auto receipt = decode<Receipt>(from_hex(answer.at("receipt").get<std::string>()));
    return std::pair(answer.at("state").get<std::string>(),
                     receipt.check(exported.network, keys_of(exported.state.committee), report));
  };
  const Bytes& saved = exported.record.body[Section::kReports].at(0).bytes;
  EXPECT_EQ(fate_of(saved), std::pair(std::string("saved"), Fate::kSaved));
  auto other = decode<Signed<Report>>(saved);
  while (encode(other) == saved) ++other.body.round_trips.at(0).units;  // By the least that rounding keeps.
  EXPECT_EQ(fate_of(encode(other)), std::pair(std::string("refused"), Fate::kRefused));
}

void expect_tampering_is_noticed(const std::shared_ptr<const Network>& network, const EpochExport& exported) {
  const Bytes file = encode(exported);
  for (std::size_t at = 0; at < file.size(); at += 13) {
    Bytes altered = file;
    altered[at] ^= 1;
    EXPECT_THROW(recompute(network, decode<EpochExport>(altered)), Error) << "byte " << at;
  }
}

TEST(RealNode, RefusesAGenesisWithASharingKeyThatIsNoGroupElement) {
  SmallNetwork small(4);
  small.genesis.founders[2].entry.sharing_key.bytes.fill(0xff);
  small.scratch.write("genesis.bin", text_of(encode(small.genesis)));
  EXPECT_THAT(failure_of([&] { system_environment(small.config, Origin::kNew); }), testing::HasSubstr("\"relay-2\""));
  EXPECT_FALSE(store_exists(small.config.data));
}

TEST(RealNode, RefusesAGenesisWithAKeyOfSmallOrder) {
  SmallNetwork small(4);
  small.genesis.founders[2].entry.key.bytes = {1};
  small.scratch.write("genesis.bin", text_of(encode(small.genesis)));
  EXPECT_THAT(failure_of([&] { system_environment(small.config, Origin::kNew); }), testing::HasSubstr("\"relay-2\""));
}

TEST(RealNode, SealsEpochsThatAStrangerCanCheckAndProvesTheFateOfReports) {
  SmallNetwork small(4);
  const std::shared_ptr<const Network> network = read_genesis_file(small.config.genesis);
  const Endpoint server = small.config.local_http.front();
  Environment environment = system_environment(small.config, Origin::kNew);
  const std::jthread node([&](const std::stop_token& stop) { run_node(small.config, std::move(environment), stop); });

  const std::unique_ptr<Archive> live = open_archive(small.config.data);
  ASSERT_TRUE(eventually([&] { return live->get({Table::kSeal, {3}}).has_value(); }));

  const RemoteArchive remote(Egress::of_environment(), to_string(server), network->genesis.term_epochs);
  for (const Epoch epoch : {Epoch{0}, Epoch{1}, Epoch{3}}) {
    const EpochExport exported = export_epoch(network, remote, epoch);
    EXPECT_EQ(encode(exported), encode(export_epoch(network, *live, epoch)));
    EXPECT_EQ(text_of(recompute(network, exported).verdict),
              download(Egress::of_environment(), to_string(server), fmt::format("/v1/epochs/{}/verdict", epoch.value))
                  .required());
  }
  const EpochExport exported = export_epoch(network, remote, {3});
  expect_receipts(server, exported);
  expect_tampering_is_noticed(network, exported);
}

}  // namespace
}  // namespace node_test
}  // namespace driftway::test
