#include "client/client.h"

#include <set>

#include "client/visit.h"
#include "log/genesis.h"

namespace driftway::client {
namespace {

constexpr std::chrono::minutes kClockSlack{10};
constexpr std::size_t kMostRemembered = 2048;  // Over five years of committees, by default.

// Rounds first, so that no time in a damaged file can overflow.
std::int64_t minutes_between(WallTime earlier, WallTime later) {
  return later.time_since_epoch() / std::chrono::minutes{1} - earlier.time_since_epoch() / std::chrono::minutes{1};
}

// Appends those of `more` that are in neither list, while there is room.
template <typename Value>
void add_new(std::vector<Value>& list, const std::vector<Value>& more, const std::vector<Value>& other = {}) {
  std::set<Value> known(list.begin(), list.end());
  known.insert(other.begin(), other.end());
  for (const Value& each : more) {
    if (list.size() < kMostRemembered && known.insert(each).second) list.push_back(each);
  }
}

Failure no_verdict() { return {Cause::kNoVerdict, "no source has given a verdict that passes the checks"}; }

Digest checksum(ByteView state) { return hash_bytes("saved state", state); }

// A static mirror ignores a query, so it has the pages as files. Each is named for its first term. Empty if it has
// none.
std::vector<Handover> copied_page_with(const Checkpoint& checkpoint, const Source& source) {
  const std::uint64_t epochs_a_page = std::uint64_t{kHandoversAPage} * checkpoint.term_epochs;
  try {
    return handovers_at(
        source, fmt::format("/v1/handovers-from/{}", checkpoint.term_start.value / epochs_a_page * epochs_a_page));
  } catch (const Error&) {
    return {};
  }
}

// The source's index is only a hint, and one that has none has seen no restart.
std::optional<Gap> restart_towards(Epoch epoch, const Checkpoint& checkpoint, const Source& source) try {
  for (const Gaps gaps = gaps_at(source, kRestartsPath); const Gap& gap : gaps.all) {
    const Epoch first = gap.record.first_epoch();
    if (first > checkpoint.term_start && first <= epoch && checkpoint.may_restart_from(gap.record.base)) return gap;
  }
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

Seconds Snapshot::expired_for(WallTime now) const {
  return now > statement.valid_until ? std::chrono::ceil<Seconds>(now - statement.valid_until) : Seconds{};
}

Client::Client(Checkpoint checkpoint, Pins pins)
    : additions_{.pins = std::move(pins)}, memory_{.checkpoint = std::move(checkpoint)} {
  memory_.checkpoint.check();
  additions_.pins.check();
}

Client Client::open(const ByteView file) {
  const auto begins_as = [](ByteView bytes, const auto& blank) {
    return text_of(bytes).starts_with({blank.magic.data(), blank.magic.size()});
  };
  require(!begins_as(file, SignedCheckpoint()), "it is a signed checkpoint, which only serves to renew another");
  const bool has_additions = begins_as(file, Additions());
  const auto additions = has_additions ? Reader(file).get<Additions>() : Additions();
  const ByteView bytes = file.subspan(has_additions ? encode(additions).size() : 0);
  const bool is_genesis = !has_additions && !begins_as(bytes, Memory());
  require(
      Reader(bytes.subspan(is_genesis ? 0 : std::min(bytes.size(), Memory().magic.size()))).get<std::uint8_t>() != 1,
      "it is of format 1, whose networks have moved by a relaunch. Remove it, and start again from a checkpoint of "
      "the new network");
  if (is_genesis) return Client(Checkpoint::of(decode<Genesis>(bytes)));
  require(begins_as(bytes, Memory()), "it is damaged");
  Reader reader(bytes);
  auto memory = reader.get<Memory>();
  Client client(std::move(memory.checkpoint), additions.pins);
  client.additions_ = additions;
  client.memory_.held = std::move(memory.held);
  // A checkpoint file ends here, and so does a state that is older than checksums.
  if (const std::size_t left = bytes.size() - encode(client.memory_).size(); left != 0) {
    client.past_ = reader.get<Past>();
    if (left > encode(client.past_, Digest{}).size()) client.from_future_ = reader.get<Statement>();
    const auto sum = reader.get<Digest>();
    reader.finish();
    require(sum == checksum(file.first(file.size() - sum.bytes.size())), "it is damaged");
    for (const MirrorAddress& mirror : client.past_.mirrors) require(mirror.addresses.families() != 0, "it is damaged");
  }
  if (const std::optional<Held>& held = client.memory_.held) {
    const Checkpoint& checkpoint = client.checkpoint();
    const Epoch epoch = held->statement.epoch;
    require(verdict_hash(held->table) == held->statement.table && checkpoint.serves(epoch), "its verdict is damaged");
    require(!checkpoint.serves(epoch + 1) || held->statement.next_committee == committee_hash(checkpoint.committee),
            "its committee is damaged");
  }
  client.note_former_committee();
  return client;
}

Bytes Client::saved() const {
  Writer writer;
  if (additions_ != Additions()) writer.put(additions_);
  writer.put(memory_);
  if (!memory_.held && !from_future_) return writer.take();
  writer.put(past_);
  if (from_future_ && (!memory_.held || from_future_->epoch > memory_.held->statement.epoch)) writer.put(*from_future_);
  Bytes state = writer.take();
  std::ranges::copy(checksum(state).bytes, std::back_inserter(state));
  return state;
}

std::vector<MirrorAddress> Client::known_mirrors() const {
  std::vector<MirrorAddress> known = checkpoint().mirrors;
  std::ranges::copy(past_.mirrors, std::back_inserter(known));
  return known;
}

bool Client::descends_from(const Checkpoint& start) const {
  const Digest id = start.committee_id();
  return id == checkpoint().committee_id() || std::ranges::find(past_.committees, id) != past_.committees.end();
}

void Client::remember(const Past& more) {
  add_new(past_.mirrors, more.mirrors, checkpoint().mirrors);
  add_new(past_.committees, more.committees);
  note_former_committee();
}

// A term's first verdict may be an orphan's. Whoever goes on from this checkpoint then needs the committee before.
void Client::note_former_committee() {
  const bool may_be_orphan = memory_.held && memory_.held->statement.epoch == checkpoint().term_start;
  if (may_be_orphan && !past_.committees.empty()) memory_.checkpoint.trail.former = past_.committees.front();
}

bool Client::remember_mirrors(const std::vector<MirrorAddress>& mirrors) {
  const std::size_t before = past_.mirrors.size();
  remember({.mirrors = mirrors});
  return past_.mirrors.size() > before;
}

// It claims no descent from the old committee, since only this client's pins say so.
void Client::renew(Checkpoint vouched, WallTime now) {
  require(vouched.network == checkpoint().network, "it is of another network");
  require(vouched.term_start >= checkpoint().term_start, "it is older than the one held");
  require(!vouched.is_too_old(now), "it is too old to trust");
  if (vouched.in_office_at > now + kClockSlack) {
    throw Failure(Cause::kWrongClock, "it is dated after the time on this clock, which must be wrong");
  }
  Client renewed(std::move(vouched), pins());
  renewed.grace_ = grace_;
  renewed.remember_mirrors(known_mirrors());
  *this = std::move(renewed);
}

void Client::resume(Client saved, WallTime now) {
  const Checkpoint& theirs = saved.checkpoint();
  if (theirs.network != checkpoint().network) throw Error("the state and the checkpoint are from different networks");
  const bool is_same_term = theirs.term_start == checkpoint().term_start;
  if (is_same_term && theirs.committee_id() != checkpoint().committee_id()) {
    throw Error("the state and the checkpoint name different committees for epoch {}", theirs.term_start.value);
  }
  // Only a restart leaves a gap in its past, so if that reaches back to this term it must have this committee.
  const bool is_later = theirs.term_start > checkpoint().term_start;
  const std::size_t terms_later = (theirs.term_start.value - checkpoint().term_start.value) / theirs.term_epochs;
  const bool has_skipped = saved.restarted_at() > checkpoint().term_start;  // The checkpoint may name an orphan's.
  if (is_later && !has_skipped && terms_later <= saved.past_.committees.size() && !saved.descends_from(checkpoint())) {
    throw Error("the state stems from another committee than the checkpoint's, so one of them is forged");
  }
  const auto rank = [&](const Client& client) {
    const Statement* held = client.statement();
    return std::tuple(is_same_term || !client.checkpoint().is_too_old(now), client.checkpoint().term_start,
                      held != nullptr, held != nullptr ? held->epoch : Epoch{}, client.checkpoint().in_office_at);
  };
  saved.additions_.pins = pins();
  saved.grace_ = grace_;
  if (rank(saved) > rank(*this)) std::swap(*this, saved);
  if (saved.from_future_ && descends_from(saved.checkpoint())) note_sealed(*saved.from_future_, now);
  const std::vector<MirrorAddress> their_mirrors = saved.known_mirrors();
  memory_.checkpoint.mirrors = with_second_addresses(checkpoint().mirrors, their_mirrors);
  remember({.mirrors = their_mirrors});
  if (!is_same_term) return;
  memory_.checkpoint.in_office_at = std::max(checkpoint().in_office_at, saved.checkpoint().in_office_at);
  remember({.committees = saved.past_.committees});
  additions_.restarted_at = std::max(restarted_at(), saved.restarted_at());  // It explains a gap among those.
}

void Client::refresh(const Source& source, WallTime now, Approach approach, const Proven& proven) {
  memory_.checkpoint.check_age(now);
  Visit visit(*this, source, now, proven);
  std::optional<Held> taken = visit.take_latest(approach);
  if (!taken) return client::check_is_valid(*statement(), now, grace_);
  Checkpoint checkpoint = visit.checkpoint();
  const std::vector<Digest>& passed = visit.passed();
  const Trail trail = std::exchange(checkpoint.trail, {});
  if (!trail.restarts.empty()) additions_.restarted_at = trail.restarts.back().first_epoch;
  std::vector<MirrorAddress> named = mirrors_of(decode<Verdict>(taken->table));
  if (!named.empty()) checkpoint.mirrors = with_second_addresses(std::move(named), known_mirrors());

  const Past just_now{std::exchange(memory_.checkpoint, std::move(checkpoint)).mirrors,
                      {passed.rbegin(), passed.rend()}};
  memory_.held = std::move(taken);
  const Past earlier = std::exchange(past_, {});
  remember(just_now);
  remember(earlier);
}

void Client::note_sealed(const Statement& checked, WallTime now) {
  if (is_in_future(checked, now) && (!from_future_ || checked.epoch > from_future_->epoch)) from_future_ = checked;
}

// A later verdict that was on time shows that the clocks at fault were the committee's.
bool Client::has_slow_clock(WallTime now) const {
  return from_future_ && is_in_future(*from_future_, now) &&
         (!memory_.held || from_future_->epoch > memory_.held->statement.epoch);
}

// No time in a damaged file can make this overflow.
WallTime Client::successor_due() const {
  return std::min(statement()->closed_at, WallTime::max() - 2 * kLongestTrust) + checkpoint().epoch_length;
}

bool Client::is_valid(WallTime now) const {
  return memory_.held && client::is_valid(memory_.held->statement, now, grace_) && !has_slow_clock(now);
}

bool Client::is_current(WallTime now) const { return is_valid(now) && now < successor_due(); }

Verdict Client::table() const {
  if (!memory_.held) throw no_verdict();
  return decode<Verdict>(memory_.held->table);
}

void Client::check_is_valid(WallTime now) const {
  if (from_future_ && has_slow_clock(now)) check_clock(*from_future_, now);
  if (!memory_.held) throw no_verdict();
  client::check_is_valid(memory_.held->statement, now, grace_);
}

Verdict Client::verdict(WallTime now) const {
  check_is_valid(now);
  return table();
}

std::shared_ptr<const Snapshot> Client::snapshot_of(Verdict table) const {
  return std::make_shared<const Snapshot>(
      Snapshot{std::move(table), *statement(), successor_due(), grace_, restarted_at()});
}

// A static mirror has only `latest`. A cache may keep that a moment longer or shorter than it keeps the table.
Verdict Client::full_verdict(const Source& source) const {
  if (!memory_.held) throw no_verdict();
  const Statement& held = memory_.held->statement;
  Bytes bytes = source("/v1/epochs/latest/verdict");
  if (verdict_hash(bytes) != held.verdict) bytes = source(fmt::format("/v1/epochs/{}/verdict", held.epoch.value));
  require(verdict_hash(bytes) == held.verdict, "its full verdict is not that of the table held");
  return decode<Verdict>(bytes);
}

// Only the last page is short, though a cache may have an earlier last one. More would let a source draw this out.
std::vector<Digest> follow_to(Checkpoint& checkpoint, Epoch epoch, const Source& source,
                              const Checkpoint::Leaving& leaving) {
  if (epoch < checkpoint.term_start) throw Error("epoch {} is older than the checkpoint", epoch.value);
  std::vector<Digest> passed;
  bool is_static = false;
  for (int short_pages = 0; !checkpoint.serves(epoch);) {
    std::vector<Digest> more;
    if (!is_static) {
      const std::string path = fmt::format("/v1/handovers?from={}", checkpoint.term_start.value);
      more = checkpoint.follow(handovers_at(source, path), epoch, nullptr, leaving);
      is_static = more.empty();
    }
    if (is_static) more = checkpoint.follow(copied_page_with(checkpoint, source), epoch, nullptr, leaving);
    std::ranges::copy(more, std::back_inserter(passed));
    if (checkpoint.serves(epoch) || more.size() >= kHandoversAPage || (!more.empty() && ++short_pages <= 1)) continue;
    const std::optional<Gap> gap = restart_towards(epoch, checkpoint, source);
    if (!gap) throw Error("it does not show who succeeded the committee of epoch {}", checkpoint.term_start.value);
    const RestartProof proof = restart_at(source, path_of(*gap));
    passed.push_back(checkpoint.follow(proof, gap->record.first_epoch(), leaving));
    is_static = false;
    short_pages = 0;
  }
  return passed;
}

bool is_valid(const Statement& statement, WallTime now, Milliseconds grace) {
  return now - grace <= statement.valid_until && !is_in_future(statement, now);
}

void check_is_valid(const Statement& statement, WallTime now, Milliseconds grace) {
  if (now - grace > statement.valid_until) {
    throw Failure(Cause::kExpired, "the verdict of epoch {} expired {} minutes ago", statement.epoch.value,
                  minutes_between(statement.valid_until, now));
  }
  check_clock(statement, now);
}

bool is_in_future(const Statement& statement, WallTime now) { return now + kClockSlack < statement.closed_at; }

void check_clock(const Statement& statement, WallTime now) {
  if (!is_in_future(statement, now)) return;
  throw Failure(Cause::kWrongClock, "epoch {} closed {} minutes after the time on this clock, which must be wrong",
                statement.epoch.value, minutes_between(now, statement.closed_at));
}

}  // namespace driftway::client
