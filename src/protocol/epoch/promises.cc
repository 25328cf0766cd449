#include "protocol/epoch/promises.h"

#include "log/restarting.h"
#include "protocol/epoch/topics.h"

namespace driftway {
namespace {

// So that one record can neither use up the numbers, nor silence its endorsers for long if it fails.
constexpr std::uint32_t kMostTermsSkipped = 32;

// For each disk that was lost in the last epoch. Of the 40% that may go next, four then pledge in its place.
constexpr std::size_t kEarlyPledgesForALostDisk = 10;
constexpr std::uint32_t kEpochsWithoutExcuses = 3;  // From a record's first, which is empty.

}  // namespace

Promises::Promises(const Context& context, const Roles& roles, LocalState& local, Outbox& outbox, const Peers& peers,
                   const Pool& pool, Publisher& publisher, const Cutoff& cutoff)
    : context_(context),
      local_(local),
      outbox_(outbox),
      peers_(peers),
      pool_(pool),
      publisher_(publisher),
      cutoff_(cutoff),
      follows_a_record_(context.epoch() != Epoch{0} && !local.gaps.opened_by(context.epoch())),
      passes_gate_(!context.takes_attendance() || context.epoch() == Epoch{0}) {  // No record can precede epoch 0.
  const std::vector<PublicKey>& keys = context.electorate.keys;
  for (const auto& [relay, key] : roles.relays) {
    if (context.electorate.has(relay.value)) own_.emplace(relay.value, key);
  }
  std::map<PublicKey, std::uint32_t> departed;
  for (std::uint32_t place = context.state.roster.size(); place < keys.size(); ++place) departed[keys[place]] = place;
  for (const HostedRelay& relay : local.settings.relays) {
    if (departed.contains(relay.key.public_key())) own_.emplace(departed.at(relay.key.public_key()), &relay.key);
  }
}

// A node that knows of a later record has that as its head, though it has yet to open its epoch.
bool Promises::is_head() const {
  return local_.head.epoch == context_.epoch() && local_.gaps.newest_start() <= context_.epoch();
}

Bitmap Promises::voices_in(Epoch state) const {
  const std::set<PublicKey> held = local_.rights.keys_held_in(state);
  Bitmap voices;
  for (const auto& [place, secret] : own_) {
    if (held.contains(secret->public_key())) voices.add(place);
  }
  return voices;
}

Bitmap Promises::voices_in_both_states() const {
  const Electorate& electorate = context_.electorate;
  const Bitmap now = voices_in(context_.epoch());
  const Bitmap before = voices_in(local_.gaps.before(context_.epoch()));
  Bitmap voices = now & electorate.current;
  voices |= before & electorate.former;
  return voices - (electorate.current - now) - (electorate.former - before);
}

Bitmap Promises::speakers() const {
  if (own_.empty() || context_.epoch() == Epoch{0} || !is_head()) return {};
  return voices_in_both_states();
}

Bitmap Promises::voiceless() const {
  Bitmap places;
  for (const auto& [place, secret] : own_) places.add(place);
  return context_.takes_attendance() && context_.epoch() != Epoch{0} ? places - voices_in_both_states() : Bitmap{};
}

Bitmap Promises::signers_beside(const Bitmap& endorsers) const {
  if (!absence_) absence_ = Absence::among(context_.electorate.current, context_.state.roster);
  const Bitmap own = speakers();
  Bitmap willing = own;
  return absence_->signers_among(willing |= endorsers) & own;
}

Bitmap Promises::pledgers() const {
  const Epoch epoch = context_.epoch();
  if (own_.empty() || epoch == Epoch{0} || !is_head() || epoch < local_.floor()) return {};
  return follows_a_record_ ? voices_in_both_states()
                           : context_.electorate.former & voices_in(local_.gaps.before(epoch));
}

std::uint32_t Promises::percent_of(const Bitmap& places) const {
  const Electorate& electorate = context_.electorate;
  if (follows_a_record_) return electorate.percent_of(places);
  return electorate.former.empty() ? 0 : 100 * (places & electorate.former).count() / electorate.former.count();
}

std::uint32_t Promises::pledged_percent() const { return percent_of(last_absence_.counted_at_the_gate(pledged_)); }

bool Promises::are_enough_without(const Bitmap& relays) const {
  if (!context_.takes_attendance() || context_.epoch() == Epoch{0}) return true;
  Bitmap present = pledged_;
  present |= pool_.held(kReports);
  return percent_of(last_absence_.counted_at_the_gate(present - relays)) >= kQuorumPercent;
}

// A node that has skipped here lacks that state, and excuses nobody. No record could be endorsed under version 4.
Absence Promises::absence_in_the_last_state() const {
  const auto last = local_.load_last<State>(Table::kState, context_.epoch());
  if (!last || !last->takes_attendance()) return {};
  const auto places_of = [&](const Bitmap& relays) {
    std::set<PublicKey> keys;
    for (const std::uint32_t relay : relays.members()) keys.insert(last->roster[relay].entry.key);
    Bitmap places;
    for (const std::uint32_t place : context_.electorate.former.members()) {
      if (keys.contains(context_.electorate.keys[place])) places.add(place);
    }
    return places;
  };
  const Absence absence = Absence::among(participation_of(*last).regulars, last->roster);
  return {context_.electorate.former, places_of(absence.away), places_of(absence.excused)};
}

// A pledge that waits for its report is lost if the disk goes first. That adds up with the voices that the last epoch
// lost, so some are sent as the epoch opens. All are after a restart, until its dead can be excused.
Bitmap Promises::early_pledgers() {
  const bool is_restarted =
      !local_.gaps.all.empty() && context_.epoch() < local_.gaps.newest_start() + kEpochsWithoutExcuses;
  const std::size_t places = context_.electorate.former.count();
  const std::size_t wanted = is_restarted ? places : kEarlyPledgesForALostDisk * local_.replaced_disks;
  Bitmap early;
  if (wanted == 0) return early;
  for (const std::uint32_t place : pledgers().members()) {
    if (outbox_.random.below(places) < wanted) early.add(place);
  }
  return early;
}

void Promises::on_item(Topic topic, const Part& item) {
  if (topic != kPledges && (topic != kReports || !Report::head_of(item.bytes).pledges)) return;
  pledged_.add(item.slot);
  if (topic == kPledges && closed_at_) pledged_since_the_close_.add(item.slot);
  has_new_pledges_ = true;
}

// In a calm epoch the reports are a quorum well before the close, and nothing is sent. But colluders may have shown
// their pledges to this node alone, and others may hold a second store's report in place of this one's.
void Promises::advance(bool is_closed) {
  if (!context_.takes_attendance()) return;
  const auto count_pledges = [this] { passes_gate_ = pledged_percent() >= kQuorumPercent; };
  if (!passes_gate_ && std::exchange(has_new_pledges_, false)) count_pledges();
  const Timeouts& timeouts = outbox_.timeouts;
  if (is_closed && !closed_at_) closed_at_ = outbox_.now.steady;
  const auto is_needed = [&] {
    return passes_gate_ ? has_waited(timeouts.overdue)
                        : is_closed || cutoff_.is_out_of_reach() ||
                              outbox_.due(cutoff_.expected_close() - timeouts.report_slack / 2);
  };
  if (!has_pledged_early_ && !peers_.are_ahead()) {
    has_pledged_early_ = true;
    send_bare_pledges(early_pledgers() - pledged_);
  }
  if (!has_pledged_the_rest_ && is_needed() && !peers_.are_ahead()) {
    has_pledged_the_rest_ = true;
    send_bare_pledges(pledgers() - pledged_);
    if (!passes_gate_) {
      last_absence_ = absence_in_the_last_state();
      count_pledges();
    }
  }
  if (!has_pledged_again_ && has_waited(timeouts.long_overdue) && !peers_.are_ahead()) {
    has_pledged_again_ = true;
    send_bare_pledges(pledgers() - pool_.held(kPledges));
  }
}

void Promises::send_bare_pledges(const Bitmap& places) {
  std::vector<Part> pledges;
  for (const std::uint32_t place : places.members()) {
    pledges.push_back(publisher_.sign(key_of(place), Purpose::kPledge, place, BarePledge{}));
  }
  if (!pledges.empty()) outbox_.count("bare_pledges", pledges.size());
  publisher_.publish(kPledges, std::move(pledges));
}

void Promises::check_endorsable(const RestartRecord& record, const RestartRecord& head) const {
  require(context_.takes_attendance(), "no log can be restarted before version 5 of the rules");
  RestartRecord continued = record;
  continued.attempts.pop_back();
  require(continued == head, "the record does not continue this node's log");
  seated_by(record.attempts.back(), context_.electorate, context_.state.beacon);
  const Epoch floor = local_.floor();
  if (record.first_epoch() <= floor) {
    throw Invalid("this node has endorsed a record that begins at epoch {}, so the next must begin later", floor.value);
  }
  require(
      record.first_epoch() <= std::max(floor, context_.epoch()) + kMostTermsSkipped * context_.genesis().term_epochs,
      "the record skips too many terms");
}

Admission Promises::endorse(const RestartRecord& record) try {
  record.check(context_.genesis().term_epochs);
  const Gaps& gaps = local_.gaps;
  if (endorsed() != nullptr && *endorsed() == record) return {Admission::Kind::kPending};
  if (std::ranges::count(gaps.all, record, &Gap::record) != 0) return {Admission::Kind::kSealed};
  const Epoch reached = std::max(local_.head.epoch, gaps.newest_start());
  if (record.stalled_epoch() < reached) {
    throw Invalid("the record replaces the committee of epoch {}, but the log has gone on to epoch {}",
                  record.stalled_epoch().value, reached.value);
  }
  const std::optional<RestartRecord> head = head_record(local_.archive, gaps, context_.epoch());
  if (record.stalled_epoch() != context_.epoch() || !head) {
    return {Admission::Kind::kNotYet, fmt::format("this node has yet to reach epoch {}", record.stalled_epoch().value)};
  }
  check_endorsable(record, *head);
  asked_for_ = record;
  require(!speakers().empty(), "no relay of this node is a regular whose tickets its store holds");
  local_.last_endorsed = record;
  outbox_.store({kLastEndorsed, encode(record)});
  outbox_.commit(Urgency::kBeforeSends);
  outbox_.warn(fmt::format("epoch {}: endorsed restart {}, and pledges for no epoch before {}", context_.epoch().value,
                           to_hex(record.hash()), record.first_epoch().value));
  return {Admission::Kind::kPending};
} catch (const Invalid& cause) {
  return {Admission::Kind::kInvalid, cause.what()};
}

// An epoch has one state, and so one head.
const RestartRecord* Promises::endorsed() const {
  const std::optional<RestartRecord>& last = local_.last_endorsed;
  return last && last->stalled_epoch() == context_.epoch() && is_head() ? &*last : nullptr;
}

const RestartRecord* Promises::passed_on() const {
  if (const RestartRecord* record = endorsed()) return record;
  return asked_for_ && is_head() ? &*asked_for_ : nullptr;
}

}  // namespace driftway
