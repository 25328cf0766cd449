#include "protocol/epoch/promises.h"

#include "log/restarting.h"
#include "protocol/epoch/held_tickets.h"
#include "protocol/epoch/topics.h"

namespace driftway {
namespace {

// So that one record can neither use up the numbers, nor silence its endorsers for long if it fails.
constexpr std::uint32_t kMostTermsSkipped = 32;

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

Bitmap Promises::speakers() const {
  Bitmap speaking;
  if (own_.empty() || context_.epoch() == Epoch{0} || !is_head()) return speaking;
  const Electorate& electorate = context_.electorate;
  const std::set<PublicKey> now = keys_held_in(local_, context_.epoch());
  const std::set<PublicKey> before = keys_held_in(local_, local_.gaps.before(context_.epoch()));
  for (const auto& [place, secret] : own_) {
    const PublicKey& key = secret->public_key();
    if (electorate.current.has(place) && !now.contains(key)) continue;
    if (electorate.former.has(place) && !before.contains(key)) continue;
    speaking.add(place);
  }
  return speaking;
}

Bitmap Promises::pledgers() const { return context_.epoch() < local_.floor() ? Bitmap{} : speakers(); }

void Promises::on_item(Topic topic, const Part& item) {
  if (topic != kPledges && (topic != kReports || !Report::head_of(item.bytes).pledges)) return;
  pledged_.add(item.slot);
  has_new_pledges_ = true;
}

// In a calm epoch the reports are a quorum well before the close, and nothing is sent. But colluders may have shown
// their pledges to this node alone, and others may hold a second store's report in place of this one's.
void Promises::advance(bool is_closed) {
  if (!context_.takes_attendance()) return;
  if (!passes_gate_ && std::exchange(has_new_pledges_, false)) passes_gate_ = context_.electorate.is_quorum(pledged_);
  const Timeouts& timeouts = outbox_.timeouts;
  if (is_closed && !closed_at_) closed_at_ = outbox_.now.steady;
  const auto is_needed = [&] {
    return passes_gate_ ? has_waited(timeouts.overdue)
                        : is_closed || cutoff_.is_out_of_reach() ||
                              outbox_.due(cutoff_.expected_close() - timeouts.report_slack / 2);
  };
  const auto is_behind = [this] { return peers_.newest_heard() > context_.epoch(); };
  if (!has_pledged_the_rest_ && is_needed() && !is_behind()) {
    has_pledged_the_rest_ = true;
    send_bare_pledges(pledged_);
  }
  if (!has_pledged_again_ && has_waited(timeouts.long_overdue) && !is_behind()) {
    has_pledged_again_ = true;
    send_bare_pledges(pool_.held(kPledges));
  }
}

void Promises::send_bare_pledges(const Bitmap& except) {
  std::vector<Part> pledges;
  for (const std::uint32_t place : (pledgers() - except).members()) {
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
  require(!speakers().empty(), "no relay of this node is a regular whose tickets its store holds");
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

}  // namespace driftway
