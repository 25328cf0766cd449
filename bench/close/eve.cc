#include "bench/close/eve.h"

#include <numeric>
#include <ranges>

#include "base/cpu_time.h"
#include "base/parallel.h"
#include "bench/node/world_chain.h"
#include "log/tickets.h"
#include "protocol/common/items.h"
#include "protocol/epoch/journal.h"

namespace driftway::bench {
namespace {

constexpr std::uint16_t kPort = 7000;
constexpr std::array kSharesOfLargeHosts{0.01, 0.007, 0.005, 0.003};  // Of the relays. They are the first sites.
constexpr double kColludingShare = 0.15;
constexpr double kDownShare = 0.03;
constexpr double kShareLosingPower = 0.05;
constexpr std::uint32_t kPoolsWithoutASeat = 32;
constexpr Ticket kHeldTicket{5};

Ipv4 address_of(std::uint32_t site) {
  return {10, static_cast<std::uint8_t>(site), static_cast<std::uint8_t>(site >> 8),
          static_cast<std::uint8_t>(1 + (site >> 16))};
}

std::vector<Part> signed_reports(const testing::Chain& chain, const Scenario& truth, double added_ms) {
  const Context& context = *chain.context;
  return map_indices(context.state.roster.size(), [&](std::uint32_t relay) {
    Report report{context.epoch(), {relay}, kNewestRules, {}, true, true};
    for (const RelayIndex partner : context.schedule.partners_of(report.relay)) {
      const std::optional<double> ms = truth.probe_ms(relay, partner.value, report.epoch);
      report.round_trips.push_back(ms ? RoundTrip::of(Microseconds(std::llround(1000 * (*ms + added_ms))))
                                      : RoundTrip{RoundTrip::kNoAnswer});
    }
    return chain.sign(testing::key_of(relay), Purpose::kReport, relay, report);
  });
}

}  // namespace

Eve::Eve(const Plan& plan) {
  const Scenario truth =
      first_scenario({.family = "calm", .seed = plan.seed, .relays = plan.relays, .fixed_roster = true});
  scatter(plan);
  Genesis genesis = genesis_of(truth);
  genesis.seats = plan.seats;
  genesis.first_close = WallTime{Seconds{1'800'000'000}};
  genesis.committee_seed = hash_of("seed", plan.seed);
  Directory listed;
  for (std::uint32_t relay = 0; relay < plan.relays; ++relay) {
    Entry& entry = genesis.founders[relay].entry;
    entry.description.addresses = {address_of(site_of_relay[relay])};
    entry.description.peer_port = kPort;
    sites[site_of_relay[relay]].settings.relays.push_back({testing::key_of(relay), entry.description});
    listed.by_id[entry.description.id] = {entry.key, entry.description.addresses};
  }
  directory = std::make_shared<const Directory>(std::move(listed));

  testing::Chain chain(genesis);
  chain.close();
  Body body = chain.body();
  body[Section::kReports] = signed_reports(chain, truth, 0);
  chain.close(std::move(body));
  State state = chain.context->state;
  std::ranges::fill(state.tickets, kHeldTicket);
  const Nanoseconds before = thread_cpu_time();
  context = chain.context = std::make_shared<const Context>(chain.network, std::move(state));
  cost_of_a_context = thread_cpu_time() - before;
  log = std::move(chain.archive);
  draw_fates(plan);

  Pool common;
  Bitmap running;
  for (Seat seat; seat.value < context->keys.size(); ++seat.value) {
    if (sites[site_of(seat)].fate == Fate::kIsDown) continue;
    running.add(seat.value);
    common.add({Kind::kNonce}, chain.sign(chain.seat_key(seat.value), Purpose::kNonce, seat.value,
                                          with_rank({kHeldTicket.value * 2}, TicketRank::kUsual)));
  }
  Random secret(context->state_hash, "dealings");
  for (const std::uint32_t seat : first_dealings(*context, running).members()) {
    common.add({Kind::kDealing},
               chain.sign(chain.seat_key(seat), Purpose::kDealing, seat, deal(context->sharing, {seat}, secret)));
  }
  const std::array reports{signed_reports(chain, truth, 0), signed_reports(chain, truth, 1)};
  pools.assign(plan.spoiled ? plan.seats + kPoolsWithoutASeat : 1, common);
  for (Dice dice{plan.seed, 'r'}; Pool & pool : pools) {
    for (std::uint32_t relay = 0; relay < plan.relays; ++relay) {
      const Fate fate = sites[site_of_relay[relay]].fate;
      if (fate != Fate::kIsDown) pool.add({Kind::kReport}, reports[fate == Fate::kColludes ? dice.below(2) : 0][relay]);
    }
  }
  fill_stores(plan);
}

void Eve::scatter(const Plan& plan) {
  if (plan.nodes > plan.relays * (1 - std::reduce(kSharesOfLargeHosts.begin(), kSharesOfLargeHosts.end()))) {
    throw Error("{} relays are too few for {} nodes, some of them large", plan.relays, plan.nodes);
  }
  for (std::uint32_t site = 0; site < plan.nodes; ++site) {
    sites.push_back({.endpoint = {address_of(site), kPort}});
    const double large = site < kSharesOfLargeHosts.size() ? kSharesOfLargeHosts.at(site) * plan.relays : 0;
    site_of_relay.insert(site_of_relay.end(), std::max(1L, std::lround(large)), site);
  }
  Dice dice{plan.seed, 's'};
  while (site_of_relay.size() < plan.relays) site_of_relay.push_back(dice.below(plan.nodes));
  dice.shuffle(site_of_relay);
}

std::uint32_t Eve::site_of(Seat seat) const {
  return site_of_relay[context->relay_with(context->keys[seat.value]).value().value];
}

// Each fault takes its share of the members, and of the others, so that no seed is lucky or lacks a quorum.
void Eve::draw_fates(const Plan& plan) {
  for (Seat seat; seat.value < context->keys.size(); ++seat.value) sites[site_of(seat)].is_member = true;
  if (!plan.spoiled) return;
  Site& leader = sites[site_of(context->leader({}))];
  leader.fate = Fate::kLosesPower;
  for (Dice dice{plan.seed, 'f'}; const bool is_member : {true, false}) {
    std::vector<Site*> kind;
    for (Site& site : sites | std::views::drop(kSharesOfLargeHosts.size())) {
      if (site.is_member == is_member && &site != &leader) kind.push_back(&site);
    }
    dice.shuffle(kind);
    auto next = kind.begin();
    for (const auto& [fate, share] : {std::pair(Fate::kColludes, kColludingShare), std::pair(Fate::kIsDown, kDownShare),
                                      std::pair(Fate::kLosesPower, kShareLosingPower)}) {
      for (auto left = std::lround(share * static_cast<double>(kind.size())); left > 0; --left) (*next++)->fate = fate;
    }
  }
}

// The last header makes the epoch as long as the warm-up, so that nodes which start then have seen it begin.
void Eve::fill_stores(const Plan& plan) {
  const Epoch epoch = context->epoch();
  auto last = log.load<Decision>(Table::kDecision, epoch - 1).value();
  last.header.cutoff = context->state.closes_at - plan.warm_up;
  log.commit(std::array{write_of(Table::kDecision, epoch - 1, last), write_of(Table::kState, epoch, State{})});
  std::uint32_t members = 0;
  for (Dice dice{plan.seed, 'p'}; Site & site : sites) {
    Head head{.network = context->network->id, .epoch = epoch, .last_complete = epoch - 1};
    HeldTickets tickets;
    head.hosted.emplace();
    for (const HostedRelay& relay : site.settings.relays) {
      head.hosted->push_back(relay.key.public_key());
      tickets.push_back({relay.key.public_key(), kHeldTicket, epoch - 1});
    }
    std::ranges::sort(*head.hosted);
    const std::uint32_t pool = site.is_member ? members++ : plan.seats + dice.below(kPoolsWithoutASeat);
    const JournalRecord marker = Items{epoch, {Kind::kReport}, {{plan.spoiled ? pool : 0}}};
    site.store.commit(std::array{write_of(Table::kHead, {}, head), write_of(Table::kTickets, {}, tickets),
                                 write_of(Table::kJournal, epoch, marker)});
  }
}

std::optional<std::uint32_t> Eve::site_at(const Endpoint& endpoint) const {
  const auto& bytes = std::get<Ipv4>(endpoint.ip).bytes;
  const std::uint32_t site = bytes[1] + (bytes[2] << 8) + ((bytes[3] - 1) << 16);
  return site < sites.size() ? std::optional(site) : std::nullopt;
}

View Eve::first_view_of_a_live_leader() const {
  View view;
  while (sites[site_of(context->leader(view))].fate != Fate::kHonest) ++view.value;
  return view;
}

}  // namespace driftway::bench
