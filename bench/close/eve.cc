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

// The second of a relay has other times, and no pledge, so that a node takes it from a client.
std::vector<Part> signed_reports(const testing::Chain& chain, const Scenario& truth, bool is_second) {
  const Context& context = *chain.context;
  return map_indices(context.state.roster.size(), [&](std::uint32_t relay) {
    Report report{context.epoch(), {relay}, kNewestRules, {}, true, !is_second};
    for (const RelayIndex partner : context.schedule.partners_of(report.relay)) {
      const std::optional<double> ms = truth.probe_ms(relay, partner.value, report.epoch);
      report.round_trips.push_back(ms ? RoundTrip::of(Microseconds(std::llround(1000 * (*ms + (is_second ? 1 : 0)))))
                                      : RoundTrip{RoundTrip::kNoAnswer});
    }
    return chain.sign(testing::key_of(relay), Purpose::kReport, relay, report);
  });
}

}  // namespace

Nanoseconds Span::draw(Dice& dice) const {
  const auto length = static_cast<std::uint32_t>(std::milli::den * (before_seconds + after_seconds));
  return Milliseconds(dice.below(length + 1) - std::llround(std::milli::den * before_seconds));
}

Eve::Eve(const Plan& plan) {
  const Scenario truth =
      first_scenario({.family = "calm", .seed = plan.seed, .relays = plan.relays, .fixed_roster = true});
  scatter(plan);
  Genesis genesis = genesis_of(truth);
  genesis.format = genesis_format(plan.rules);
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

  testing::Chain chain(genesis);
  chain.close();
  Body body = chain.body();
  body[Section::kReports] = signed_reports(chain, truth, false);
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
  std::uint32_t members = 0;
  for (Dice dice{plan.seed, 'p'}; Site & site : sites) {
    site.pool = site.is_member ? members++ : plan.seats + dice.below(kPoolsWithoutASeat);
  }
  deal_reports(plan, {signed_reports(chain, truth, false), signed_reports(chain, truth, true)}, std::move(common));
  deal_changes(plan, Requests(chain, plan, listed));
  directory = std::make_shared<const Directory>(std::move(listed));
  fill_stores(plan);
}

void Eve::deal_reports(const Plan& plan, const std::array<std::vector<Part>, 2>& reports, Pool common) {
  constexpr Topic kTopic{Kind::kReport};
  Dice dice{plan.seed, 'r'};
  std::vector<std::uint32_t> order(plan.relays);
  std::iota(order.begin(), order.end(), 0);
  dice.shuffle(order);
  std::vector<std::uint32_t> split;
  for (std::uint32_t late = 0; const std::uint32_t relay : order) {
    Site& site = sites[site_of_relay[relay]];
    const Part& first = reports[0][relay];
    if (site.fate == Fate::kIsDown || Dice{plan.seed, 'a', relay}.chance(plan.absent_share)) continue;
    if (site.fate == Fate::kHonest && late < plan.late_reports) {
      ++late;
      site.arrivals.push_back({plan.late_span.draw(dice), Submitted{reports[1][relay].bytes}});
    } else if (site.fate != Fate::kColludes) {
      common.add(kTopic, first);
    } else if (plan.doubles == Doubles::kEarly) {
      split.push_back(relay);
    } else {
      if (plan.doubles == Doubles::kSecondLate) common.add(kTopic, first);
      const auto items = [&](const Part& report) { return Items{context->epoch(), kTopic, {report}}; };
      site.arrivals.push_back({plan.doubles_span.draw(dice), std::array{items(first), items(reports[1][relay])}});
    }
  }
  pools.assign(plan.seats + kPoolsWithoutASeat, common);
  for (Pool& pool : pools) {
    for (const std::uint32_t relay : split) pool.add(kTopic, reports.at(dice.below(2))[relay]);
  }
}

// Each pool gets them in an order of its own, so pools differ where two joins meet in a slot.
void Eve::deal_changes(const Plan& plan, const Requests& requests) {
  constexpr Topic kTopic{Kind::kChange};
  Dice dice{plan.seed, 'c'};
  std::vector<const Part*> timely;
  for (const Part& change : requests.genuine) {
    if (dice.below(std::mega::num) >= plan.late_share_of_changes * std::mega::num) {
      timely.push_back(&change);
      continue;
    }
    const Items items{context->epoch(), kTopic, {change}};
    Site* site = nullptr;
    while (site == nullptr || site->fate != Fate::kHonest) site = &sites[dice.below(plan.nodes)];
    site->arrivals.push_back({plan.late_span.draw(dice), std::array{items, items}});
  }
  for (const Site& site : sites) {
    if (site.fate != Fate::kNamesPhantoms) continue;
    for (const Part& change : requests.phantoms) {
      if (dice.below(2) == 0) pools[site.pool].add(kTopic, change);
    }
  }
  for (Pool& pool : pools) {
    dice.shuffle(timely);
    for (const Part* change : timely) pool.add(kTopic, *change);
  }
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
  Site& leader = sites[site_of(context->leader({}))];
  if (plan.spoiled) leader.fate = Fate::kLosesPower;
  for (Dice dice{plan.seed, 'f'}; const bool is_member : {true, false}) {
    std::vector<Site*> kind;
    for (Site& site : sites | std::views::drop(kSharesOfLargeHosts.size())) {
      if (site.is_member == is_member && &site != &leader) kind.push_back(&site);
    }
    dice.shuffle(kind);
    auto next = kind.begin();
    std::vector<std::pair<Fate, double>> shares;
    if (plan.spoiled) {
      shares = {
          {Fate::kColludes, kColludingShare}, {Fate::kIsDown, kDownShare}, {Fate::kLosesPower, kShareLosingPower}};
    }
    if (is_member) shares.emplace_back(Fate::kNamesPhantoms, plan.phantom_share);
    for (const auto& [fate, share] : shares) {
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
  for (Site& site : sites) {
    Head head{.network = context->network->id, .epoch = epoch, .last_complete = epoch - 1};
    HeldTickets tickets;
    head.hosted.emplace();
    for (const HostedRelay& relay : site.settings.relays) {
      head.hosted->push_back(relay.key.public_key());
      tickets.push_back({relay.key.public_key(), kHeldTicket, epoch - 1});
    }
    std::ranges::sort(*head.hosted);
    site.settings.collectors = plan.collectors;
    const JournalRecord marker = Items{epoch, {Kind::kReport}, {{site.pool}}};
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
