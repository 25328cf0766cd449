#include "protocol/sync/retention.h"

#include <ranges>

namespace driftway {
namespace {

constexpr std::size_t kMostVolunteers = 8;
constexpr int kAttemptsAtAnOrphan = 8;  // It may never have been sealed, whatever a peer says.

}  // namespace

Retention::Retention(const LocalState& local, Outbox& outbox, Peers& peers)
    : local_(local),
      outbox_(outbox),
      peers_(peers),
      custody_(local.archive.load<Custody>(Table::kCustody).value_or(Custody{})),
      missing_verdicts_(local.archive, local.gaps, outbox, local.settings.archive) {}

void Retention::enter(const Context& context) {
  const Epoch end = context.epoch();
  const NodeSettings& settings = local_.settings;
  keepers_.emplace(context);
  std::vector<Description> relays;  // As the roster has them, which is how others work out its shares.
  for (const auto& [relay, key] : peers_.overlay().roles().relays) {
    relays.push_back(context.state.roster[relay.value].entry.description);
  }
  left_in_ = has_left() ? std::optional(left_in_.value_or(end)) : std::nullopt;
  if (!left_in_) heirs_.reset();
  custody_.assign(left_in_           ? std::vector<Share>{}
                  : settings.archive ? std::vector<Share>{{.lots = Share::kAll}}
                                     : keepers_->shares_of(relays));
  // Whoever has the openings has the block and the state.
  while (custody_.end < end) custody_.append(local_.archive.get({Table::kOpenings, custody_.end}).has_value());

  for (const Epoch epoch : custody_.release(first_kept_anyway())) {
    for (const Table table : {Table::kState, Table::kBlock, Table::kOpenings, Table::kVerdict}) {
      outbox_.store({{table, epoch}});
    }
    outbox_.count("epochs_dropped");
  }
  recent_lacking_ = {};
  for (Epoch epoch = first_kept_anyway(); epoch < end; epoch = epoch + 1) {
    if (!holdings().held.has(epoch) && !holdings().lacking.has(epoch)) recent_lacking_.add(epoch);
  }
  store_account();
  forget_answers();
}

void Retention::forget_answers() {
  orphans_.ask_again();
  asked_.clear();
  awaited_.clear();
  offered_.clear();
  volunteered_.clear();
}

void Retention::store_account() { outbox_.store(write_of(Table::kCustody, {}, custody_)); }

Epoch Retention::first_kept_anyway() const {
  if (local_.settings.archive) return {};
  const Epoch recent = first_recent();
  return std::min(recent, local_.head.last_complete.value_or(recent));
}

bool Retention::has_left() const {
  const std::vector<HostedRelay>& relays = local_.settings.relays;
  return !relays.empty() && std::ranges::all_of(relays, &HostedRelay::leaving) &&
         peers_.overlay().roles().relays.empty();
}

std::vector<Epoch> Retention::to_hand_over() const {
  std::vector<Epoch> epochs;
  if (!left_in_) return epochs;
  for (const Surplus& each : custody_.surplus) {
    if (each.epoch < *left_in_ && !each.is_confirmed() && !held_by_most_.has(each.epoch)) epochs.push_back(each.epoch);
  }
  return epochs;
}

void Retention::note_what_most_hold() {
  std::map<Endpoint, const EpochSet*> by_endpoint;
  for (const auto& [link, peer] : peers_.all()) {
    if (!offered_.contains(link)) continue;
    for (const Endpoint& endpoint : peer.endpoints) by_endpoint[endpoint] = &offered_.at(link).held;
  }
  const std::vector<Contact>& draws = peers_.overlay().draws();
  std::vector<const EpochSet*> answers;
  for (const Contact& draw : draws) {
    const auto found = std::ranges::find_if(draw, [&](const Endpoint& each) { return by_endpoint.contains(each); });
    if (found != draw.end()) answers.push_back(by_endpoint.at(*found));
  }
  for (const Epoch epoch : to_hand_over()) {
    const std::size_t holding = std::ranges::count_if(answers, [&](const EpochSet* held) { return held->has(epoch); });
    if (2 * holding > draws.size()) held_by_most_.add(epoch);
  }
}

void Retention::on_message(LinkId link, const Message& message) {
  if (repair_) repair_->on_message(link, message);
  orphans_.on_message(link, message);
  if (std::holds_alternative<GetHoldings>(message) && peers_.may_serve(link)) {
    const std::set<Endpoint>& own = peers_.overlay().known_at();
    Listening listening{{own.begin(), own.end()}};
    for (const auto& [seed, lots] : custody_.shares) listening.shares.push_back({seed, lots});
    peers_.charge(link, outbox_.send(std::span(&link, 1), listening));
  } else if (const auto* theirs = std::get_if<Holdings>(&message); theirs != nullptr && awaited_.contains(link)) {
    offered_.emplace(link, theirs->up_to_about(local_.head.epoch));
  } else if (theirs != nullptr) {
    take_offer(link, theirs->up_to_about(local_.head.epoch));
  } else if (const auto* listening = std::get_if<Listening>(&message)) {
    if (offered_.contains(link) && awaited_.erase(link) != 0) hear(link, *listening);
  }
}

// Nobody draws a node that is outside the roster, so it says unasked what it holds.
void Retention::take_offer(LinkId link, const Holdings& theirs) {
  if (useful_in(theirs).empty()) return;
  if (volunteered_.size() == kMostVolunteers) {
    volunteered_.erase(std::next(volunteered_.begin(), static_cast<int>(outbox_.random.below(kMostVolunteers))));
  }
  volunteered_[link] = theirs;
}

// Whatever a node says of its addresses, it is heard only under those at which it has answered. Nor does a node confirm
// what it does not mean to keep, or keepers could drop an epoch on each other's word.
void Retention::hear(LinkId link, const Listening& listening) {
  std::map<std::uint64_t, std::pair<Share, bool>> by_seed;
  std::map<std::uint64_t, std::uint32_t> own_lots;
  for (const auto& [seed, lots] : listening.shares) own_lots[seed] = lots;
  const bool keeps_all = std::ranges::count(listening.shares, Share::kAll, &Listening::Share::lots) != 0;
  const auto add = [&](const Endpoint& endpoint, bool has_answered) {
    const Share* share = keepers_->share_at(endpoint);
    if (share == nullptr) return;
    const std::uint32_t lots = keeps_all ? share->lots : std::min(share->lots, own_lots[share->seed]);
    by_seed[share->seed] = {{share->seed, lots}, has_answered};
  };
  for (const Endpoint& endpoint : listening.endpoints) add(endpoint, false);
  for (const Endpoint& endpoint : peers_.all().at(link).endpoints) add(endpoint, true);
  std::vector<Share> earlier;
  for (const auto& [seed, site] : by_seed) {
    if (site.second) custody_.hear(site.first, offered_.at(link), earlier);
    earlier.push_back(site.first);
  }
}

bool Retention::wants(Epoch epoch) const { return epoch >= first_recent() || custody_.is_to_keep(epoch); }

void Retention::store(const Backfill& finished) {
  for (Write& write : finished.writes()) outbox_.store(std::move(write));
  if (!finished.is_sealed() || !finished.is_whole()) return;
  if (!finished.is_judged()) missing_verdicts_.look_again_at(finished.epoch());
  custody_.on_fetched(finished.epoch());
  recent_lacking_.remove(finished.epoch());
  store_account();
}

void Retention::advance() {
  if (!keepers_) return;
  missing_verdicts_.advance(peers_.overlay().context().network, custody_.end,
                            outbox_.timeouts.epoch / kMostRepairsPerEpoch);
  const bool needs_verdict = local_.settings.archive && repair_ && repair_->is_whole();
  if (repair_ && repair_->advance(*keepers_, needs_verdict)) {
    store(*repair_);
    if (repair_->is_whole()) outbox_.count("epochs_repaired");
    repair_.reset();
  }
  if (repair_ && repair_->attempts() > kAttemptsAtAnOrphan && local_.gaps.that_skips(repair_->epoch()) != nullptr) {
    store(*repair_);
    repair_.reset();
  }
  orphans_.advance(*keepers_);
  const bool is_drawn = !peers_.overlay().roles().relays.empty();  // Otherwise it must offer what it holds.
  const bool lacks_nothing = holdings().lacking.empty() && recent_lacking_.empty();
  if ((is_drawn && custody_.surplus.empty() && lacks_nothing) || !outbox_.due(next_turn_at_)) return;
  next_turn_at_ = outbox_.now.steady + outbox_.timeouts.epoch / kMostRepairsPerEpoch;
  outbox_.due(next_turn_at_);
  if (left_in_) note_what_most_hold();
  heirs_ = to_hand_over().empty() ? nullptr : peers_.seek(peers_.overlay().draws());
  ask_neighbours();
  if (!repair_) start_repair();
}

void Retention::ask_neighbours() {
  const Epoch open = peers_.overlay().context().epoch();
  const auto draws = std::views::join(peers_.overlay().draws());
  for (const LinkId link : peers_.that_reached(open, Stage::kOpen)) {
    const Peer& peer = peers_.all().at(link);
    const auto is_asked = [this](const Endpoint& endpoint) { return asked_.contains(endpoint); };
    const bool is_drawn =
        peer.overlay || (left_in_ && std::ranges::find_first_of(draws, peer.endpoints) != draws.end());
    if (!is_drawn || std::ranges::any_of(peer.endpoints, is_asked)) continue;
    asked_.insert(peer.endpoints.begin(), peer.endpoints.end());
    awaited_.insert(link);
    outbox_.send(link, GetHoldings{open});
    if (peers_.overlay().roles().relays.empty()) outbox_.send(link, holdings());
  }
}

std::vector<Epoch> Retention::useful_in(const Holdings& theirs) const {
  std::vector<Epoch> useful = holdings().lacking.shared_with(theirs.held);
  std::ranges::copy(recent_lacking_.shared_with(theirs.held), std::back_inserter(useful));
  std::erase_if(useful, [this](Epoch epoch) { return !may_exist(epoch); });
  return useful;
}

// An orphan is fetched like any epoch, once some peer says that it holds it.
bool Retention::may_exist(Epoch epoch) const {
  if (local_.gaps.that_skips(epoch) == nullptr) return true;
  const Epoch term = peers_.overlay().context().genesis().term_start(epoch);
  return local_.gaps.may_be_orphan(epoch) && local_.archive.get({Table::kCommittee, term});
}

// Each neighbour has an equal chance, so one that claims everything gets no more turns for it. Volunteers cost
// nothing, so they share one chance.
void Retention::start_repair() {
  std::vector<std::pair<LinkId, Epoch>> offers;
  const auto add = [&](LinkId link, const Holdings& theirs) {
    const std::vector<Epoch> useful = useful_in(theirs);
    if (!useful.empty()) offers.emplace_back(link, useful[outbox_.random.below(useful.size())]);
  };
  for (const auto& [link, theirs] : volunteered_) add(link, theirs);
  if (offers.size() > 1) offers = {offers[outbox_.random.below(offers.size())]};
  for (const auto& [link, theirs] : offered_) add(link, theirs);
  if (offers.empty()) return;
  const auto [holder, epoch] = offers[outbox_.random.below(offers.size())];
  repair_.emplace(outbox_, peers_, local_.archive, epoch, true, holder);
  outbox_.effects.wake_at = outbox_.now.steady;
}

}  // namespace driftway
