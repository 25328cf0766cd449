// A client's pins, a restart, and a refresh whose answers come step by step.
#include "client/refresh.h"
#include "client/stepped_transport.h"
#include "tests/client/mirror.h"
#include "tests/fuzz/mutator.h"
#include "tests/fuzz/target.h"

namespace driftway::fuzz {
namespace {

struct RestartedNetwork {
  RestartedNetwork() {
    chain.close();
    chain.close();
    before = client::Checkpoint::of(*chain.network);
    proof = chain.restart();
    chain.close();
    last = chain.close().statement;
  }

  static const RestartedNetwork& get() {
    static const RestartedNetwork one;
    return one;
  }

  testing::Chain chain{testing::small_genesis(6, 4)};
  client::Checkpoint before;
  RestartProof proof;
  Statement last;
};

void run_client_restart(ByteView input) {
  const RestartedNetwork& network = RestartedNetwork::get();
  client::Checkpoint checkpoint = network.before;
  checkpoint.follow(canonical<RestartProof>(input), network.last.epoch - 1);
  expect(
      committee_hash(checkpoint.committee) ==
          committee_hash(network.chain.archive.load<CommitteeKeys>(Table::kCommittee, checkpoint.term_start).value()),
      "a restart has seated another committee");
}

struct HttpAnswer {
  std::uint16_t status = 0;
  std::string retry_after;
  Bytes body;
  std::uint16_t delay_ms = 0;
};

struct SteppedRefresh {
  Bytes saved;
  std::vector<HttpAnswer> answers;  // To its requests, in order.
};

// `answer` is given each URL.
void refresh_in_steps(const Bytes& saved, const std::function<HttpAnswer(const std::string&)>& answer) {
  using Kind = client::SteppedTransport::Action::Kind;
  const WallTime now = RestartedNetwork::get().last.closed_at;
  client::Client client = client::Client::open(saved);
  std::uint32_t last_download = 0;
  client::SteppedTransport transport(last_download, kUsualDirectWait, kDefaultSourcePatience);
  Random random({}, "steps");
  const client::RefreshOptions options{.sources = {"a", "b"}};
  client::Refresh refresh(client, options, random, transport, [&] { return now; });
  for (auto action = transport.step(refresh.errands()); action.kind != Kind::kDone;
       action = transport.step(refresh.errands())) {
    transport.set_time(transport.now() + action.wait);
    if (action.kind != Kind::kGet) continue;
    const auto [status, retry_after, body, delay_ms] = answer(action.url);
    transport.set_time(transport.now() + Milliseconds{delay_ms});
    transport.note_progress(action.download, body.size(), std::nullopt);
    if (status != 1) transport.deliver(action.download, status, retry_after, body);  // That one never ends.
  }
  expect(client.verdict(now).epoch == RestartedNetwork::get().last.epoch, "it took a verdict that was never sealed");
}

void run_client_steps(ByteView input) {
  const auto [saved, answers] = canonical<SteppedRefresh>(input);
  refresh_in_steps(saved, [&given = answers, next = 0UZ](const std::string& /*url*/) mutable {
    return next < given.size() ? given[next++] : HttpAnswer{};
  });
}

std::vector<Bytes> client_steps_seeds() {
  const RestartedNetwork& network = RestartedNetwork::get();
  const testing::Mirror mirror(network.chain, network.last.epoch);
  client::Checkpoint old = network.before;
  old.in_office_at -= 2 * client::kLongestTrust;
  const SecretKey vendor = testing::key_of(99);
  std::vector<Bytes> seeds;
  for (const client::Client& start :
       {client::Client(network.before, {.mirrors = {"https://m"}}), client::Client(old, {.renew_from = {"https://h"}}),
        client::Client(old, {.renew_from = {"http://v/signed"}, .renew_keys = {vendor.public_key()}})}) {
    SteppedRefresh seed{start.saved()};
    refresh_in_steps(seed.saved, [&](const std::string& url) {
      if (url.starts_with("http://a/"))
        return seed.answers.emplace_back(503, "1", bytes_from(R"({"error":{"cause":"busy"}})"));
      return seed.answers.emplace_back(200, "",
                                       url.ends_with("/signed")
                                           ? encode(client::SignedCheckpoint::of(network.before, vendor))
                                           : mirror(url.substr(url.find("/v1/"))));
    });
    seeds.push_back(encode(seed));
  }
  return seeds;
}

}  // namespace

void add_client_targets(Targets& targets) {
  targets.push_back({"client_restart", [] { return std::vector<Bytes>{encode(RestartedNetwork::get().proof)}; },
                     run_client_restart, Mutator::mutated<RestartProof>});
  targets.push_back({"client_steps", client_steps_seeds, run_client_steps, Mutator::mutated<SteppedRefresh>});
}

}  // namespace driftway::fuzz
