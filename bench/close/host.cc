#include "bench/close/host.h"

#include <boost/core/demangle.hpp>

#include "bench/close/shared_work.h"

namespace driftway::bench {
namespace {

constexpr Seconds kStartsSpread{3};
constexpr Seconds kPowerIsLostBeforeClose{1};
constexpr Seconds kDialTimeout{5};
constexpr Milliseconds kSyncTime{5};
constexpr Microseconds kMostJitter{20'000};
constexpr std::uint32_t kMostExtraDelayMs = 64;  // At each end. With the jitter, a trip takes 84 ms on average.
constexpr std::size_t kBurstBytes = 14'480;      // Ten segments.
constexpr double kKilobyte = 1e3;

double seconds_of(Nanoseconds time) { return std::chrono::duration<double>(time).count(); }

template <typename... Kinds>
std::vector<std::string> names_of(std::type_identity<std::variant<Kinds...>> /*variant*/) {
  const auto unqualified = [](const std::string& name) { return name.substr(name.rfind(':') + 1); };
  return {unqualified(boost::core::demangle(typeid(Kinds).name()))...};
}

std::string kind_of(const Bytes& message) {
  static const std::vector<std::string> kNames = names_of(std::type_identity<Message>());
  constexpr std::array kItems{"reports",        "dealings",       "lists",         "changes",        "nonces",
                              "proposals",      "notarize votes", "nullify votes", "finalize votes", "notarizations",
                              "nullifications", "openings",       "endorsements",  "pledges"};
  const std::string& name = kNames.at(message.front());
  if (name != "Items") return name;
  Reader reader(ByteView(message).subspan(1));
  reader.get<Epoch>();
  const auto kind = std::to_underlying(reader.get<Kind>());
  return kind < kItems.size() ? fmt::format("Items: {}", kItems.at(kind)) : fmt::format("Items: kind {}", kind);
}

// A colluder offers everything, and asks for all that an honest node would.
bool colluders_send(std::string_view kind, const Plan& plan) {
  if (kind == "ShortLists" || kind == "PackedLists" || kind == "Items: lists") return plan.colluders_list;
  constexpr std::array kOthers{"Hello", "Identify", "ProveKeys", "Progress", "Want", "CallSeats"};
  return kind.starts_with("Get") || kind.starts_with("Have") || std::ranges::count(kOthers, kind) != 0;
}

// A step's messages to one link take one write.
std::size_t links_in(const std::vector<Send>& sends) {
  std::vector<LinkId> links(sends.size());
  std::ranges::transform(sends, links.begin(), &Send::link);
  std::ranges::sort(links);
  return std::ranges::unique(links).begin() - links.begin();
}

LineSettings line_of(const Plan& plan) { return {static_cast<std::uint64_t>(plan.line_mbit * std::mega::num)}; }

}  // namespace

Host::Host(std::uint32_t number, Eve& eve, const Plan& plan, std::deque<Host>& all)
    : site(eve.sites[number]),
      eve_(eve),
      plan_(plan),
      all_(all),
      dice_{plan.seed, 'h', number},
      delay_(kLeastDelay / 2 + Milliseconds(dice_.below(kMostExtraDelayMs + 1))),
      up_{{line_of(plan), {}}},
      down_{{line_of(plan), {}}} {
  post(*this, kClose - plan.warm_up + Microseconds(dice_.below(Microseconds(kStartsSpread).count())), [this, number] {
    if (site.fate == Fate::kIsDown) return;
    const Digest entropy = hash_of("entropy", plan_.seed, number);
    protocol_ = make_protocol(eve_.context->network, site.settings, eve_.directory, *this, entropy);
    take(Tick{});
  });
  for (const Arrival& arrival : site.arrivals) post(*this, kClose + arrival.since_close, [&] { let_in(arrival); });
}

void Host::let_in(const Arrival& arrival) {
  if (const auto* report = std::get_if<Submitted>(&arrival.what)) return take(*report);
  const auto& both = std::get<std::array<Items, 2>>(arrival.what);
  const std::array messages{std::make_shared<const Bytes>(encode(Message(both[0]))),
                            std::make_shared<const Bytes>(encode(Message(both[1])))};
  for (const auto& [link, end] : ends_) send(link, messages.at(dice_.below(2)));
}

bool Host::withholds(const Bytes& message) const {
  if (site.fate == Fate::kNamesPhantoms) return kind_of(message) == "Items: changes";
  return site.fate == Fate::kColludes && now_ >= kClose && !colluders_send(kind_of(message), plan_);
}

std::optional<Bytes> Host::get(const Key& key) const {
  return site.store.get(key).or_else([&] { return eve_.log.get(key); });
}

bool Host::is_up() const {
  return protocol_ && (site.fate != Fate::kLosesPower || now_ < kClose - kPowerIsLostBeforeClose);
}

void Host::post(Host& to, FineTime time, std::function<void()> action) {
  const std::scoped_lock lock(to.mutex_);
  to.agenda_.push_back({time, posted_++, std::move(action)});
  std::push_heap(to.agenda_.begin(), to.agenda_.end());
  to.next_due_ = std::min(to.next_due_.load(), time);
}

void Host::run_before(FineTime end) {
  for (;;) {
    std::unique_lock lock(mutex_);
    next_due_ = std::min(core_due_, agenda_.empty() ? FineTime::max() : agenda_.front().time);
    if (next_due_.load() >= end) return;
    now_ = next_due_;
    if (now_ == core_due_) {
      lock.unlock();
      use_core();
      continue;
    }
    std::pop_heap(agenda_.begin(), agenda_.end());
    const Entry next = std::move(agenda_.back());
    agenda_.pop_back();
    lock.unlock();
    next.action();
  }
}

void Host::take(Event event) {
  if (!is_up()) return;
  inbox_.push_back(std::move(event));
  core_due_ = now_;
}

// Work is done as it begins, and has its effects when the core would have finished it.
void Host::use_core() {
  core_due_ = FineTime::max();
  if (!is_up()) return;
  core_.run_until(now_);
  if (core_.finishes(Core::kSteps)) end_step();
  for (const Core::Thread thread : {Core::kJobs, Core::kJudging}) {
    if (core_.finishes(thread)) inbox_.emplace_back(std::exchange(results_.at(thread), {}));
    std::deque<Job>& jobs = jobs_.at(thread);
    if (!core_.is_idle(thread) || jobs.empty()) continue;
    const Nanoseconds before = work_so_far();
    results_.at(thread) = jobs.front()();
    jobs.pop_front();
    const Nanoseconds work = work_so_far() - before;
    core_.begin(thread, work);
    add_to(thread == Core::kJobs ? "seconds in jobs" : "seconds judging", seconds_of(work));
  }
  if (core_.is_idle(Core::kSteps) && (!inbox_.empty() || wake_at_ <= now_)) begin_step();
  core_due_ = std::min(core_.next_finish(), core_.is_idle(Core::kSteps) ? wake_at_ : FineTime::max());
}

// As in the driver, at most one tick comes between two events.
void Host::begin_step() {
  has_just_ticked_ = inbox_.empty() || (wake_at_ <= now_ && !has_just_ticked_);
  if (has_just_ticked_) inbox_.emplace_front(Tick{});
  const std::size_t received = std::holds_alternative<Received>(inbox_.front()) ? 1 : 0;
  const Now time{eve_.context->state.closes_at + std::chrono::floor<Milliseconds>(now_ - kClose),
                 std::chrono::floor<Milliseconds>(now_)};
  const Nanoseconds before = work_so_far();
  effects_ = protocol_->step(time, std::move(inbox_.front()));
  const Nanoseconds work = work_so_far() - before;
  inbox_.pop_front();
  store(std::exchange(effects_.writes, {}));
  const auto messages = static_cast<double>(received + links_in(effects_.sends));
  const Nanoseconds in_kernel(std::llround(messages * plan_.message_us * std::kilo::num));
  core_.begin(Core::kSteps, work + in_kernel);
  add_to("seconds in steps", seconds_of(work));
  add_to("seconds for messages", seconds_of(in_kernel));
  add_to("messages received", static_cast<double>(received));
  add_to("messages sent", static_cast<double>(effects_.sends.size()));
}

// No node starts again, and each serves the block from its memory. So only the first keeps it, for the report.
void Host::store(std::vector<Write> writes) {
  std::erase_if(writes, [this](const Write& write) {
    return write.key.table == Table::kJournal || (write.key.table == Table::kBlock && this != &all_.front());
  });
  site.store.commit(writes);
}

void Host::end_step() {
  Effects effects = std::exchange(effects_, {});
  wake_at_ = effects.wake_at;
  if (effects.urgency == Urgency::kBeforeSends) synced_at_ = std::max(synced_at_, now_ + kSyncTime);
  if (!effects.sends.empty() || !effects.closes.empty()) {
    post(*this, std::max(now_, synced_at_),
         [this, sends = std::move(effects.sends), closes = std::move(effects.closes)] {
           for (const auto& [link, message] : sends) {
             if (!withholds(*message)) send(link, message);
           }
           for (const LinkId link : closes) send(link, nullptr);
         });
  }
  for (const Endpoint& endpoint : effects.dials) dial(endpoint);
  for (Job& job : effects.jobs) jobs_.at(job.judges ? Core::kJudging : Core::kJobs).push_back(std::move(job));
  for (const std::string& notice : effects.notices) reading.log += notice + '\n';
  for (const std::string& warning : effects.warnings) reading.log += warning + '\n';
  const auto holds = [this](const Key& key) { return site.store.values.contains(key); };
  if (!reading.serves_at && holds({Table::kTable})) reading.serves_at = now_ + kSyncTime;
  if (!reading.sealed_at && holds({Table::kSeal, eve_.context->epoch()})) reading.sealed_at = now_ + kSyncTime;
}

void Host::add_to(std::string_view amount, double more) {
  if (is_measuring()) reading.amounts[std::string(amount)] += more;
  if (now_ < kClose && site.is_member) reading.amounts[fmt::format("before, {}", amount)] += more;
}

Nanoseconds Host::delay_to(const Host& other) {
  return delay_ + other.delay_ + Microseconds(dice_.below(kMostJitter.count()));
}

void Host::dial(const Endpoint& endpoint) {
  static std::atomic<std::uint64_t> links = 0;
  Host& far = all_[eve_.site_at(endpoint).value()];
  post(far, now_ + delay_to(far), [this, &far, endpoint] {
    const FineTime answered = far.now_ + far.delay_to(*this);
    if (!far.is_up()) {
      const bool is_booting = far.site.fate != Fate::kIsDown && !far.protocol_;
      return far.post(*this, answered + (is_booting ? Seconds{} : kDialTimeout),
                      [this, endpoint] { take(DialFailed{endpoint}); });
    }
    const LinkId link{++links};
    far.post(*this, answered, [this, &far, link, endpoint] {
      ends_[link] = {&far};
      take(LinkOpened{link, endpoint});
    });
    far.ends_[link] = {this, answered};
    far.take(LinkOpened{.link = link, .from = site.endpoint.ip});
  });
}

// A long message goes in bursts, so that its head passes the receiver's line while its tail is on the sender's.
void Host::send(LinkId link, Shared message) {
  const auto end = ends_.find(link);
  if (end == ends_.end()) return;
  Host& far = *end->second.far;
  std::size_t bytes = message ? message->size() : 0;
  add_to("KB sent", static_cast<double>(bytes) / kKilobyte);
  if (message && is_measuring()) {
    Traffic& traffic = reading.traffic[kind_of(*message)];
    traffic.messages_out += 1;
    traffic.bytes_out += static_cast<double>(bytes);
  }
  for (; bytes > kBurstBytes; bytes -= kBurstBytes) carry(link, far, kBurstBytes, std::nullopt);
  carry(link, far, bytes, std::move(message));
}

void Host::carry(LinkId link, Host& far, std::size_t bytes, std::optional<Shared> completed) {
  pass(up_, link, bytes, [this, link, &far, bytes, completed = std::move(completed)](FineTime sent) {
    const auto end = ends_.find(link);
    if (end == ends_.end()) return;
    const FineTime arrival = end->second.last_arrival = std::max(end->second.last_arrival, sent + delay_to(far));
    if (completed && !*completed) ends_.erase(end);
    post(far, arrival, [link, &far, bytes, completed] {
      far.pass(far.down_, link, bytes, [link, &far, completed](FineTime passed) {
        if (completed) far.post(far, passed, [link, &far, message = *completed] { far.receive(link, message); });
      });
    });
  });
}

void Host::pass(Lane& lane, LinkId link, std::size_t bytes, StreamQueue::Passed passed) {
  lane.queue.push(link, bytes, std::move(passed));
  if (!lane.is_due) feed(lane);
}

void Host::feed(Lane& lane) {
  const FineTime again = lane.queue.feed(now_);
  lane.is_due = again != FineTime::max();
  if (lane.is_due) post(*this, again, [this, &lane] { feed(lane); });
}

void Host::receive(LinkId link, const Shared& message) {
  if (!ends_.contains(link)) return;
  if (message && is_measuring()) {
    Traffic& traffic = reading.traffic[kind_of(*message)];
    traffic.messages_in += 1;
    traffic.bytes_in += static_cast<double>(message->size());
    add_to("KB received", static_cast<double>(message->size()) / kKilobyte);
  }
  if (message) return take(Received{link, *message});
  ends_.erase(link);
  take(LinkClosed{link});
}

}  // namespace driftway::bench
