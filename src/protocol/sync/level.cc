#include "protocol/sync/level.h"

#include "protocol/common/colluders.h"

namespace driftway {
namespace {

constexpr int kRequestsToProveALead = 4;
constexpr int kLooksInALease = 8;
constexpr Seconds kTimeToSeal{30};

}  // namespace

void Level::on_wake() {
  withdraw();
  awake_since_ = outbox_.now.steady;
  entered_on_time_ = false;  // The steady clock may have stood still.
}

void Level::on_stall() {
  heard_until_ = takes_part_until_ = needs_proof_from_ = look_at_ = {};
  stall_ended_ = outbox_.now.steady;
}

void Level::on_new_epoch() {
  entered_at_ = outbox_.now.steady;
  entered_on_time_ = holds();
  has_heard_of_epoch_ = false;
  open_until_ = look_at_ = {};
}

void Level::withdraw() {
  has_heard_of_epoch_ = false;
  heard_until_ = open_until_ = takes_part_until_ = needs_proof_from_ = {};
}

Peers::Claim Level::no_further() const {
  return [epoch = peers_.overlay().context().epoch()](const Progress& theirs) {
    return !theirs.has_reached(epoch, Stage::kSealed);
  };
}

// The peer has a reason to think that it is level, and holds its seats' tickets.
Peers::Claim Level::vouches() const {
  return [is_level = no_further()](const Progress& theirs) { return is_level(theirs) && !theirs.catching_up; };
}

// This node's seats without tickets cannot say what they have forgotten.
std::size_t Level::remembering_seats() const {
  return std::ranges::count_if(peers_.overlay().roles().seats, [this](const auto& seat) {
    return local_.rights.may_vote_for(seat.second->public_key());
  });
}

bool Level::heeds_draws() const {
  const Roles& roles = peers_.overlay().roles();
  return !roles.is_member() || remembering_seats() < roles.seats.size();
}

// The first to answer may be liars, or seats of a past committee that have lost their disks since. So unless the word
// is a quorum's and undisputed, those who are further get time to show it, and no more: f of them cannot hold a node
// back.
bool Level::seats_agree(const Lately& lately, const Peers::Claim& counts) const {
  const Context& context = peers_.overlay().context();
  const std::size_t level = peers_.seats_that_say(counts, lately).count() + remembering_seats();
  if (2 * level < context.keys.size()) return false;
  if (level >= context.thresholds.quorum() && !peers_.are_ahead()) return true;
  return peers_.seats_that_say(std::not_fn(no_further()), {lately.since}).count() <= context.thresholds.most_faulty() &&
         outbox_.due(std::max(awake_since_, entered_at_) + kRequestsToProveALead * outbox_.timeouts.request);
}

bool Level::peers_say(Lately lately, const Peers::Claim& as_seats, const Peers::Claim& as_draws, Among among) const {
  lately.since = std::max(lately.since, outbox_.now.steady - usual_age());
  const auto agrees = [&](const Peer& peer) { return peer.has_spoken(lately) && as_draws(*peer.progress); };
  return seats_agree(lately, as_seats) || (heeds_draws() && peers_.neighbours().sample_says(agrees, among));
}

bool Level::most_have_it_open(const Lately& lately) const {
  const Peers::Claim has_it_open = [is_level = vouches(),
                                    epoch = peers_.overlay().context().epoch()](const Progress& theirs) {
    return is_level(theirs) && !theirs.has_reached(epoch, Stage::kClosed);
  };
  return peers_say(lately, has_it_open, has_it_open, Among::kAllRelays);
}

// A node that did not see the epoch begin knows the close only by its wall clock, which may be slow. So may all
// those of a small address family that is cut off.
bool Level::is_before_close(const OpenEpoch& open, const Lately& lately) const {
  return open.closes_by() > outbox_.now.steady && (entered_on_time_ || most_have_it_open(lately));
}

// The seats that answer may be a quorum that never decides, while the other relays restart the log. That brings a newer
// verdict an epoch after the close at the earliest.
std::size_t Level::seats_for_a_proof(const OpenEpoch& open, const Lately& lately) const {
  const Context& context = open.context();
  const std::size_t colluders = most_colluding_seats(context);
  const std::size_t against_a_seal = context.keys.size() - context.thresholds.quorum() + colluders + 1;
  const bool is_long_overdue = open.has_waited(outbox_.timeouts.epoch / 2) ||
                               outbox_.now.wall >= context.state.closes_at + outbox_.timeouts.epoch / 2;
  if (!context.takes_attendance() || (!open.may_be_replaced() && !is_long_overdue)) return against_a_seal;
  if (most_have_it_open(lately)) return against_a_seal;  // This node's clock is fast.
  if (open.may_be_replaced()) return SIZE_MAX;
  return std::max(against_a_seal, context.electorate.current.count() * (100 - kQuorumPercent) / 100 + colluders + 1);
}

// A seat that has decided the epoch may have signed its seal, and have been cut off before it heard the others.
bool Level::has_proof(Stage own, SteadyTime since, std::size_t needed) const {
  const auto is_undecided = [](const Progress& theirs) { return theirs.stage < Stage::kDecided; };
  Bitmap others = peers_.roll_call().seats_that(is_undecided, since);
  for (const auto& [seat, key] : peers_.overlay().roles().seats) others.remove(seat.value);
  return others.count() + (own < Stage::kDecided ? remembering_seats() : 0) >= needed;
}

void Level::advance(const OpenEpoch& open) {
  const SteadyTime now = outbox_.now.steady;
  const Epoch epoch = open.context().epoch();
  const SteadyTime close = open.closes_by();
  const bool is_in_doubt = heard_until_ < now + lease() / 2 && open_until_ < now + lease() / 2;
  // No seal is missed in a stall that ends before the close. After a later one, the words that waited may all be from
  // before the seal: the last is no proof, since the link may have been cut behind it.
  const SteadyTime stalled_at = close > now ? SteadyTime{} : stall_ended_;
  const SteadyTime backlog_ends = stalled_at + outbox_.timeouts.request;
  const bool may_look = local_.head.epoch == epoch && outbox_.due(backlog_ends);
  const bool is_urgent = std::exchange(has_news_, false) && is_in_doubt;
  if (may_look && (outbox_.due(look_at_) || is_urgent)) {
    look_at_ = now + lease() / kLooksInALease;
    outbox_.due(look_at_);
    const Lately lately{std::max(awake_since_, stalled_at), backlog_ends};
    if (!local_.caught_up_at && peers_agree(lately, no_further())) takes_part_until_ = now + lease();
    seems_level_ = peers_agree(lately, vouches());
    if (seems_level_) {
      has_heard_of_epoch_ = true;
      const bool is_open = is_before_close(open, lately);
      if (is_open) needs_proof_from_ = now + kTimeToSeal;
      const bool word_is_enough =
          is_open || (now < needs_proof_from_ && peers_agree(lately, vouches(), Among::kAllRelays));
      const std::size_t needed = is_open ? 0 : seats_for_a_proof(open, lately);  // Which searches the roster.
      if (word_is_enough || has_proof(open.progress().stage, lately.since, needed)) heard_until_ = now + lease();
      // Few stalls have a quorum that could answer, so one is called only if it is in sight, as when a seal is slow.
      const std::size_t quorum = open.context().thresholds.quorum();
      seeks_proof_ = !is_open && needed <= open.context().keys.size() &&
                     (needed < quorum || peers_.quorum_says(vouches(), lately.since));
    } else if (is_in_doubt && heeds_draws() && !peers_.are_ahead()) {
      peers_.canvass(vouches());
    }
  }
  open_until_ = has_heard_of_epoch_ && entered_on_time_ ? close : SteadyTime{};
  outbox_.due(std::max(heard_until_, open_until_));
  if (is_in_doubt && (!seems_level_ || seeks_proof_ || close > now)) peers_.call_roll();
  if (is_in_doubt && seems_level_ && seeks_proof_) peers_.roll_call().call_linked_seats();
}

}  // namespace driftway
