#include "lab/cluster/time_sheet.h"

#include <sodium.h>
#include <unistd.h>

#include <boost/core/demangle.hpp>

#include "base/cpu_time.h"
#include "base/thread_name.h"
#include "node/rest.h"
#include "protocol/common/messages.h"

namespace driftway::lab {
namespace {

constexpr Milliseconds kNearAClose{50};
constexpr Milliseconds kOtherwise{1000};
constexpr Seconds kNearForAfterAClose{20};
constexpr Milliseconds kShortestJobNoted{20};
constexpr int kSignaturesTimed = 200;

std::int64_t microseconds_in(Nanoseconds time) { return std::chrono::floor<Microseconds>(time).count(); }
std::int64_t milliseconds_in(Nanoseconds time) { return std::chrono::round<Milliseconds>(time).count(); }

template <typename... Kinds>
std::vector<std::string> names_of(std::type_identity<std::variant<Kinds...>> /*variant*/) {
  std::vector<std::string> names{boost::core::demangle(typeid(Kinds).name())...};
  for (std::string& name : names) name.erase(0, name.rfind(':') + 1);
  return names;
}

// Items are named with the number of their Kind.
std::string kind_of_message(const Bytes& message) {
  static const std::vector<std::string> names = names_of(std::type_identity<Message>{});
  if (message.empty() || message[0] >= names.size()) return "unknown";
  if (names[message[0]] != "Items") return names[message[0]];
  try {
    Reader reader{std::span(message).subspan(1)};
    reader.get<Epoch>();
    return fmt::format("Items{}", std::to_underlying(reader.get<Topic>().kind));
  } catch (const Invalid&) {
    return "unknown";
  }
}

std::string kind_of_event(const Event& event) {
  static const std::vector<std::string> names = names_of(std::type_identity<Event>{});
  const auto* received = std::get_if<Received>(&event);
  return received == nullptr ? names[event.index()] : kind_of_message(received->message);
}

double signature_check_us() {
  std::array<std::uint8_t, crypto_sign_PUBLICKEYBYTES> key{};
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> secret{};
  std::array<std::uint8_t, crypto_sign_BYTES> signature{};
  crypto_sign_keypair(key.data(), secret.data());
  crypto_sign_detached(signature.data(), nullptr, key.data(), key.size(), secret.data());
  const Nanoseconds before = thread_cpu_time();
  for (int check = 0; check < kSignaturesTimed; ++check) {
    require(crypto_sign_verify_detached(signature.data(), key.data(), key.size(), key.data()) == 0, "bad signature");
  }
  return static_cast<double>(microseconds_in(thread_cpu_time() - before)) / kSignaturesTimed;
}

// In which two thirds of the machines answer this one.
double quorum_round_trip_ms(const Layout& layout, NodeIndex node) {
  std::vector<double> trips(layout.plan().nodes());
  for (NodeIndex other = 0; other < trips.size(); ++other) {
    trips[other] = layout.scenario().path_ms(layout.machine(node).relays[0], layout.machine(other).relays[0]);
  }
  std::ranges::sort(trips);
  return trips[2 * trips.size() / 3];
}

std::int64_t microseconds_on(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return microseconds_in(Seconds{used.tv_sec} + Nanoseconds{used.tv_nsec});
}

// As pthread_getcpuclockid makes it, which needs a handle that only the thread's owner has.
clockid_t clock_of_thread(pid_t thread) { return static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3U | 6U); }

std::map<pid_t, std::string> threads_by_id() {
  std::map<pid_t, std::string> threads;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    const pid_t id = std::stoi(task.path().filename());
    if (std::string name; std::ifstream(task.path() / "comm") >> name) threads[id] = id == getpid() ? "driver" : name;
  }
  return threads;
}

}  // namespace

class TimeSheet::TimedStore final : public Store {
 public:
  TimedStore(std::unique_ptr<Store> real, TimeSheet& sheet) : real_(std::move(real)), sheet_(sheet) {}

  std::optional<Bytes> get(const Key& key) const override { return real_->get(key); }
  std::size_t bases_of(const Key& key) const override { return real_->bases_of(key); }
  Milliseconds commit_time() const override { return real_->commit_time(); }
  void compact() override { real_->compact(); }

  void commit(std::span<const Write> writes) override {
    std::unique_lock lock(sheet_.mutex_);
    sheet_.committing_since_ = FineTime::clock::now();
    lock.unlock();
    real_->commit(writes);
    lock.lock();
    sheet_.disk_busy_ += FineTime::clock::now() - *std::exchange(sheet_.committing_since_, {});
  }

 private:
  const std::unique_ptr<Store> real_;
  TimeSheet& sheet_;
};

class TimeSheet::TimedProtocol final : public Protocol {
 public:
  TimedProtocol(std::unique_ptr<Protocol> real, TimeSheet& sheet) : real_(std::move(real)), sheet_(sheet) {}

  Effects step(Now now, Event event) override {
    const std::string kind = kind_of_event(event);
    const auto* received = std::get_if<Received>(&event);
    const std::int64_t bytes_in = received == nullptr ? 0 : std::ssize(received->message);
    const Nanoseconds before = thread_cpu_time();
    Effects effects = real_->step(now, std::move(event));
    const Nanoseconds used = thread_cpu_time() - before;
    for (Job& job : effects.jobs) job.work = timed(job.judges ? "judging" : "other", std::move(job.work));

    const std::scoped_lock lock(sheet_.mutex_);
    sheet_.by_kind_["step." + kind] += microseconds_in(used);
    sheet_.by_kind_["in." + kind] += bytes_in;
    for (const Send& send : effects.sends) {
      sheet_.by_kind_["out." + kind_of_message(*send.message)] += std::ssize(*send.message);
    }
    return effects;
  }

  NodeView view() const override { return real_->view(); }

 private:
  std::function<Finished()> timed(const char* name, std::function<Finished()> work) const {
    return [&sheet = sheet_, name, work = std::move(work)] {
      const FineTime began = FineTime::clock::now();
      const Nanoseconds before = thread_cpu_time();
      Finished finished = work();
      if (const Nanoseconds used = thread_cpu_time() - before; used >= kShortestJobNoted) {
        sheet.write(
            {{"job", name}, {"ms", milliseconds_in(FineTime::clock::now() - began)}, {"cpu", milliseconds_in(used)}});
      }
      return finished;
    };
  }

  const std::unique_ptr<Protocol> real_;
  TimeSheet& sheet_;
};

TimeSheet::TimeSheet(const Layout& layout, NodeIndex node, const std::filesystem::path& file,
                     std::shared_ptr<WiredMachine> lines)
    : plan_(layout.plan()), lines_(std::move(lines)), file_(file, std::ios::app) {
  const Machine& machine = layout.machine(node);
  write({{"machine",
          {{"relays", machine.relays.size()},
           {"colludes", machine.colludes},
           {"line_mbit", machine.line_mbit},
           {"signature_check_us", signature_check_us()},
           {"quorum_round_trip_ms", quorum_round_trip_ms(layout, node)}}}});
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void TimeSheet::watch(Environment& environment) {
  environment.store = std::make_unique<TimedStore>(std::move(environment.store), *this);
  environment.protocol = [this, make = std::move(environment.protocol)](const ProtocolInputs& inputs) {
    return std::make_unique<TimedProtocol>(make(inputs), *this);
  };
}

// Readings fall on multiples of their interval from the close, so that one of them divides the wait from the epoch.
void TimeSheet::run(const std::stop_token& stop) {
  name_this_thread("lab-sheet");
  const Milliseconds epoch = Seconds{plan_.epoch_seconds};
  const auto since_close = [&] { return ((SystemClock().now().wall - plan_.first_close()) % epoch + epoch) % epoch; };
  const auto until_next = [&] {
    const Milliseconds since = since_close();
    const Milliseconds interval = since < kNearForAfterAClose ? kNearAClose : kOtherwise;
    return interval - since % interval;
  };
  Counters written = read_counters();
  for (auto second = since_close() / kOtherwise; rest(stop, until_next());) {
    if (const auto present = since_close() / kOtherwise; std::exchange(second, present) != present) {
      threads_ = threads_by_id();
    }
    auto line = nlohmann::json::object();
    for (const auto& [name, total] : read_counters()) {
      const std::int64_t unit = name.starts_with("in.") || name.starts_with("out.") ? 1 : 1000;
      // A thread that has ended takes its time out of its name's total.
      const std::int64_t growth = total / unit - std::exchange(written[name], total) / unit;
      if (growth > 0) line[name] = growth;
    }
    write(std::move(line));
  }
}

TimeSheet::Counters TimeSheet::read_counters() {
  const FineTime now = FineTime::clock::now();
  Counters counters{{"cpu.all", microseconds_on(CLOCK_PROCESS_CPUTIME_ID)},
                    {"line.up", microseconds_in(lines_->up.busy_time(now))},
                    {"line.down", microseconds_in(lines_->down.busy_time(now))}};
  if (clockid_t clock{}; clock_getcpuclockid(getppid(), &clock) == 0) counters["cpu.lab"] = microseconds_on(clock);
  for (const auto& [id, name] : threads_) counters["thread." + name] += microseconds_on(clock_of_thread(id));

  enum Column : std::uint8_t { kIdle = 3, kWaitingForDisk = 4, kStolen = 7 };
  static const std::int64_t ticks_a_second = sysconf(_SC_CLK_TCK) * sysconf(_SC_NPROCESSORS_ONLN);
  std::ifstream stat("/proc/stat");
  std::array<std::int64_t, kStolen + 1> ticks{};
  stat.ignore(std::ssize(std::string_view("cpu")));
  for (std::int64_t& column : ticks) stat >> column;
  counters["host.idle"] = (ticks[kIdle] + ticks[kWaitingForDisk]) * std::micro::den / ticks_a_second;
  counters["host.steal"] = ticks[kStolen] * std::micro::den / ticks_a_second;

  const std::scoped_lock lock(mutex_);
  counters["disk"] = microseconds_in(disk_busy_ + (now - std::min(now, committing_since_.value_or(now))));
  counters.insert(by_kind_.begin(), by_kind_.end());
  return counters;
}

// It is not synced, but a process that is killed loses none of it.
void TimeSheet::write(nlohmann::json line) {
  line["at"] = SystemClock().now().wall.time_since_epoch().count();
  const std::string text = line.dump() + '\n';
  const std::scoped_lock lock(mutex_);
  file_ << text << std::flush;
}

}  // namespace driftway::lab
