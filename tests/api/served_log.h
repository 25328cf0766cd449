// A made-up log behind the routes. Its seals bear no signatures, which the routes do not check.
#pragma once

#include "api/api.h"
#include "base/random.h"
#include "log/memory_archive.h"
#include "log/table.h"

namespace driftway::test {

struct SetClock final : Clock {
  Now now() const override { return time; }
  WorkRation::CpuTime cpu_time() const {
    return [this] {
      thread_local Milliseconds used{};
      return used += step;
    };
  }

  Now time{};
  Milliseconds step{};  // How much processor time any work seems to take.
};

struct ServedLog {
  explicit ServedLog(std::uint32_t relay_count) {
    const Description founder{"founder", parse_addresses("127.0.0.1"), 1, 1, {{'D', 'E'}, {501, 87}}};
    Genesis genesis{
        .name = "test", .term_epochs = 2, .founders = {{Enrolment::of(SecretKey(KeySeed{}), founder).entry}}};
    network = std::make_shared<const Network>(std::move(genesis));
    Random random(Digest{}, "relays");
    for (std::uint32_t relay = 0; relay < relay_count; ++relay) {
      const Position place{static_cast<std::int16_t>(480 + random.below(60)),
                           static_cast<std::int16_t>(-5 + random.below(120))};
      Ipv4 ip{127};
      random.fill(std::span(ip.bytes).subspan(1));
      table.relays.push_back({to_hex(random.digest()).substr(0, 20), {ip}, {{'D', 'E'}, place}});
      table.findings.push_back(
          {Status::kVerified, Reason::kSupported, 97, Estimate{place, 120}, {{'D', 'E'}, {'L', 'U'}}, Epoch{1}, 12});
    }
    view.caught_up = true;
  }

  static Bytes report(Epoch epoch, std::uint32_t relay, std::size_t partner_count = 0) {
    return encode(Signed<Report>{{epoch, {relay}, {1}, std::vector<RoundTrip>(partner_count)}});
  }

  // Seals the open epoch, with the reports of all relays but the last.
  void seal(bool complete = true, bool previous_was_late = false) {
    const Epoch epoch = view.epoch;
    const auto relays = static_cast<std::uint32_t>(table.relays.size());
    Block block{{.epoch = epoch, .relays = relays, .reports = relays - 1, .previous_was_late = previous_was_late}};
    for (std::uint32_t relay = 0; relay + 1 < relays; ++relay) {
      block.body[Section::kReports].push_back({relay, report(epoch, relay, partners)});
    }
    block.header.report_root = report_tree(block.body, relays).root();
    table.epoch = epoch;
    table.complete = complete;
    const State state{.epoch = epoch, .roster = Roster(relays, network->genesis.founders.front())};
    put(Table::kVerdict, epoch, table);
    put(Table::kState, epoch, state);
    put(Table::kBlock, epoch, block);
    put(Table::kDecision, epoch, Decision{block.header});
    put(Table::kSealedAt, epoch, view.closes_at + Seconds{3});
    for (const Epoch start : {Epoch{}, epoch + 1}) put(Table::kCommittee, start, CommitteeKeys(1));
    put(Table::kSeal, epoch,
        Seal{{.epoch = epoch,
              .block = block.header.hash(),
              .complete = complete,
              .verdict = verdict_hash(encode(table)),
              .closed_at = view.closes_at,
              .beacon = hash_of("beacon", epoch),
              .table = verdict_hash(encode(table_of(table, state.roster, state.rules)))}});
    if (complete) view.last_complete = epoch;
    clock.time.wall = view.closes_at + Seconds{5};
    view.closes_at += network->genesis.epoch_length;
    view.epoch = epoch + 1;
  }

  template <typename Value>
  void put(Table into, Epoch epoch, const Value& value) {
    archive.values[{into, epoch}] = encode(value);
  }

  ApiSources sources() {
    ApiSources all{network, archive, clock, [this] { return std::make_shared<const NodeView>(view); },
                   [this](const Bytes& /*report*/) { return admission; }};
    all.cpu_time = clock.cpu_time();
    return all;
  }

  std::shared_ptr<const Network> network;
  MemoryArchive archive;
  SetClock clock;
  NodeView view;
  Verdict table;
  std::size_t partners = 0;
  std::optional<Admission> admission;
};

}  // namespace driftway::test
