#include "watch/watcher.h"

#include <fmt/ranges.h>

#include "files/relay_name.h"
#include "files/utc_time.h"

namespace driftway::watch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Condition, status, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Watcher::Owed, message, channels, overtaken_on)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Watcher::Memory, format, network, epoch, closed_at_ms, fresh_until_ms, lacks_verdict,
                                   relays, waiting, owed)

namespace {

constexpr std::size_t kMessageIdDigits = 20;
constexpr const char* kPassedOverField = "passed_over_since_ms";  // Release 0.4.0 did not save it.
constexpr std::chrono::minutes kLongestWaitForSuccessor{5};
constexpr Milliseconds kPassedOverForLong = std::chrono::days{1};

const Finding* finding_in(const Verdict& verdict, const std::string& name) {
  for (const std::string& id : ids_meant_by(name)) {
    const auto row = std::ranges::lower_bound(verdict.relays, id, {}, &Audited::id);
    if (row != verdict.relays.end() && row->id == id) return &verdict.findings[row - verdict.relays.begin()];
  }
  return nullptr;
}

Condition condition_in(const Verdict& verdict, const std::string& id) {
  const Finding* finding = finding_in(verdict, id);
  if (finding == nullptr) return {"not-enrolled", "not-enrolled"};
  return {std::string(to_string(finding->status)), std::string(to_string(finding->reason))};
}

std::string event_towards(const Condition& condition) { return condition.status == "verified" ? kRegained : kLost; }

// A failure's own text quotes mirrors, and a stranger's words have no place in an operator's mail or chat.
std::string_view advice_on(client::Cause cause) {
  if (cause == client::Cause::kCheckpointTooOld) return "The checkpoint is over 30 days old: give watch a newer one.";
  if (cause == client::Cause::kWrongClock) return "The clock of the machine that runs watch seems to be wrong.";
  if (cause == client::Cause::kBadFile) return "A file of watch's cannot be read or written.";
  return "Either the network has stalled, or the machine that runs watch cannot reach a mirror.";
}

}  // namespace

Watcher::Watcher(Settings settings, std::string_view saved) : settings_(std::move(settings)) {
  try {
    if (!saved.empty()) {
      const auto fields = nlohmann::json::parse(saved);
      fields.get_to(memory_);
      memory_.passed_over_since_ms = fields.value(kPassedOverField, memory_.passed_over_since_ms);
    }
  } catch (const nlohmann::json::exception&) {
    throw Invalid("it is damaged, or is not a state of watch");
  }
  require(memory_.format == Memory{}.format, "a later release wrote it");
  std::erase_if(memory_.relays, [&](const auto& each) { return !settings_.relays.contains(each.first); });
  std::erase_if(memory_.waiting, [&](const Change& each) { return !memory_.relays.contains(each.id); });
}

std::string Watcher::saved() const {
  nlohmann::json fields = memory_;
  fields[kPassedOverField] = memory_.passed_over_since_ms;
  return fields.dump() + "\n";
}

// A relay is expected to be verified, so one that is new to the watch and is not makes a change, which is due at once.
// So are the changes of a machine whose relays now all stand alike, unless it has just lost them for several reasons.
std::vector<Change> Watcher::note_changes(const Verdict& verdict, bool is_news, bool is_past,
                                          std::set<std::string>& due_machines) {
  const std::string closed_at = utc_text(verdict.closed_at);
  std::vector<Change> changes;
  std::map<std::string, std::set<std::string>> events_by_machine;
  std::map<std::string, std::set<std::string>> reasons_by_machine;
  for (const auto& [id, machine] : settings_.relays) {
    if (is_past && !memory_.relays.contains(id)) continue;
    const Condition present = condition_in(verdict, id);
    const std::string event = event_towards(present);
    events_by_machine[machine].insert(event);
    const auto [known, is_new] = memory_.relays.try_emplace(id, Condition{.status = "verified"});
    if (event_towards(std::exchange(known->second, present)) == event) continue;
    changes.push_back({id, machine, event, present.status, present.reason, verdict.epoch.value, closed_at});
    if (event == kLost) reasons_by_machine[machine].insert(present.reason);
    if (is_new) due_machines.insert(machine);
  }
  for (const auto& [machine, events] : events_by_machine) {
    const bool are_alike = is_news && events.size() == 1 && reasons_by_machine[machine].size() <= 1;
    if (are_alike || settings_.tells_at_once) due_machines.insert(machine);
  }
  return changes;
}

void Watcher::infer_changes_before(const Verdict& verdict, WallTime now) {
  const std::string closed_at = utc_text(verdict.closed_at);
  std::vector<Change> returns;
  for (auto& [id, known] : memory_.relays) {
    const Finding* finding = finding_in(verdict, id);
    if (finding == nullptr || finding->since <= Epoch{memory_.epoch}) continue;
    const std::string& machine = settings_.relays.at(id);
    const std::uint32_t since = finding->since->value;
    if (known.status == "verified" && since > memory_.epoch + 1) {
      known = {"unverified", kMissed};
      memory_.waiting.push_back({id, machine, kLost, known.status, kMissed, since - 1, closed_at});
    }
    if (known.status != "verified" && since < verdict.epoch.value) {
      known = {"verified", kMissed};
      returns.push_back({id, machine, kRegained, known.status, kMissed, since, closed_at});
    }
  }
  post_changes(std::exchange(memory_.waiting, std::move(returns)), now);
}

void Watcher::see(const Verdict& verdict, WallTime fresh_until, WallTime now, bool is_past) {
  const bool is_new_network = memory_.network != to_hex(verdict.network);  // Its epochs count from 0 again.
  if (!verdict.complete || (!is_new_network && verdict.epoch.value < memory_.epoch)) return;
  std::set<std::string> due_machines;
  const bool is_news = is_new_network || verdict.epoch.value > memory_.epoch;
  if (is_news) {
    for (const Change& change : memory_.waiting) due_machines.insert(change.machine);
  }
  memory_.network = to_hex(verdict.network);
  memory_.epoch = verdict.epoch.value;
  memory_.closed_at_ms = verdict.closed_at.time_since_epoch().count();
  memory_.fresh_until_ms = fresh_until.time_since_epoch().count();

  std::ranges::move(note_changes(verdict, is_news, is_past, due_machines), std::back_inserter(memory_.waiting));
  std::vector<Change> due;
  for (Change& change : std::exchange(memory_.waiting, {})) {
    // The reason in a whole epoch is the better one: a machine that died midway is first only inconclusive.
    const Condition& present = memory_.relays.at(change.id);
    if (event_towards(present) == change.event && present.reason != change.reason && change.reason != kMissed) {
      change = {change.id,
                change.machine,
                change.event,
                present.status,
                present.reason,
                verdict.epoch.value,
                utc_text(verdict.closed_at)};
    }
    (due_machines.contains(change.machine) ? due : memory_.waiting).push_back(change);
  }
  // The end of a gap is told before what it hid.
  if (now < fresh_until && std::exchange(memory_.lacks_verdict, false)) post(kVerdictAgain, now, newest_in_words());
  post_changes(std::move(due), now);
}

void Watcher::see_passed_over(const std::set<std::string>& ids, WallTime now) {
  std::erase_if(memory_.passed_over_since_ms, [&](const auto& each) { return !ids.contains(each.first); });
  std::vector<std::string_view> due;
  for (const std::string& id : ids) {
    std::int64_t& since = memory_.passed_over_since_ms.try_emplace(id, memory_.closed_at_ms).first->second;
    if (since > memory_.closed_at_ms - kPassedOverForLong.count()) continue;
    since = INT64_MAX;
    due.emplace_back(id);
  }
  if (due.empty()) return;
  post(kNotOffered, now,
       fmt::format("For a day, clients who ask for their country have not been offered {} of your relays, since others "
                   "there have stronger evidence:\n  {:?}\nFor what they lack, run: driftway-audit explain RELAY "
                   "--checkpoint FILE",
                   due.size(), fmt::join(std::span(due).first(std::min(due.size(), kMostIdsInText)), ", ")));
}

std::string Watcher::newest_in_words() const {
  if (memory_.network.empty()) return "There has been none yet.";
  return fmt::format("The newest is of epoch {}, which closed at {}.", memory_.epoch,
                     utc_text(WallTime{Milliseconds{memory_.closed_at_ms}}));
}

bool Watcher::has_gone_stale(WallTime now) const {
  return !memory_.lacks_verdict && now >= WallTime{Milliseconds{memory_.fresh_until_ms}};
}

void Watcher::check_successor(WallTime due, WallTime now) {
  if (now - kLongestWaitForSuccessor >= due) post_changes(std::exchange(memory_.waiting, {}), now);
}

// By a clock that is behind, the last verdict would stay fresh for as long as every later one is refused.
void Watcher::check_freshness(client::Cause cause, WallTime now) {
  if (!has_gone_stale(cause == client::Cause::kWrongClock ? WallTime::max() : now)) return;
  memory_.lacks_verdict = true;
  post_changes(std::exchange(memory_.waiting, {}), now);  // The verdict that they wait for is not coming.
  post(kNoVerdict, now,
       fmt::format("{} Until another comes, watch cannot tell how the relays are doing.\n{} Its log has the details.",
                   newest_in_words(), advice_on(cause)));
}

void Watcher::test(WallTime now) { post(kTest, now, "Messages about your relays will come this way."); }

void Watcher::tell_of_lost_record(WallTime now) {
  post(
      kForgot, now,
      "Its file watch.json could not be read, so it starts afresh, and will name each relay that is not verified now.\n"
      "Messages that it still owed are lost, as are changes that ended meanwhile. Its log has the details.");
}

void Watcher::post_changes(std::vector<Change> changes, WallTime now) {
  const bool has_loss = std::ranges::count(changes, std::string_view(kLost), &Change::event) != 0;
  if (!changes.empty()) post(has_loss ? kLost : kRegained, now, "", std::move(changes));
}

// A change that could not be saved keeps its id when it is found again. But without a record, only the time tells one
// lack of a verdict from the next.
void Watcher::post(std::string event, WallTime now, std::string note, std::vector<Change> changes) {
  Message message{.event = std::move(event), .epoch = memory_.epoch, .relays = std::move(changes)};
  const std::int64_t made_at = message.relays.empty() ? now.time_since_epoch().count() : 0;
  const std::string named = fmt::format("{} {} {} {}", made_at, memory_.network, settings_.relays, message.csv());
  message.id = to_hex(hash_bytes("watch message", bytes_of(named))).substr(0, kMessageIdDigits);
  message.time = utc_text(now);
  message.note = std::move(note);
  memory_.owed.push_back({std::move(message), settings_.channels});
}

std::vector<const Watcher::Owed*> Watcher::owed_to(const std::string& channel) const {
  std::vector<const Owed*> owed;
  for (const Owed& each : memory_.owed) {
    if (each.channels.contains(channel)) owed.push_back(&each);
  }
  return owed;
}

void Watcher::delivered(const std::string& channel, const std::string& id) {
  for (Owed& each : memory_.owed) {
    if (each.message.id == id && each.channels.erase(channel) != 0) break;
    if (each.channels.contains(channel)) each.overtaken_on.insert(channel);
  }
  std::erase_if(memory_.owed, [](const Owed& each) { return each.channels.empty(); });
}

std::size_t Watcher::undelivered() const {
  return std::ranges::count_if(memory_.owed, [&](const Owed& each) {
    return std::ranges::find_first_of(each.channels, settings_.channels) != each.channels.end();
  });
}

}  // namespace driftway::watch
