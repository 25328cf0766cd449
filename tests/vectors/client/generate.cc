// Writes the vectors on which every library must agree. Usage: client_vectors FOLDER
//
// The codes are stated here. The relays, weights and picks are what the core gives: tests/client checks those.
#include "capi/driftway_core.h"
#include "client/blocks.h"
#include "client/filter.h"
#include "client/refresh.h"
#include "client/span_delta.h"
#include "files/whole_file.h"
#include "tests/client/mirror.h"

namespace driftway::testing {
namespace {

using namespace std::chrono_literals;
using client::Client;
using client::RefreshFile;

constexpr std::string_view kPreface =
    R"(# Written by generate.cc. Each case starts with a new client, whose one source is a mirror of the runner's own.
#
# load FILE, resume FILE   The checkpoint, and the state of an earlier run.
# now SECONDS              The clock.
# set NAME=VALUE           A setting of the client.
# serve PATH FILE          What the mirror has, and what any pinned host has. All else is 404.
# refresh CODE             A refresh, and its result.
# choose CODE NAME=VALUE...  A choice, and its result. The lines below are about the last one.
# relay ID WEIGHT          Each of its relays, in order, with six decimals.
# pick ENTROPY ID          What those 32 bytes pick.
# expired_for SECONDS, restarted_at_epoch EPOCH
)";

// Its tables are made up, and not judged, so that they outlast any change of the rule.
class Publisher {
 public:
  Publisher() {
    checkpoint.committee.resize(kSeats);
    for (std::uint32_t seat = 0; seat < kSeats; ++seat) checkpoint.committee[seat] = key_of(seat).public_key();
  }

  static WallTime close_of(std::uint32_t epoch) { return WallTime{500'000h + epoch * 1h}; }

  Verdict table(std::uint32_t epoch) const {
    Verdict made{.network = checkpoint.network,
                 .epoch = {epoch},
                 .complete = true,
                 .closed_at = close_of(epoch),
                 .has_diagnostics = false};
    const auto add = [&](const std::string& addresses, Claim claim, Basis basis, std::uint16_t within_km,
                         const char* possible) {
      const auto row = static_cast<std::uint16_t>(made.relays.size());
      made.relays.push_back({fmt::format("relay-{:02}", row), parse_addresses(addresses), claim});
      made.findings.push_back({.status = Status::kVerified,
                               .reason = Reason::kSupported,
                               .countries = client::Groups().countries_in(possible),
                               .since = Epoch{1},
                               .margin = static_cast<std::uint16_t>(row % 5),
                               .within_km = within_km,
                               .basis = basis});
    };
    const Claim reykjavik{{{'I', 'S'}}, {641, -219}};
    const Claim frankfurt{{{'D', 'E'}}, {501, 87}};
    for (int front = 0; front < 6; ++front)
      add(fmt::format("192.0.2.{0} 2001:db8:{0}::1", front + 1), reykjavik, Basis::kOwnTown, 250, "IS");
    add("198.51.100.1", reykjavik, Basis::kOwnTown, 250, "IS");
    add("2001:db8:1:2::1", reykjavik, Basis::kOwnTown, 250, "IS");
    add("203.0.113.1", frankfurt, Basis::kOtherPlaces, 250, "DE,FR,LU");
    add("203.0.113.2", frankfurt, Basis::kProven, 250, "DE");
    add("198.18.0.1", frankfurt, Basis::kOtherPlaces, 250, "DE");
    add("198.18.1.1", frankfurt, Basis::kOwnTown, 1000, "DE,GB");
    add("198.18.2.1", {{{'C', 'H'}}, {474, 85}}, Basis::kOtherPlaces, 500, "CH,DE,IT");
    add("198.18.3.1", {{{'P', 'R'}}, {184, -661}}, Basis::kOtherPlaces, 500, "PR");
    add("198.18.4.1", frankfurt, Basis::kNone, 0, "DE");
    made.findings.back() = {.status = Status::kRejected, .reason = Reason::kContradicted};
    if (epoch % 2 == 1) made.findings[10] = {};
    made.enrolled = made.directory_size = made.relays.size();
    return made;
  }

  static AggregateSeal seal(const Statement& statement, const CommitteeKeys& committee, std::uint32_t first_key,
                            std::size_t signers = 3) {
    Seal made{statement, {first_slots(signers)}};
    for (std::uint32_t seat = 0; seat < signers; ++seat) {
      made.certificate.signatures.push_back(
          key_of(first_key + seat)
              .sign({statement.network, Purpose::kStatement, statement.epoch}, encode(statement.hash())));
    }
    return AggregateSeal::of(made, committee);
  }

  static Bytes packed_whole(const Verdict& rows) {
    return client::packed(client::span_delta(rows, Bytes(rows.relays.size(), client::kOtherRelay), {}));
  }

  RefreshFile file(std::uint32_t epoch) const {
    const Verdict rows = table(epoch);
    const Statement statement{.network = checkpoint.network,
                              .epoch = {epoch},
                              .complete = true,
                              .closed_at = close_of(epoch),
                              .valid_until = close_of(epoch + 6),
                              .next_committee = committee_hash(checkpoint.committee),
                              .table = verdict_hash(encode(rows))};
    return {.seal = seal(statement, checkpoint.committee, 0), .packed = packed_whole(rows)};
  }

  static constexpr std::uint32_t kSeats = 4;
  client::Checkpoint checkpoint{
      .network = hash_of("vectors"), .term_epochs = 24, .epoch_length = 1h, .in_office_at = close_of(0)};
};

class Script {
 public:
  explicit Script(std::filesystem::path folder) : folder_(std::move(folder)), text_(kPreface) {}
  void finish() const { write_file_atomically(folder_ / "cases.txt", text_); }

  void begin(std::string_view name, const Bytes& trusted, WallTime now) {
    case_ = name;
    now_ = now;
    served_.clear();
    text_ += fmt::format("\ncase {}\nload {}\nnow {}\n", name, stored(trusted),
                         std::chrono::floor<Seconds>(now).time_since_epoch().count());
    client_ = Client::open(trusted);
  }

  void resume(const Bytes& state) {
    text_ += fmt::format("resume {}\n", stored(state));
    client_->resume(Client::open(state), now_);
  }

  void allow_expired(int hours) {
    text_ += fmt::format("set allow_expired={}\n", hours);
    client_->allow_expired(hours * 1h);
  }

  // It lists the files that the client asks for. Returns the state.
  Bytes refresh(int code, const client::Source& mirror) {
    client::BlockingTransport transport([&](const std::string& source, const std::string& path) {
      const std::string whole = source == "mirror" ? path : source.substr(source.rfind('/'));
      Bytes file = mirror(whole);
      if (served_.insert(whole).second) text_ += fmt::format("serve {} {}\n", whole, stored(file));
      return file;
    });
    expect(code, [&] {
      client::refresh(*client_, std::array{std::string("mirror")}, transport, now_);
      client_->check_is_valid(now_);
    });
    text_ += fmt::format("refresh {}\n", code);
    return client_->saved();
  }

  Bytes refresh(int code, const RefreshFile& file) {
    return refresh(code, [&](const std::string& path) {
      require(path.contains("/refresh/"), "not found");
      return encode(file);
    });
  }

  void choose(int code, const std::vector<std::pair<std::string, std::string>>& settings = {}) {
    text_ += fmt::format("choose {}", code);
    for (const auto& [name, value] : settings) text_ += fmt::format(" {}={}", name, value);
    text_ += "\n";
    expect(code, [&] {
      client::Filter filter;
      failing_as(client::Cause::kBadArgument, [&] {
        for (const auto& [name, value] : settings) filter.set(name, value, {});
      });
      const auto snapshot = client_->snapshot_of(client_->verdict(now_));
      const client::Choice choice(snapshot->verdict, filter);
      choice.require_enough();
      show(*snapshot, choice);
    });
  }

 private:
  void show(const client::Snapshot& snapshot, const client::Choice& choice) {
    const std::vector<double> weights = choice.weights();
    const auto id_at = [&](std::size_t place) { return snapshot.verdict.relays[choice.rows()[place]].id; };
    for (std::size_t place = 0; place < weights.size(); ++place)
      text_ += fmt::format("relay {} {:.6f}\n", id_at(place), weights[place]);
    for (int pick = 0; pick < 2; ++pick) {
      const Digest entropy = hash_of("entropy", picks_++);
      Random random(entropy, "pick");
      text_ += fmt::format("pick {} {}\n", to_hex(entropy), id_at(client::pick_by(weights, random)));
    }
    text_ += fmt::format("expired_for {}\n", snapshot.expired_for(now_).count());
    if (snapshot.restarted_at) text_ += fmt::format("restarted_at_epoch {}\n", snapshot.restarted_at->value);
  }

  void expect(int code, auto work) const {
    try {
      work();
    } catch (const client::Failure& failure) {
      if (std::to_underlying(failure.cause) == code) return;
      throw Error("{}: {}", case_, failure.what());
    }
    if (code != DRIFTWAY_OK) throw Error("{} does not fail", case_);
  }

  std::string stored(const Bytes& file) const {
    const std::string name = to_hex(hash_bytes("vector", file)).substr(0, 8) + ".bin";
    write_file_atomically(folder_ / name, text_of(file));
    return name;
  }

  std::filesystem::path folder_;
  std::string text_;
  std::string case_;
  std::optional<Client> client_;
  WallTime now_;
  std::set<std::string> served_;
  std::uint32_t picks_ = 0;
};

void write_choices(Script& script, const Publisher& publisher, const Bytes& start) {
  script.begin("choices", start, Publisher::close_of(4) + 1min);
  script.refresh(DRIFTWAY_OK, publisher.file(4));
  script.choose(DRIFTWAY_OK);
  script.choose(DRIFTWAY_OK, {{"country", "IS"}});
  script.choose(DRIFTWAY_OK, {{"country", "de,CH"}});
  script.choose(DRIFTWAY_OK, {{"country", "DE"}, {"any_evidence", "1"}});
  script.choose(DRIFTWAY_OK, {{"country", "DE"}, {"all", "1"}});
  script.choose(DRIFTWAY_OK, {{"country", "@eu"}, {"not_in", "FR"}});
  script.choose(DRIFTWAY_OK, {{"not_in", "@five-eyes"}, {"least_margin", "2"}});
  script.choose(DRIFTWAY_OK, {{"country", "US"}});
  script.choose(DRIFTWAY_OK, {{"least_basis", "proven"}});
  script.choose(DRIFTWAY_TOO_FEW_RELAYS, {{"country", "CH"}, {"not_in", "DE"}});
  script.choose(DRIFTWAY_TOO_FEW_RELAYS, {{"country", "IS"}, {"least_count", "9"}});
  script.choose(DRIFTWAY_BAD_ARGUMENT, {{"country", "UK"}});
  script.choose(DRIFTWAY_BAD_ARGUMENT, {{"not_in", "@nowhere"}});
}

void write_forgeries(Script& script, const Publisher& publisher, const Bytes& start) {
  const CommitteeKeys& committee = publisher.checkpoint.committee;
  const auto forged = [&](std::string_view name, auto change) {
    RefreshFile file = publisher.file(4);
    change(file);
    script.begin(name, start, Publisher::close_of(4) + 1min);
    script.refresh(DRIFTWAY_NO_VERDICT, file);
  };
  Verdict flattering = publisher.table(4);
  flattering.findings.back() = flattering.findings[9];
  forged("altered-table", [&](RefreshFile& file) { file.packed = Publisher::packed_whole(flattering); });
  forged("altered-table-and-hash", [&](RefreshFile& file) {
    file.packed = Publisher::packed_whole(flattering);
    file.seal.statement.table = verdict_hash(encode(flattering));
  });
  forged("longer-validity", [](RefreshFile& file) { file.seal.statement.valid_until += 24h; });
  forged("short-of-a-quorum",
         [&](RefreshFile& file) { file.seal = Publisher::seal(file.seal.statement, committee, 0, 2); });
  forged("signed-by-strangers",
         [&](RefreshFile& file) { file.seal = Publisher::seal(file.seal.statement, committee, 50); });
  forged("another-network", [&](RefreshFile& file) {
    file.seal.statement.network = {};
    file.seal = Publisher::seal(file.seal.statement, committee, 0);
  });
  forged("cut-short", [](RefreshFile& file) { file.packed.pop_back(); });

  const CommitteeKeys successor{key_of(50).public_key(), key_of(51).public_key(), key_of(52).public_key(),
                                key_of(53).public_key()};
  for (const bool is_true : {true, false}) {
    Statement last = publisher.file(23).seal.statement;
    last.next_committee = committee_hash(successor);
    RefreshFile file = publisher.file(24);
    file.seal.statement.next_committee = last.next_committee;
    file.seal = Publisher::seal(file.seal.statement, successor, 50);
    file.handovers = {{Publisher::seal(last, committee, is_true ? 0 : 50), successor}};
    script.begin(is_true ? "handover" : "forged-handover", start, Publisher::close_of(24) + 1min);
    script.refresh(is_true ? DRIFTWAY_OK : DRIFTWAY_NO_VERDICT, file);
    if (is_true) script.choose(DRIFTWAY_OK, {{"country", "CH"}});
  }
}

void write_ages(Script& script, const Publisher& publisher, const Bytes& start) {
  script.begin("older-but-valid", start, Publisher::close_of(7));
  const Bytes state = script.refresh(DRIFTWAY_OK, publisher.file(5));
  script.begin("rollback", start, Publisher::close_of(7));
  script.resume(state);
  script.refresh(DRIFTWAY_OK, publisher.file(4));
  script.choose(DRIFTWAY_OK, {{"country", "DE"}});  // Without relay-10, which only epoch 4 verifies.

  script.begin("slow-clock", start, Publisher::close_of(3));
  script.refresh(DRIFTWAY_WRONG_CLOCK, publisher.file(4));
  script.begin("expired", start, Publisher::close_of(11) + 1s);
  script.resume(state);
  script.refresh(DRIFTWAY_EXPIRED, publisher.file(5));
  script.begin("expired-and-allowed", start, Publisher::close_of(12));
  script.allow_expired(24);
  script.refresh(DRIFTWAY_OK, publisher.file(4));
  script.choose(DRIFTWAY_OK, {{"country", "CH"}});
  script.begin("expired-for-too-long", start, Publisher::close_of(34) + 1s);
  script.allow_expired(24);
  script.refresh(DRIFTWAY_NO_VERDICT, publisher.file(4));
}

void write_renewals(Script& script, const Publisher& publisher) {
  client::Checkpoint old = publisher.checkpoint;
  old.in_office_at -= std::chrono::days{730};
  script.begin("old-checkpoint", Client(old).saved(), Publisher::close_of(4) + 1min);
  script.refresh(DRIFTWAY_CHECKPOINT_TOO_OLD, publisher.file(4));
  const Bytes pinned =
      Client(old, {.renew_from = {"http://127.0.0.1:7499/signed"}, .renew_keys = {key_of(99).public_key()}}).saved();
  for (const bool is_pinned : {true, false}) {
    script.begin(is_pinned ? "renewed-by-a-pinned-key" : "renewed-by-an-old-seat", pinned,
                 Publisher::close_of(4) + 1min);
    script.refresh(is_pinned ? DRIFTWAY_OK : DRIFTWAY_CHECKPOINT_TOO_OLD, [&](const std::string& path) {
      if (path != "/signed") return encode(publisher.file(4));
      return encode(client::SignedCheckpoint::of(publisher.checkpoint, key_of(is_pinned ? 99 : 0)));
    });
    if (is_pinned) script.choose(DRIFTWAY_OK, {{"country", "CH"}});
  }
}

void write_restarts(Script& script) {
  for (const std::size_t endorsers : {6, 5}) {
    Chain chain(small_genesis(10, 4));
    for (int epoch = 0; epoch < 3; ++epoch) chain.close();
    chain.restart(endorsers);
    chain.close();
    const Statement last = chain.close().statement;
    const bool is_valid = endorsers == 6;
    script.begin(is_valid ? "restart" : "restart-short-of-a-quorum",
                 Client(client::Checkpoint::of(*chain.network)).saved(), last.closed_at + 1min);
    script.refresh(is_valid ? DRIFTWAY_OK : DRIFTWAY_NO_VERDICT, Mirror(chain, last.epoch));
    if (is_valid) script.choose(DRIFTWAY_OK, {{"all", "1"}});
  }
}

}  // namespace
}  // namespace driftway::testing

int main(int count, char** words) try {
  using namespace driftway::testing;
  driftway::require(count == 2, "usage: client_vectors FOLDER");
  Script script(words[1]);
  const Publisher publisher;
  const driftway::Bytes start = driftway::client::Client(publisher.checkpoint).saved();
  write_choices(script, publisher, start);
  write_forgeries(script, publisher, start);
  write_ages(script, publisher, start);
  write_renewals(script, publisher);
  write_restarts(script);
  script.finish();
} catch (const std::exception& failure) {
  fmt::print(stderr, "{}\n", failure.what());
  return 1;
}
