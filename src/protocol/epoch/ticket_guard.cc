#include "protocol/epoch/ticket_guard.h"

namespace driftway {
namespace {

constexpr int kCallsForTwins = 4;  // One can fail on a colluder, or on a node that has yet to enter the epoch.

// After it has caught up. By then it has vied with its original for a report's slot, and one has drawn in answer.
constexpr std::uint32_t kEpochsToTellAnImage = 2;
constexpr Topic kTickets{Kind::kNonce};
constexpr Key kTicketMoves{Table::kTickets, {}, 2};
constexpr std::uint32_t kEpochsAMoveIsKept = 8;

// Earlier ones may have nodes of release 0.5.0, whose old disks would take such a report for their original's.
constexpr RuleVersion kFirstRulesThatSaveSparesReports{6};

}  // namespace

TicketGuard::TicketGuard(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox,
                         const Pool& pool, const Cutoff& cutoff, Publisher& publisher, RollCall& roll_call)
    : context_(context),
      roles_(roles),
      local_(local),
      outbox_(outbox),
      pool_(pool),
      cutoff_(cutoff),
      publisher_(publisher),
      roll_call_(roll_call) {
  if (const std::optional<Bytes> stored = local.archive.get(kTicketMoves)) moves_ = decode<Moves>(*stored);
  if (moves_.epoch != context.epoch()) moves_ = {};
  sort_seats();
}

void TicketGuard::sort_seats() {
  free_ = held_back_ = {};
  for (const auto& [seat, key] : roles_.seats) {
    (local_.rights.may_vote_for(key->public_key()) ? free_ : held_back_).add(seat.value);
  }
}

Bitmap TicketGuard::acting_seats() const {
  return context_.rules != nullptr && local_.caught_up_at && !awaits_twins_ ? free_ : Bitmap{};
}

void TicketGuard::advance() {
  roll_call_.votes_for(free_);
  if (!local_.caught_up_at) {
    // In a stall the node may never get level, and the others must still learn why its seats are silent.
    const bool is_stalled = !held_back_.empty() && cutoff_.has_closed() && has_left_time_for_losers();
    if (!is_stalled || std::exchange(has_drawn_for_the_needy_, true)) return;
    turn_ = std::max(turn_, Turn::kNewStores);
    local_.contested.clear();
    draw();
    return;
  }
  if (!cutoff_.has_closed()) local_.rights.attend(context_.epoch());
  look_for_twins();
  if (!std::exchange(has_drawn_for_the_needy_, true)) {
    if (!held_back_.empty()) {
      outbox_.warn(
          fmt::format("epoch {}: {} of this node's seats may have voted on another node or a lost disk, and abstain",
                      context_.epoch().value, held_back_.count()));
    }
    draw();
  }
  const Turn last = std::exchange(turn_, std::max(turn_, turn_now()));
  const auto is_filled = [&](std::uint32_t slot) { return pool_.held(kTickets).has(slot); };
  const bool ends_a_wait = !local_.contested.empty() && has_left_time_for_losers();
  if (ends_a_wait) local_.contested.clear();
  if (turn_ != last || ends_a_wait || std::ranges::any_of(reclaim_if_filled_, is_filled)) draw();
}

TicketGuard::Turn TicketGuard::turn_now() const {
  const Timeouts& timeouts = outbox_.timeouts;
  const SteadyTime renewals = cutoff_.expected_close() - timeouts.report_slack;
  if (outbox_.due(renewals)) return outbox_.due(renewals + timeouts.report_slack / 4) ? Turn::kImages : Turn::kRenewals;
  return has_left_time_for_losers() ? Turn::kNewStores : Turn::kAtOnce;
}

bool TicketGuard::has_left_time_for_losers() const {
  return outbox_.due(cutoff_.opened_at() + outbox_.timeouts.silence);
}

bool TicketGuard::may_be_an_image(const PublicKey& key) const {
  return context_.epoch() <= local_.caught_up_in + kEpochsToTellAnImage &&
         !local_.drawn_since_catching_up.contains(named_for(key));
}

void TicketGuard::look_for_twins() {
  if (const Bitmap found = roll_call_.take_twins() & free_; !found.empty()) give_way(found);
  awaits_twins_ = false;
  if (context_.epoch() > local_.caught_up_in + 1 || free_.empty()) return;
  if (calling_since_ < local_.caught_up_at) {
    calling_since_ = outbox_.now.steady;
    calls_ = 0;
  }
  const auto is_due = [this](int call) { return outbox_.due(*calling_since_ + call * outbox_.timeouts.request); };
  for (; calls_ < kCallsForTwins && is_due(calls_); ++calls_) roll_call_.call_twins(free_, local_.fresh_entropy());
  awaits_twins_ = !is_due(1);
}

// The twin has a copy of the whole store, and cannot be called for the keys that have no seat.
void TicketGuard::give_way(const Bitmap& seats) {
  std::set<PublicKey> keys;
  for (const auto& [relay, key] : roles_.relays) keys.insert(key->public_key());
  for (const PublicKey& seated : context_.keys) keys.erase(seated);
  for (const std::uint32_t seat : seats.members()) {
    keys.insert(context_.keys[seat]);
    local_.key_watch.on_twin(context_.state.committee[seat].description.id, context_.epoch());
  }
  outbox_.warn(
      fmt::format("epoch {}: another node votes for seats of this one. Stop one of the two.", context_.epoch().value));
  local_.rights.suspend(outbox_, keys);
  sort_seats();
  roll_call_.votes_for(free_);
  has_drawn_for_the_needy_ = false;
}

Ticket TicketGuard::named_for(const PublicKey& key) const {
  return context_.state.tickets[ticket_slot_of(context_, key).value()];
}

bool TicketGuard::yields_to(const Part& ticket) const {
  return moves_.has_taken(signer_of_ticket(context_, ticket.slot)) && !is_a_new_stores(context_, ticket);
}

std::optional<TicketRank> TicketGuard::rank_to_draw(const PublicKey& key, KeyWatch::Other other) const {
  const auto usual_if = [](bool draws) { return draws ? std::optional(TicketRank::kUsual) : std::nullopt; };
  const std::optional<std::uint32_t> replacement = ticket_slot_of(context_, key, TicketRank::kReplacement);
  const bool is_incoming = replacement && std::ranges::count(context_.keys, key) == 0;
  if (!local_.rights.may_vote_for(key)) {
    if (local_.contested.contains(key)) return std::nullopt;
    if (!replacement) return usual_if(turn_ >= Turn::kRenewals || moves_.has_lost(key));
    const bool waits = is_incoming && turn_ < Turn::kNewStores && !moves_.has_lost(key);
    return waits ? std::nullopt : std::optional(TicketRank::kReplacement);
  }
  const Part* rival = replacement ? pool_.find(kTickets, *replacement) : nullptr;
  if (rival != nullptr && !yields_to(*rival)) return TicketRank::kReclaim;
  // The lost store may have renewed the ticket.
  if (replacement && local_.rights.has_just_inherited()) return TicketRank::kReplacement;
  if (named_for(key) == kBlankTicket) return TicketRank::kUsual;
  if (is_incoming && may_be_an_image(key)) return usual_if(turn_ >= Turn::kImages);
  if (other == KeyWatch::Other::kNode && !moves_.has_taken(key)) return TicketRank::kUsual;
  if (replacement) return usual_if(turn_ >= Turn::kRenewals);
  const Part* report = pool_.find({Kind::kReport}, context_.relay_with(key).value().value);
  const bool has_reported =
      report != nullptr && dates_its_store(context_, *report) && other != KeyWatch::Other::kProber;
  return usual_if(turn_ >= Turn::kRenewals && !has_reported && !cutoff_.opened_too_late());
}

void TicketGuard::draw() {
  const Bitmap& filled = pool_.held(kTickets);
  std::map<PublicKey, Ticket> drawn;
  std::vector<Part> parts;
  reclaim_if_filled_.clear();
  for (const HostedRelay& relay : local_.settings.relays) {
    const PublicKey& key = relay.key.public_key();
    if (!ticket_slot_of(context_, key)) continue;
    const std::optional<std::uint32_t> replacement = ticket_slot_of(context_, key, TicketRank::kReplacement);
    if (replacement && !filled.has(*replacement) && local_.rights.may_vote_for(key))
      reclaim_if_filled_.push_back(*replacement);
    const std::optional<TicketRank> rank =
        rank_to_draw(key, local_.key_watch.has_just_signed_for(relay.description.id, context_.epoch()));
    if (!rank) continue;
    const std::uint32_t slot = ticket_slot_of(context_, key, *rank).value();
    if (filled.has(slot)) continue;
    Ticket ticket = with_rank(Reader(local_.fresh_entropy().bytes).get<Ticket>(), *rank);
    const bool is_new_here = !local_.rights.may_vote_for(key) && !moves_.has_lost(key);
    if (is_new_here) ticket = echoing(named_for(key), ticket);
    drawn.emplace(key, ticket);
    if (context_.epoch() < local_.caught_up_in + kEpochsToTellAnImage) local_.drawn_since_catching_up.insert(ticket);
    parts.push_back(publisher_.sign(relay.key, Purpose::kNonce, slot, ticket));
  }
  local_.rights.hold(outbox_, drawn);
  std::ranges::sort(parts, {}, &Part::slot);
  publisher_.publish(kTickets, std::move(parts));
}

Bitmap TicketGuard::takeovers() const {
  Bitmap relays;
  for (const std::uint32_t slot : pool_.held(kTickets).members()) {
    if (slot >= ticket_slots(context_.state) || !is_a_new_stores(context_, *pool_.find(kTickets, slot))) continue;
    if (const auto relay = context_.relay_with(signer_of_ticket(context_, slot))) relays.add(relay->value);
  }
  return relays;
}

void TicketGuard::leave_out(const Bitmap& takeovers, List& list) const {
  for (const std::uint32_t relay : takeovers.members()) {
    list.nonces.remove(ticket_slot_of(context_, context_.state.roster[relay].entry.key).value());
    if (context_.state.rules < kFirstRulesThatSaveSparesReports) list.reports.remove(relay);
  }
}

// The demand grows only with the store's own reclaims, or colluders could spoil a view with each of theirs.
bool TicketGuard::objects_to(const Block& valid_block) {
  const Bitmap reclaims = reclaims_among(context_, pool_.held(kTickets));
  const auto is_own = [this](std::uint32_t slot) {
    return local_.rights.may_vote_for(signer_of_ticket(context_, slot));
  };
  if (std::ranges::any_of((reclaims - demanded_reclaims_).members(), is_own)) demanded_reclaims_ = reclaims;
  const Bitmap held = slots_of(valid_block.body[Section::kNonces]);
  return std::ranges::any_of((demanded_reclaims_ - held).members(), [&](std::uint32_t slot) {
    return held.has(ticket_slot_of(context_, signer_of_ticket(context_, slot), TicketRank::kReplacement).value());
  });
}

void TicketGuard::on_sealed(const Block& block, const State& next) {
  local_.rights.leave(outbox_, context_, next, &block);
  const std::vector<PublicKey> before = local_.rights.voting_keys();
  local_.rights.enter(outbox_, next);
  Moves moves{next.epoch, moves_.taken, moves_.lost};
  const auto is_old = [&](const Move& move) { return move.made_in + kEpochsAMoveIsKept < next.epoch; };
  std::erase_if(moves.taken, [&](const Move& move) { return is_old(move) || !local_.rights.may_vote_for(move.key); });
  std::erase_if(moves.lost, [&](const Move& move) { return is_old(move) || local_.rights.may_vote_for(move.key); });
  local_.replaced_disks = std::ranges::count_if(block.body[Section::kNonces],
                                                [this](const Part& each) { return is_a_new_stores(context_, each); });
  local_.contested.clear();
  for (const auto& [relay, secret] : roles_.relays) {
    const PublicKey& key = secret->public_key();
    const Part* logged = find_part(block.body[Section::kNonces], ticket_slot_of(context_, key).value());
    if (logged == nullptr || yields_to(*logged) || moves_.has_lost(key) ||
        ticket_slot_of(context_, key, TicketRank::kReplacement)) {
      continue;
    }
    const bool had_it = std::ranges::binary_search(before, key);
    const bool gives_way =
        may_be_an_image(key) && named_for(key) != kBlankTicket && !is_a_new_stores(context_, *logged);
    if (local_.rights.may_vote_for(key) && (!had_it || gives_way)) moves.taken.push_back({key, context_.epoch()});
    if (!local_.rights.may_vote_for(key) && had_it && !gives_way) moves.lost.push_back({key, context_.epoch()});
    if (!local_.rights.may_vote_for(key) && !had_it && is_a_new_stores(context_, *logged)) local_.contested.insert(key);
  }
  if (!local_.caught_up_at) moves.lost.clear();  // A store that was away has been replaced.
  for (std::vector<Move>* each : {&moves.taken, &moves.lost}) std::ranges::sort(*each, {}, &Move::key);
  if (!moves.taken.empty() || !moves.lost.empty()) outbox_.store({kTicketMoves, encode(moves)});
}

void TicketGuard::on_forgotten_signature(std::string_view what) {
  local_.rights.erase(outbox_);
  sort_seats();
  has_drawn_for_the_needy_ = false;
  outbox_.count("forgotten_signatures");
  outbox_.warn(
      fmt::format("epoch {}: one of this node's keys signed {} that the node has no record of. Its disk was rolled "
                  "back, or the key is in use elsewhere. It has stopped voting.",
                  context_.epoch().value, what));
}

void TicketGuard::check_new_item(Topic topic, std::uint32_t slot) {
  const bool is_own_promise = topic.kind == Kind::kProposal
                                  ? free_.has(context_.leader({slot}).value)
                                  : (topic.holds_votes() || topic.kind == Kind::kList) && free_.has(slot);
  if (is_own_promise) on_forgotten_signature("a list, proposal or vote");
}

void TicketGuard::check_certificate(const CertifiedVote& certified, const Consensus& own) {
  if (!(free_ & certified.certificate.seats).empty() && !own.has_cast(certified.vote.kind, certified.vote.view)) {
    on_forgotten_signature("a vote");
  }
}

void TicketGuard::check_final_parts(const Body& body, const BySection<Bitmap>& pooled) {
  const Bitmap unknown = slots_of(body[Section::kLists]) - pooled[Section::kLists];
  if (!(free_ & unknown).empty()) on_forgotten_signature("a list");
}

// A seat says so by drawing a replacement. A list of its own that names that shows that it has its ticket back.
Bitmap TicketGuard::seats_without_tickets() const {
  Bitmap lacking = held_back_;
  for (std::uint32_t seat = 0; seat < context_.keys.size(); ++seat) {
    const auto replacement = static_cast<std::uint32_t>(ticket_slots(context_.state) + seat);
    if (free_.has(seat) || !pool_.held(kTickets).has(replacement)) continue;
    const Part* list = pool_.find({Kind::kList}, seat);
    if (list == nullptr || !body_of<List>(list->bytes).nonces.has(replacement)) lacking.add(seat);
  }
  return lacking;
}

std::string TicketGuard::reason_to_abstain() const {
  if (context_.is_retired()) return "it has yet to reach an epoch whose rules it runs";
  if (context_.rules == nullptr) return "the network has moved to rules that this program does not know: upgrade it";
  if (!held_back_.empty()) {
    return fmt::format(
        "{} of its {} seats may have lost votes, and wait until a block holds a new ticket. Should the log pause for "
        "want of them, it takes their old disks, --never-restored if the folder is sound, --lost-before-close if "
        "they are destroyed, or a {}",
        held_back_.count(), roles_.seats.size(),
        allows_restart(context_.state.rules, context_.epoch()) ? "restart" : "new launch");
  }
  return local_.caught_up_at ? "" : "it has not yet caught up with its peers";
}

}  // namespace driftway
