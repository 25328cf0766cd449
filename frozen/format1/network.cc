#include "frozen/format1/network.h"

namespace driftway::format1 {
namespace {

constexpr std::uint32_t kRecentBlocks = 3;

Roster::const_iterator with_id(const Roster& roster, const std::string& id) {
  return std::ranges::find(roster, id, &Relay::id);
}

const PublicKey& signer_of(const Change& change, const Roster& roster) {
  if (const auto* enrolment = std::get_if<Enrolment>(&change.request)) return enrolment->entry.key;
  const auto* departure = std::get_if<Departure>(&change.request);
  const auto relay = with_id(roster, departure != nullptr ? departure->id : std::get<Presence>(change.request).id);
  require(relay != roster.end(), "a change names no relay of the roster");
  return relay->entry.key;
}

void enrol(Roster& roster, const Entry& entry) {
  const auto holder = std::ranges::find(roster, entry.key, [](const Relay& relay) { return relay.entry.key; });
  if (holder != roster.end() && holder->id() != entry.id) return;
  const auto place = std::ranges::lower_bound(roster, entry.id, {}, &Relay::id);
  if (place == roster.end() || place->id() != entry.id) {
    if (roster.size() < kLargestRoster) roster.insert(place, {entry});
    return;
  }
  const Entry old = std::exchange(place->entry, entry);
  if (old.key != entry.key || old.addresses != entry.addresses || old.claim != entry.claim) place->standing = {};
}

}  // namespace

Network::Network(ByteView genesis_file) : genesis(decode<Genesis>(genesis_file)), id(hash_of("genesis", genesis)) {
  require(genesis.format == kFormat && genesis.term_epochs > 0 && !genesis.founders.empty(),
          "it is not one that a network could have had");
}

CommitteeKeys Network::first_committee() const {
  return next_committee({.beacon = genesis.committee_seed, .roster = genesis.founders});
}

// From the relays that reported in the last three blocks, topped up by latest report to three quarters of the roster.
CommitteeKeys Network::next_committee(const State& last_of_term) const {
  const Roster& roster = last_of_term.roster;
  const std::size_t seats = std::min<std::size_t>(genesis.seats, roster.size());
  std::vector<std::optional<Epoch>> reports;
  for (const Relay& relay : roster) reports.push_back(relay.last_report);
  const auto topped_up = reports.end() - static_cast<std::ptrdiff_t>(std::max(seats, (3 * roster.size() + 3) / 4));
  std::ranges::nth_element(reports, topped_up);
  const std::optional recent = last_of_term.epoch - std::min(last_of_term.epoch.value, kRecentBlocks);
  CommitteeKeys pool;
  for (const Relay& relay : roster) {
    if (relay.last_report >= std::min(recent, *topped_up)) pool.push_back(relay.entry.key);
  }
  Random(last_of_term.beacon, "committee").shuffle(pool);
  pool.resize(seats);
  return pool;
}

void Seal::check(const NetworkId& network, const CommitteeKeys& committee) const {
  certificate.check(committee, {network, Purpose::kStatement, statement.epoch},
                    encode(hash_of("statement", statement)));
}

void Handover::check(const NetworkId& network, const CommitteeKeys& outgoing) const {
  seal.check(network, outgoing);
  require(seal.statement.next_committee == committee_hash(successor), "a handover names another successor");
}

void Network::check(const CommitteeKeys& committee, const Decision& decision) const {
  decision.certificate.check(committee, {id, Purpose::kVote, decision.header.epoch},
                             encode(Vote{VoteKind::kFinalize, decision.view, decision.header.hash()}));
}

void Network::check(const CommitteeKeys& committee, const Block& block, const std::optional<Roster>& roster) const {
  require(body_matches_header(block), "the block's parts are not those that its header names");
  const auto check_part = [&]<typename Content>(const Signed<Content>& part, const PublicKey& key, Purpose purpose) {
    require(part.is_by(key, {id, purpose, block.header.epoch}), "a part of the block has a wrong signature");
  };
  const auto seat_of = [&](const Part& part) {
    require(part.slot < committee.size(), "a part of the block is from a seat that does not exist");
    return committee[part.slot];
  };
  for (const Part& part : block.body[kDealings]) {
    check_part(decode<Signed<Dealing>>(part.bytes), seat_of(part), Purpose::kDealing);
  }
  for (const Part& part : block.body[kLists]) {
    check_part(decode<Signed<List>>(part.bytes), seat_of(part), Purpose::kList);
  }
  if (!roster) return;
  require(roster->size() == block.header.relays, "the block is for another roster");
  for (const Part& part : block.body[kReports]) {
    check_part(decode<Signed<Report>>(part.bytes), (*roster)[part.slot].entry.key, Purpose::kReport);
  }
  for (const Part& part : block.body[kChanges]) {
    const auto change = decode<Signed<Change>>(part.bytes);
    check_part(change, signer_of(change.body, *roster), Purpose::kChange);
  }
}

Roster Network::roster_after(Roster roster, const Body& body, std::size_t seats) const {
  std::vector<Bitmap> listed;
  for (const Part& list : body[kLists]) listed.push_back(body_of<List>(list.bytes).listed);
  std::vector<std::string> evicted;
  for (std::uint32_t relay = 0; relay < roster.size() && evicted.size() < genesis.most_changes; ++relay) {
    const auto marks = std::ranges::count_if(listed, [&](const Bitmap& list) { return list.has(relay); });
    if (std::cmp_less(marks, Thresholds{seats}.one_honest())) evicted.push_back(roster[relay].id());
  }
  const auto remove = [&](const std::string& leaving) {
    if (const auto relay = with_id(roster, leaving); relay != roster.end() && roster.size() > 1) roster.erase(relay);
  };
  std::for_each(evicted.rbegin(), evicted.rend(), remove);
  for (const Part& part : body[kChanges]) {
    const auto request = body_of<Change>(part.bytes).request;
    if (const auto* enrolment = std::get_if<Enrolment>(&request)) enrol(roster, enrolment->entry);
    if (const auto* departure = std::get_if<Departure>(&request)) remove(departure->id);
  }
  return roster;
}

bool body_matches_header(const Block& block) {
  const auto& [reports, dealings, lists, changes] = block.body;
  if (block.header.relays > kLargestRoster) return false;
  std::vector<Digest> leaves(block.header.relays, report_leaf(std::nullopt));
  std::uint32_t first_free = 0;
  for (const Part& report : reports) {
    if (report.slot < first_free || report.slot >= leaves.size()) return false;
    leaves[report.slot] = report_leaf(part_hash(report.bytes));
    first_free = report.slot + 1;
  }
  return MerkleTree(std::move(leaves)).root() == block.header.report_root &&
         hash_of("other-parts", dealings, lists, changes) == block.header.other_parts;
}

}  // namespace driftway::format1
