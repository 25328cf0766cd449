// The log as a leader, a mirror, a file or a disk presents it.
#include "api/verdict_text.h"
#include "client/filter.h"
#include "client/refresh.h"
#include "client/span_delta.h"
#include "client/system/blocking_transport.h"
#include "client/table_ledger.h"
#include "frozen/rule_book/rule_book.h"
#include "log/receipt.h"
#include "node/epoch_export.h"
#include "node/node.h"
#include "protocol/resumption.h"
#include "tests/fuzz/forger.h"
#include "tests/fuzz/history.h"
#include "tests/fuzz/mutator.h"

namespace driftway::fuzz {
namespace {

constexpr Epoch kSample{3};  // Complete, and after a handover.
constexpr std::size_t kEventsAfterStart = 60;

const Archive& log() { return History::get().log; }

Bytes stored(Table table, Epoch epoch = kSample) { return log().get({table, epoch}).value(); }

struct BodyOfEpoch {
  Epoch epoch;
  Body body;
};

// A block that passes the checks must have a verdict and a next state that a node can open.
void run_block(ByteView input) {
  auto [epoch, body] = canonical<BodyOfEpoch>(input);
  const Context& context = History::get().context(epoch);
  for (const Section section : kSections) {
    for (Part& part : body[section]) {
      forge(context.epoch(), Topic::of(section), part);
      check_part(context, section, part);
    }
  }
  require(body[Section::kLists].size() == context.thresholds.quorum(), "make_block needs a quorum of lists");
  const Block block = make_block(context, std::move(body));
  check_block(context, block);
  expect(block.body_matches_header(), "a valid block does not match its header");
  const auto objection = objection_to([&] {
    summed_dealings(block.body);
    Outcome outcome = conclude(context, block.header, rule_on(context, block), context.state_hash);
    canonical<Verdict>(outcome.verdict);
    const Context next(context.network, std::move(outcome.next));
  });
  expect(!objection, "a valid block has no outcome");
}

std::vector<Bytes> block_seeds() {
  std::vector<Bytes> seeds;
  for (Epoch epoch; const auto block = log().load<Block>(Table::kBlock, epoch); epoch = epoch + 1) {
    seeds.push_back(encode(epoch, block->body));
  }
  return seeds;
}

// The base's committee is taken on trust, so that the checks behind its seal are reached.
void run_restart(ByteView input) {
  const auto proof = canonical<RestartProof>(input);
  const Network& network = *History::get().network;
  const auto committees =
      proof.check(network.id, network.genesis.term_epochs, std::array{committee_hash(proof.base_committee)});
  const State next = state_after(proof.restart.record, History::get().context(proof.restart.record.base + 1).state);
  expect(keys_of(next.committee) == committees.back(), "a restart proves another committee than it seats");
}

void run_gaps(ByteView input) {
  const auto gaps = canonical<Gaps>(input);
  for (const Gap& gap : gaps.all) {
    expect(gaps.before(gaps.after(gap.record.base)) == gap.record.base, "a gap leads elsewhere on the way back");
  }
}

void start_node(const Life& life) {
  check_resumption(*History::get().network, life.store);
  Host host(History::get(), life);
  for (std::size_t event = 0; event < kEventsAfterStart; ++event) host.step(life.events.at(event));
}

bool is_read_at_start(Table table) {
  return table == Table::kHead || table == Table::kJournal || table == Table::kTable;
}

// One value of a store is replaced, as if its checksum had been mended or the store were a stranger's.
void run_table(ByteView input) {
  const History& history = History::get();
  Life life = history.lives[take_head<std::uint8_t>(input) % history.lives.size()];
  const auto key = take_head<Key>(input);
  require(life.store.values.contains(key), "the store has no such value");
  life.store.values[key].assign(input.begin(), input.end());
  if (is_read_at_start(key.table)) return start_node(life);
  if (key.table == Table::kState && key.epoch == life.store.load<Head>(Table::kHead)->epoch) return start_node(life);
  if (key.table == Table::kVerdict) canonical<Verdict>(input);
  if (key.table == Table::kSealedAt) canonical<WallTime>(input);
  if (key.epoch != Epoch{0}) life.store.values.erase({Table::kOpenings, key.epoch - 1});  // Starts from its state.
  recompute(history.network, life.store, key.epoch);
}

Bytes mutate_table(ByteView input, Random& random) {
  const auto life = take_head<std::uint8_t>(input);
  const auto key = take_head<Key>(input);
  const std::map<Table, Bytes (*)(ByteView, Random&)> mutators{{Table::kHead, Mutator::mutated<Head>},
                                                               {Table::kState, Mutator::mutated<State>},
                                                               {Table::kCommittee, Mutator::mutated<CommitteeKeys>},
                                                               {Table::kDecision, Mutator::mutated<Decision>},
                                                               {Table::kBlock, Mutator::mutated<Block>},
                                                               {Table::kOpenings, Mutator::mutated<Openings>},
                                                               {Table::kSeal, Mutator::mutated<Seal>}};
  require(mutators.contains(key.table), "the table is left to byte mutations");
  return with_head(life, with_head(key, mutators.at(key.table)(input, random)));
}

std::vector<Bytes> table_seeds() {
  const std::vector<Life>& lives = History::get().lives;
  std::map<std::pair<Table, std::uint32_t>, Bytes> by_kind;
  for (std::size_t life = 0; life < lives.size(); ++life) {
    if (lives[life].relay != 0) continue;
    for (const auto& [key, value] : lives[life].store.values) {
      const auto has = [&, epoch = key.epoch](Table table) {
        return lives[life].store.get({table, epoch}).has_value();
      };
      const bool is_read = is_read_at_start(key.table) || (has(Table::kState) && has(Table::kSeal));
      if (!is_read) continue;
      by_kind[{key.table, key.slot}] = with_head(static_cast<std::uint8_t>(life), with_head(key, value));
    }
  }
  std::vector<Bytes> seeds;
  seeds.reserve(by_kind.size());
  for (auto& [kind, seed] : by_kind) seeds.push_back(std::move(seed));
  return seeds;
}

std::vector<Bytes> genesis_seeds() {
  std::vector<Bytes> seeds;
  Genesis genesis = History::get().network->genesis;
  for (RuleVersion version{1}; version <= kNewestRules; version = version + 1) {
    genesis.format = genesis_format(version);
    seeds.push_back(encode(genesis));
  }
  return seeds;
}

void run_genesis(ByteView input) {
  const auto network = std::make_shared<const Network>(canonical<Genesis>(input), every_version());
  const Context first(network, first_state(network->genesis));
  Random random(first.state_hash, "dealing");
  check_founders_keys(network->genesis, "genesis");
  try {
    deal(first.sharing, {}, random);
  } catch (const Error&) {
    expect(false, "a node starts on a genesis that nobody can deal for");
  }
  const std::vector<Auditee> subjects = first.subjects();
  const Draw draw = first.rules->draw_schedule(network->genesis.audit, subjects, first.state_hash);
  first.rules->judge(network->genesis.audit, subjects, draw,
                     Measurements(draw.schedule.partners.size(), RoundTrip::of(Microseconds{900})), {1});
}

std::vector<Bytes> export_seeds() {
  const auto exported = [](Epoch epoch) { return encode(export_epoch(History::get().network, log(), epoch)); };
  return {exported(kSample), exported(Gaps::of(log()).newest_start())};
}

void run_export(ByteView input) {
  const auto exported = canonical<EpochExport>(input);
  const Outcome outcome = recompute(History::get().network, exported);
  expect(outcome.verdict == log().get({Table::kVerdict, exported.epoch}), "an altered export gave another verdict");
}

void run_receipt(ByteView input) {
  const History& history = History::get();
  const auto receipt = canonical<Receipt>(input);
  const Part report = decode<Block>(stored(Table::kBlock)).body[Section::kReports].at(0);
  const Fate fate = receipt.check(history.network->id, history.context(kSample).keys, report.bytes);
  expect(fate == Fate::kSaved, "a saved report was shown to be refused");
}

Bytes receipt_seed() {
  const Part report = decode<Block>(stored(Table::kBlock)).body[Section::kReports].at(0);
  return encode(ReceiptBook::open(log(), kSample).value().receipt({report.slot}));
}

void run_verdict(ByteView input) {
  const auto verdict = canonical<Verdict>(input);
  client::filtered(verdict, {.excluded = {{{'U', 'S'}}}});
  for (const std::string_view format : {"csv", "json", "geojson"}) verdict_as(format, verdict);
}

// What a client keeps on its disk, and what a mirror answers.
struct Fetch {
  Bytes saved;
  std::vector<Handover> handovers;
  Seal seal;  // If `forged`, the bundle carries its aggregate.
  client::Bundle bundle;
  std::optional<client::RefreshFile> refresh_file;  // Likewise.
  bool forged = true;
};

void run_client(ByteView input) {
  auto fetch = canonical<Fetch>(input);
  if (fetch.forged) {
    for (Handover& handover : fetch.handovers) forge(handover);
    forge(fetch.seal);
    fetch.bundle.seal = AggregateSeal::of(fetch.seal, History::get().context(kSample).keys);
    if (fetch.refresh_file) fetch.refresh_file->seal = fetch.bundle.seal;
  }
  const WallTime now = History::get().context(kSample + 1).state.closes_at;
  const client::Source mirror = [&](const std::string& path) {
    if (fetch.refresh_file && path.contains("refresh")) return encode(*fetch.refresh_file);
    return path.contains("handovers") ? encode(fetch.handovers) : encode(fetch.bundle);
  };
  client::Client client = client::Client::open(fetch.saved);
  client::BlockingTransport transport(
      [&](const std::string& /*source*/, const std::string& path) { return mirror(path); });
  Random random({}, "mirrors");
  client::draw_mirrors(client.checkpoint().mirrors, random);
  client::refresh(client, std::array{std::string("mirror")}, transport, now);
  client::next_refresh(client, now, random);
  client.verdict(now);
}

std::vector<Bytes> client_seeds() {
  const History& history = History::get();
  const Genesis& genesis = history.network->genesis;
  const auto fetch = [&](Bytes saved, Epoch epoch, std::optional<Epoch> base) {
    return Fetch{std::move(saved), load_handovers(genesis, log(), {}, epoch), decode<Seal>(stored(Table::kSeal, epoch)),
                 client::Bundle::load(log(), epoch, base).value()};
  };
  const Fetch first = fetch(encode(genesis), kSample - 1, {});
  client::Client client = client::Client::open(first.saved);
  client.refresh(
      [&](const std::string& path) {
        return path.contains("handovers") ? encode(first.handovers) : encode(first.bundle);
      },
      history.context(kSample).state.closes_at);
  // Also in the form that has no checksum, or no change to a state would get past that.
  const Bytes table = encode(client.verdict(history.context(kSample).state.closes_at));
  Bytes unsummed = client::Client(client.checkpoint()).saved();
  unsummed.pop_back();
  std::ranges::copy(encode(true, *client.statement(), table), std::back_inserter(unsummed));
  client::TableLedger ledger;
  while (!ledger.is_at(kSample)) ledger.advance(log(), kSample);
  Fetch in_one_file = fetch(unsummed, kSample, kSample - 1);
  in_one_file.refresh_file = ledger.file_for(client::step_for(kSample.value, true), genesis, log());
  return {encode(first), encode(in_one_file), encode(fetch(client.saved(), kSample, kSample - 1)),
          encode(fetch(unsummed, kSample, kSample - 1))};
}

Verdict sample_table(Epoch epoch) { return decode<Verdict>(client::Bundle::load(log(), epoch).value().unpack({})); }

Bytes joined(const client::Sections& sections) {
  Writer writer;
  for (const Bytes& section : sections) writer.raw(section);
  return writer.take();
}

Bytes delta_seed() { return joined(client::delta_between(sample_table(kSample - 1), sample_table(kSample))); }

Bytes span_delta_seed() {
  const Verdict table = sample_table(kSample);
  Bytes changes(table.relays.size(), 1);
  changes.front() = changes.back() = client::kOtherRelay;
  return joined(client::span_delta(table, changes, std::array<std::string_view, 2>{"relay", "relay-9"}));
}

void run_span_delta(ByteView input) {
  static const Verdict base = sample_table(kSample - 1);
  canonical<Verdict>(encode(client::apply_span_delta(base, input)));
}

// Apart from `client`, since few mutations of a compressed delta decompress.
void run_delta(ByteView input) {
  static const Verdict base = sample_table(kSample - 1);
  canonical<Verdict>(encode(client::apply_delta(base, input)));
}

}  // namespace

void add_log_targets(Targets& targets) {
  const auto one = [](auto seed) { return [=] { return std::vector<Bytes>{seed()}; }; };
  targets.push_back({"block", block_seeds, run_block, Mutator::mutated<BodyOfEpoch>});
  targets.push_back({"table", table_seeds, run_table, mutate_table});
  targets.push_back({"genesis", genesis_seeds, run_genesis, Mutator::mutated<Genesis>});
  targets.push_back({"export", export_seeds, run_export, Mutator::mutated<EpochExport>});
  targets.push_back({"receipt", one(receipt_seed), run_receipt, Mutator::mutated<Receipt>});
  targets.push_back({"verdict", one([] { return stored(Table::kVerdict); }), run_verdict, Mutator::mutated<Verdict>});
  targets.push_back({"restart", one([] { return stored(Table::kRestart, Gaps::of(log()).newest_start()); }),
                     run_restart, Mutator::mutated<RestartProof>});
  targets.push_back({"gaps", one([] { return stored(Table::kRestart, {}); }), run_gaps});
  targets.push_back({"delta", one(delta_seed), run_delta});
  targets.push_back({"span_delta", one(span_delta_seed), run_span_delta});
  targets.push_back({"client", client_seeds, run_client, Mutator::mutated<Fetch>});
}

}  // namespace driftway::fuzz
