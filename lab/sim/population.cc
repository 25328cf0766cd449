#include "lab/sim/population.h"

#include "lab/sim/quick_rules.h"
#include "lab/world/plot.h"

namespace driftway::sim {
namespace {

constexpr std::uint16_t kPort = 7000;
constexpr std::uint32_t kUpgradeNoticeEpochs = 2;

Scenario draw_truth(const Shape& shape, Dice& dice) {
  static const auto kWorld = std::make_shared<const World>(1, Settings{{"mistaken", "0"}, {"outages", "0"}});
  std::vector<bool> colludes(shape.honest_relays + shape.colluding_relays + shape.newcomer_relays +
                             shape.most_newcomers);
  std::fill_n(colludes.begin() + shape.honest_relays, shape.colluding_relays, true);
  Scenario peaceful = Scenario::of(kWorld, colludes, dice);
  if (!shape.real_audit) return peaceful;
  return Plot({.seed = dice.next(), .settings = {{"share", "1"}}}, std::move(peaceful)).advance();
}

Listing listing_of(const HostedRelay& relay) { return {relay.key.public_key(), relay.description.addresses}; }

// Every node knows the later versions, so a notice begins with the first reports.
RuleBook rules_of(const Shape& shape) {
  RuleBook book = shape.real_audit ? RuleBook::released() : quick_rules(shape.last_rules.value);
  book.versions.resize(shape.last_rules.value, Rules(book.versions.back()));
  return book;
}

}  // namespace

std::string Shape::describe() const {
  return fmt::format(
      "{} honest relays on {} nodes, {} colluders on {}, {} followers, {} newcomers on {}; {} seats for {} epochs of "
      "{} s; {} recent; {} "
      "audit; {} closed; {} kinds of address{}; from version {}",
      honest_relays, honest_nodes, colluding_relays, colluding_nodes, followers, newcomer_relays, newcomer_nodes, seats,
      term_epochs, epoch_length.count(), recent_epochs, real_audit ? "real" : "quick", closed_nodes, families.size(),
      address_for_each_relay ? ", one for each relay" : "", first_rules.value);
}

Population::Population(const Shape& shape, std::uint64_t seed)
    : shape_(shape), dice_{seed, 'p'}, truth_(draw_truth(shape, dice_)) {
  for (std::uint32_t node = 0; node < shape.honest_nodes + shape.colluding_nodes + shape.followers; ++node) {
    founders_.push_back(empty_node(shape.families[node % shape.families.size()]));
  }
  Genesis genesis{.format = genesis_format(shape.first_rules),
                  .name = "simulation",
                  .first_close = kBeginning + shape.epoch_length,
                  .epoch_length = shape.epoch_length,
                  .deadline = shape.deadline,
                  .seats = shape.seats,
                  .term_epochs = shape.term_epochs,
                  .most_changes = shape.most_changes,
                  .upgrade_notice_epochs = kUpgradeNoticeEpochs,
                  .committee_seed = draw_digest(dice_)};
  Directory directory;
  for (std::uint32_t index = 0; index < shape.honest_relays + shape.colluding_relays; ++index) {
    const bool honest = index < shape.honest_relays;
    Installation& node =
        founders_[honest ? index % shape.honest_nodes : shape.honest_nodes + index % shape.colluding_nodes];
    node.colludes = !honest;
    node.accepts_links = !honest || index % shape.honest_nodes + shape.closed_nodes < shape.honest_nodes;
    const bool has_own = shape.address_for_each_relay && !node.settings.relays.empty();
    const HostedRelay& relay =
        node.settings.relays.emplace_back(new_relay(has_own ? new_addresses(node.settings.families) : node.addresses));
    genesis.founders.push_back(
        {{relay.description, relay.key.public_key(), sharing_key_of(relay.key)}, KeptStanding::of_founder()});
    directory.by_id[relay.description.id] = listing_of(relay);
  }
  const std::size_t first_newcomer = founders_.size();
  for (std::uint32_t index = 0; index < shape.newcomer_relays; ++index) {
    if (index < shape.newcomer_nodes) founders_.push_back(empty_node(kIpv4 | kIpv6));
    Installation& node = founders_[first_newcomer + index % shape.newcomer_nodes];
    const HostedRelay& relay = node.settings.relays.emplace_back(new_relay(node.addresses));
    directory.by_id[relay.description.id] = listing_of(relay);
  }
  network_ = std::make_shared<const Network>(genesis, rules_of(shape));
  directory_ = std::make_shared<const Directory>(std::move(directory));
  for (Installation& node : founders_) {
    node.network = network_;
    node.directory = directory_;
  }
}

// The addresses exist only in the fabric.
Addresses Population::new_addresses(Families families) {
  const std::uint32_t number = ++addresses_used_;
  Addresses addresses;
  if ((families & kIpv4) != 0)
    addresses.ipv4 = std::get<Ipv4>(parse_ip(fmt::format("127.1.{}.{}", number / 256, number % 256)));
  if ((families & kIpv6) != 0) addresses.ipv6 = std::get<Ipv6>(parse_ip(fmt::format("2001:db8::{:x}", number)));
  return addresses;
}

Installation Population::empty_node(Families families) {
  return {.network = network_,
          .settings = {.families = families, .recent_epochs = shape_.recent_epochs, .collectors = shape_.collectors},
          .directory = directory_,
          .addresses = new_addresses(families),
          .line = {.delay = Time(2 + dice_.below(70))}};
}

HostedRelay Population::new_relay(const Addresses& addresses) {
  const auto actor = static_cast<std::uint32_t>(actors_.size());
  if (actor == truth_.cast.size()) throw Error("a simulation has room for {} new relays", shape_.most_newcomers);
  const std::string id = fmt::format("relay-{}{:05}", actor < 100'000 ? "" : "x", actor);
  actors_[id] = actor;
  return {new_key(id), {id, addresses, kPort, kPort, truth_.claim(actor)}};
}

SecretKey Population::new_key(const std::string& id) {
  const SecretKey key(KeySeed{draw_digest(dice_).bytes});
  keys_.emplace(key.public_key(), Holder{key, actors_.at(id)});
  return key;
}

std::shared_ptr<const Directory> with_listing(const Directory& directory, const HostedRelay& relay) {
  auto changed = std::make_shared<Directory>(directory);
  changed->by_id[relay.description.id] = listing_of(relay);
  return changed;
}

}  // namespace driftway::sim
