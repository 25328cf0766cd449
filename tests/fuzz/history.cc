#include "tests/fuzz/history.h"

#include <deque>

#include "log/piece_range.h"
#include "protocol/common/outbox.h"
#include "protocol/revival.h"
#include "tests/fuzz/target.h"

namespace driftway::fuzz {
namespace {

constexpr std::uint32_t kNodes = History::kNodes;
constexpr std::uint32_t kFounders = kNodes - 1;  // The last one joins.
constexpr std::uint32_t kRelaysAfterTheWave = kReportsInAPiece + 2;
constexpr Seconds kEpochLength{8};
constexpr Milliseconds kLinkDelay{100};
constexpr std::size_t kMostRemembered = 64;

// The schedule and the verdict would otherwise take most of each replay.
template <typename Result, typename... Arguments>
auto remembering(const std::function<Result(const AuditParameters&, Arguments...)>& rule) {
  return [rule, results = std::map<Digest, Result>()](const AuditParameters& parameters, Arguments... rest) mutable {
    const Digest key = hash_of("fuzz-rule", rest...);
    if (const auto found = results.find(key); found != results.end()) return found->second;
    Result result = rule(parameters, rest...);
    if (results.size() < kMostRemembered) results.emplace(key, result);
    return result;
  };
}

ProbeResults results_of(const ProbePlan& plan) {
  ProbeResults results{plan.epoch};
  for (const ProbeTask& task : plan.tasks) {
    results.relays.push_back({task.relay, std::vector(task.partners.size(), RoundTrip::of(Microseconds{900}))});
  }
  return results;
}

// In epoch 1 the first proposal is lost, and half of the nodes must get certificates for want of the votes.
bool is_lost(std::uint32_t receiver, const Event& event) {
  const auto* received = std::get_if<Received>(&event);
  if (received == nullptr) return false;
  const auto message = decode<Message>(received->message);
  const auto* items = std::get_if<Items>(&message);
  if (items == nullptr || items->epoch != Epoch{1}) return false;
  const Kind kind = items->topic.kind;
  return (kind == Kind::kProposal && items->parts.at(0).slot == 0) ||
         ((kind == Kind::kNotarizeVote || kind == Kind::kNullifyVote) && receiver < kNodes / 2);
}

// A quarter of them, so that the receiver's own list is still long.
void lose_changes(Bytes& bytes) {
  auto message = decode<Message>(bytes);
  auto* items = std::get_if<Items>(&message);
  if (items == nullptr || items->topic.kind != Kind::kChange) return;
  std::erase_if(items->parts, [](const Part& part) { return part.slot % 4 == 0; });
  bytes = encode(message);
}

// The wave's last relay signs another report for each node, so members must fetch the proposal's pieces.
void double_a_report(const History& history, std::uint32_t receiver, Bytes& bytes) {
  auto message = decode<Message>(bytes);
  auto* items = std::get_if<Items>(&message);
  if (items == nullptr || items->topic.kind != Kind::kReport) return;
  const auto part = std::ranges::find(items->parts, kRelaysAfterTheWave - 1, &Part::slot);
  if (part == items->parts.end()) return;
  auto report = body_of<Report>(part->bytes);
  report.round_trips.at(0) = RoundTrip::of(Microseconds{2000} * (receiver + 1));
  const Scope scope{history.network->id, Purpose::kReport, report.epoch};
  part->bytes = encode(Signed<Report>::by(testing::key_of(part->slot), scope, report));
  bytes = encode(message);
}

// Carries the nodes' messages, and records what each node is given.
class Recorder {
 public:
  explicit Recorder(History& history)
      : history_(history), now_{history.network->genesis.first_close - kEpochLength / 2, SteadyTime{Seconds{1}}} {}

  void start(std::uint32_t relay, std::optional<Origin> fresh_store = {}) {
    stop(relay);
    Node& node = nodes_[relay];
    Life life{relay, {}, hash_of("fuzz-entropy", history_.lives.size())};
    if (behind_the_wave_) life.wave_directory = relay == behind_the_wave_ ? 1 : 0;
    if (fresh_store) {
      life.store.commit(prepare_store(*history_.network, life.store, *fresh_store, life.entropy));
    } else {
      life.store = node.store;
    }
    if (relay == 0) history_.log.values.insert(life.store.values.begin(), life.store.values.end());
    node.host.emplace(history_, life);
    node.life = history_.lives.size();
    history_.lives.push_back(std::move(life));
    give(relay, Tick{});
  }

  void stop(std::uint32_t relay) {
    Node& node = nodes_[relay];
    if (node.host) node.store = node.host->store();
    node.host.reset();
    std::erase_if(travelling_, [&](const auto& delivery) { return delivery.first == relay; });
    for (std::uint64_t link = 0; link < owners_.size(); ++link) {
      if (owners_[link] == relay) close({link});
    }
  }

  // Two seats stop, the others endorse, and one of the two returns.
  void replace_committee() {
    const MemoryArchive& store = nodes_[0].host->store();
    const State state = store.load<State>(Table::kState, store.load<Head>(Table::kHead)->epoch).value();
    Bitmap alive = testing::first_slots(kFounders);
    std::uint32_t last_stopped = 0;
    for (std::uint32_t relay = 1; alive.count() + 2 > kFounders; ++relay) {
      if (std::ranges::count(state.committee, testing::key_of(relay).public_key(), &Entry::key) == 0) continue;
      stop(last_stopped = relay);
      alive.remove(relay);
    }
    run_for(kEpochLength);
    const RestartRecord record = propose_restart(store, history_.network->genesis, alive, {});
    for (const std::uint32_t relay : alive.members()) give(relay, Endorse{record});
    run_for(kEpochLength / 2);
    start(last_stopped);
    run_for(2 * kEpochLength);
  }

  void let_a_wave_join() {
    const NodeView view = nodes_[0].host->view();
    const Context& context = *view.context.lock();
    behind_the_wave_ = context.relay_with(context.keys[view.leader.value]).value().value;
    for (int epoch = 0; epoch < 3; ++epoch) {
      for (std::uint32_t relay = 0; relay < kNodes; ++relay) start(relay);
      run_for(kEpochLength);
    }
  }

  void run_for(Milliseconds time) {
    for (; time > Milliseconds{}; time -= kLinkDelay) {
      now_ = {now_.wall + kLinkDelay, now_.steady + kLinkDelay};
      for (auto& [relay, event] : std::exchange(travelling_, {})) give(relay, std::move(event));
      for (std::uint32_t relay = 0; relay < kNodes; ++relay) {
        if (nodes_[relay].wake_at <= now_.steady) give(relay, Tick{});
      }
    }
  }

 private:
  struct Node {
    std::optional<Host> host;
    MemoryArchive store;  // While it is stopped.
    std::size_t life = 0;
    SteadyTime wake_at;
  };

  void give(std::uint32_t relay, Event event) {
    Node& node = nodes_[relay];
    if (!node.host || is_lost(relay, event)) return;
    if (auto* received = std::get_if<Received>(&event)) {
      double_a_report(history_, relay, received->message);
      const bool is_behind = relay == behind_the_wave_ && !node.host->view().counters.contains("blocks_drafted");
      if (is_behind) lose_changes(received->message);
    }
    const TimedEvent& timed = history_.lives[node.life].events.emplace_back(TimedEvent{now_, std::move(event)});
    for (const Effects& effects : node.host->step(timed)) {
      for (const Write& write : effects.writes) {
        if (relay == 0 && write.value) history_.log.values[write.key] = *write.value;
      }
      for (const Send& send : effects.sends) tell_far_end<Received>(send.link, *send.message);
      for (const LinkId link : effects.closes) close(link);
      for (const Endpoint& endpoint : effects.dials) dial(relay, endpoint);
      node.wake_at = effects.wake_at;
    }
  }

  void dial(std::uint32_t from, const Endpoint& endpoint) {
    const std::uint32_t to = std::min<std::uint32_t>(std::get<Ipv4>(endpoint.ip).bytes.back(), kNodes) - 1;
    // Nodes 0 and 1 cannot link, nor 2 and 3, so they call each other through the others.
    const bool are_apart = (from ^ to) == 1 && to < 4 && !behind_the_wave_;
    if (!nodes_[to].host || are_apart) return void(travelling_.emplace_back(from, DialFailed{endpoint}));
    travelling_.emplace_back(from, LinkOpened{{owners_.size()}, endpoint});
    travelling_.emplace_back(to, LinkOpened{{owners_.size() + 1}});
    owners_.insert(owners_.end(), {from, to});
  }

  void close(LinkId link) {
    tell_far_end<LinkClosed>(link);
    owners_[link.value] = owners_[link.value ^ 1] = std::nullopt;
  }

  template <typename Kind, typename... Rest>
  void tell_far_end(LinkId link, const Rest&... rest) {
    const LinkId far_end{link.value ^ 1};
    if (owners_[far_end.value]) travelling_.emplace_back(*owners_[far_end.value], Kind{far_end, rest...});
  }

  History& history_;
  Now now_;
  std::optional<std::uint32_t> behind_the_wave_;
  std::array<Node, kNodes> nodes_;
  std::vector<std::optional<std::uint32_t>> owners_;  // By link, while it is open. Its two ends are 2k and 2k + 1.
  std::vector<std::pair<std::uint32_t, Event>> travelling_;
};

std::shared_ptr<const Directory> directory_of(std::uint32_t relays) {
  Directory directory;
  for (std::uint32_t relay = 0; relay < relays; ++relay) {
    const Description description = testing::description_of(relay);
    directory.by_id[description.id] = {testing::key_of(relay).public_key(), description.addresses};
  }
  return std::make_shared<const Directory>(std::move(directory));
}

NodeSettings settings_of(const Life& life) {
  static const std::vector<HostedRelay> relays = [] {
    std::vector<HostedRelay> all;
    all.reserve(kRelaysAfterTheWave);
    for (std::uint32_t relay = 0; relay < kRelaysAfterTheWave; ++relay)
      all.push_back({testing::key_of(relay), testing::description_of(relay)});
    return all;
  }();
  NodeSettings settings{.relays = {relays[life.relay]}, .recent_epochs = 2};
  if (!life.wave_directory) return settings;
  if (life.relay == kNodes - 1) settings.relays.assign(relays.begin() + life.relay, relays.end());
  settings.collectors = 1;
  return settings;
}

History record() {
  Genesis genesis = testing::small_genesis(kFounders, 4);
  genesis.epoch_length = kEpochLength;
  genesis.most_changes = kRelaysAfterTheWave;
  RuleBook rules = RuleBook::released();
  Rules& newest = rules.versions.back();
  newest.draw_schedule = remembering(newest.draw_schedule);
  newest.judge = remembering(newest.judge);
  History history{std::make_shared<const Network>(genesis, std::move(rules))};
  for (std::uint32_t relay = 0; relay < kRelaysAfterTheWave; ++relay) {
    const SecretKey key = testing::key_of(relay);
    history.keys.emplace(key.public_key(), key);
  }
  history.directory = directory_of(kNodes);
  history.wave_directories = {directory_of(kRelaysAfterTheWave), directory_of(kRelaysAfterTheWave - 40)};

  // Each period starts half an epoch before a close.
  Recorder recorder(history);
  const auto restart_and_run = [&](std::initializer_list<std::uint32_t> relays) {
    for (const std::uint32_t relay : relays) recorder.start(relay);
    recorder.run_for(kEpochLength);
  };
  for (std::uint32_t relay = 0; relay < kNodes; ++relay) recorder.start(relay, Origin::kNew);
  recorder.run_for(kEpochLength);
  restart_and_run({0, 1, 2, 3, 4, 5});
  recorder.stop(4);
  for (int epoch = 0; epoch < 4; ++epoch) restart_and_run({0, 1, 2, 3, 5});
  restart_and_run({4});
  recorder.stop(4);
  recorder.start(4, Origin::kRecovered);
  restart_and_run({});

  restart_and_run({});
  recorder.replace_committee();
  recorder.let_a_wave_join();

  for (const auto& [key, value] : history.log.values) {
    if (key.table == Table::kState) history.contexts.try_emplace(key.epoch, history.network, decode<State>(value));
  }
  return history;
}

}  // namespace

const History& History::get() {
  static const History history = record();
  return history;
}

const Context& History::context(Epoch epoch) const {
  require(contexts.contains(epoch), "the history has no such epoch");
  return contexts.at(epoch);
}

Host::Host(const History& history, const Life& life)
    : store_(life.store),
      protocol_(make_protocol(
          history.network, settings_of(life),
          life.wave_directory ? history.wave_directories.at(*life.wave_directory) : history.directory, store_,
          life.entropy, [random = Random(life.entropy, "fresh")]() mutable { return random.digest(); })) {}

std::vector<Effects> Host::step(const TimedEvent& event, std::vector<Job>* held) {
  std::vector<Effects> all;
  for (std::deque<Event> due{event.event}; !due.empty(); due.pop_front()) {
    const Effects& effects = all.emplace_back(protocol_->step(event.now, std::move(due.front())));
    store_.commit(effects.writes);
    for (const Send& send : effects.sends)
      expect(send.message->size() <= kLargestMessageBytes, "a message is too long");
    for (const std::string& warning : effects.warnings) {
      expect(!warning.contains(kMetADefect) && !warning.contains(kStartedAfresh), warning.c_str());
    }
    for (const Job& job : effects.jobs) held != nullptr ? held->push_back(job) : void(due.emplace_back(job()));
    if (effects.probe_plan) due.emplace_back(results_of(*effects.probe_plan));
  }
  return all;
}

}  // namespace driftway::fuzz
