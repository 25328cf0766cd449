// Twenty million clients on 1,000 mirrors, scaled down to a few mirrors with as many clients each, in virtual time.
//
// Each client is the real one, with its draw of mirrors, its hedging, its checks and its times of retry. The files come
// from the real routes over a small log, and take as long to send as those of 30,000 relays. Every client must end with
// the sealed table. Mirrors differ in their rates, some share an address block, and 15% never answer.
//
// `peak`: clients refresh every two and a half hours, and now twice as many come as usual. After a third of the run the
// mirror that has sent most dies.
// `stall`: an epoch is sealed six hours late, when it has expired, so every client is without a verdict and retrying
// when the next one comes.
#include <CLI/CLI.hpp>

#include "api/api.h"
#include "bench/client/crowd_network.h"
#include "bench/client/gaps.h"
#include "client/refresh.h"
#include "tests/client/mirror.h"

namespace driftway::crowd {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kClientsAMirror = 20'000;
constexpr Duration kBetweenRefreshesAtPeak = 75min;
constexpr Epoch kLastBeforeStall{197};
constexpr Duration kStallShown = 20min;    // Its end, by which the clients have settled.
constexpr std::uint32_t kLeastNames = 64;  // A client draws 48, so with few mirrors each has several names.
constexpr std::uint32_t kSilentPercent = 15;
constexpr std::uint64_t kBytesPerMegabit = 125'000;

// Means from bench/http/refresh_size at 30,000 relays, with their handovers and HTTP's headers, by the path's last
// part.
// It does not ask for `72`, which is interpolated, and `new` is `all` less its handovers.
const std::map<std::string, std::size_t> kFileBytes{
    {"1", 18'400},        {"3", 30'300},          {"7", 47'200},        {"26", 100'500},    {"72", 200'000},
    {"180", 406'000},     {"new", 810'000},       {"all", 1'235'000},   {"statement", 700}, {"update", 24'000},
    {"handover", 20'000}, {"handovers", 624'000}, {"bundle", 1'027'000}};
constexpr std::size_t kNotFoundBytes = 350;

struct Options {
  std::string scenario;
  std::uint32_t mirrors = 0;
  double mbit = 4;
  double load = 1;
  std::uint32_t minutes = 0;
  std::uint64_t seed = 1;
  bool has_old_mirrors = false;
  bool has_teasers = false;
};

double seconds_of(Duration time) { return std::chrono::duration<double>(time).count(); }

testing::Chain chain_for(const Options& options) {
  Genesis genesis = testing::small_genesis(8, 4);
  genesis.term_epochs = 24;
  testing::Chain chain(genesis);
  while (chain.context->epoch() <= kLastBeforeStall) chain.close();
  if (options.scenario == "stall") chain.close(chain.body([](std::uint32_t /*seat*/, List& list) { list.time += 6h; }));
  for (std::uint32_t hour = 0; hour <= options.minutes / 60 + 2; ++hour) chain.close();
  return chain;
}

class Crowd {
 public:
  explicit Crowd(const Options& options)
      : options_(options), chain_(chain_for(options)), random_(hash_of("seed", options.seed), "crowd") {
    for (std::uint32_t each = 0; each < options.mirrors; ++each) {
      const double mbit = options.mbit * (3 + each % 3) / 4;
      mirrors_.emplace_back(time_, mbit * kBytesPerMegabit).is_silent =
          (each + 1) * kSilentPercent % 100 < kSilentPercent;
      mirrors_.back().teases = options.has_teasers && mirrors_.back().is_silent;
    }
    // Every fourth mirror shares its block with the one before, and so both get half as many clients.
    for (std::uint32_t name = 0; name < kLeastNames || name % options.mirrors != 0; ++name) {
      const std::uint32_t block = name - (name % options.mirrors % 4 == 3 ? 1 : 0);
      names_.push_back(
          {parse_addresses(fmt::format("10.{}.{}.1", block / 256, block % 256)), static_cast<std::uint16_t>(name + 1)});
    }
    view_.epoch = {1};
    view_.caught_up = true;
    for (const Absence& gap : kGaps) kinds_.insert(kinds_.end(), gap.percent, client_after(gap));
  }

  void run() {
    const Duration length = std::chrono::minutes{options_.minutes};
    const double all = options_.load * kClientsAMirror * options_.mirrors;
    clients_ =
        static_cast<std::uint32_t>(is_stall_ ? all : all * seconds_of(length) / seconds_of(kBetweenRefreshesAtPeak));
    for (std::uint32_t number = 0; number < clients_; ++number) {
      const Duration comes_at{random_.below((is_stall_ ? kStallShown / 2 : length).count())};
      time_.at(comes_at, [=, this] {
        refresh(std::make_shared<client::Client>(kinds_[random_.below(kinds_.size())]), number,
                std::max(comes_at, begins_at_));
      });
    }
    if (is_stall_) {
      time_.run_until(kStallShown / 2);
      report_lines("In the stall", kStallShown);
    } else {
      time_.at(length / 3, [this] { std::ranges::max_element(mirrors_, {}, &Mirror::sent_bytes)->is_silent = true; });
    }
    report_lines(is_stall_ ? "In the rush" : "At the peak", begins_at_ + length);
    if (!is_stall_) time_.run_until(length + 90min);  // One whose verdict is valid may retry an hour later.
    report_waits();
  }

 private:
  Statement statement_of(Epoch epoch) const { return chain_.archive.load<Seal>(Table::kSeal, epoch).value().statement; }
  WallTime wall_time() const { return wall_begins_at_ + std::chrono::floor<Milliseconds>(time_.now() - begins_at_); }

  Epoch latest() const {
    if (time_.now() < begins_at_) return first_wanted_ - 1;
    return first_wanted_ + static_cast<std::uint32_t>((time_.now() - begins_at_) / 1h);
  }

  client::Client client_after(const Absence& gap) const {
    const Epoch last_came = kLastBeforeStall + 1 - (gap.epochs == 0 ? kLastBeforeStall.value : gap.epochs);
    client::Checkpoint first = client::Checkpoint::of(*chain_.network);
    first.mirrors = names_;  // The log names none, so these stay.
    client::Client client(first);
    client.refresh(testing::Mirror(chain_, last_came), statement_of(last_came).closed_at);
    if (gap.epochs == 0) client = client::Client(client.checkpoint());
    if (is_stall_) client.note_refresh(wall_begins_at_);  // As its earlier tries have left it.
    return client;
  }

  const File& file_at(const std::string& path) {
    const auto [found, is_new] = files_.try_emplace({latest(), path});
    if (!is_new) return found->second;
    for (; view_.last_complete != latest(); view_.epoch = view_.epoch + 1) {
      view_.last_complete = view_.epoch;
      sources_.refresh_files->catch_up(sources_);
    }
    const bool is_unknown = options_.has_old_mirrors && (path.contains("/refresh/") || path.ends_with("/statement"));
    const HttpResponse response =
        Api(sources_, Audience::kPublic).answer({.target = is_unknown ? "/v1/unknown" : path});
    return found->second = {response, is_unknown ? kNotFoundBytes : kFileBytes.at(path.substr(path.rfind('/') + 1))};
  }

  void refresh(const std::shared_ptr<client::Client>& client, std::uint32_t number, Duration wanted_at) {
    const auto ask = [this, number](const std::string& source, const std::string& path,
                                    const std::shared_ptr<Download>& download) {
      const auto name = static_cast<std::uint32_t>(std::stoul(source.substr(source.find(':') + 1)) - 1);
      download->from = std::bit_cast<Ipv4>(number * kLeastNames + name / options_.mirrors);  // A stranger to each name.
      mirrors_[name % options_.mirrors].answer(download, file_at(path));
    };
    const auto work = [=, this](Connections& connections) {
      client::refresh(*client, random_, connections, wall_time());
      if (const Statement* held = client->statement(); held == nullptr || held->epoch < first_wanted_) {
        const Duration pause = client::next_refresh(*client, wall_time(), random_) - wall_time();
        return time_.at(time_.now() + pause, [=, this] { refresh(client, number, wanted_at); });
      }
      const Verdict table = client->verdict(wall_time());
      wrong_ += verdict_hash(encode(table)) == statement_of(table.epoch).table ? 0 : 1;
      waits_.push_back(time_.now() - wanted_at);
      useful_bytes_ += connections.bytes_from_last_source;
    };
    std::make_shared<Connections>(time_, 40ms + number % 261 * 1ms, ask, work)->resume();
  }

  // The line's use is given for the time until nine tenths of the clients are served, if that comes first.
  void report_lines(const char* name, Duration end) {
    const auto total = [&](std::uint64_t Mirror::* counter) {
      double sum = 0;
      for (Mirror& mirror : mirrors_) sum += static_cast<double>(std::exchange(mirror.*counter, 0));
      return sum;
    };
    for (const auto counter : {&Mirror::sent_bytes, &Mirror::header_bytes, &Mirror::requests}) total(counter);
    constexpr Duration kSample = 10s;
    const Duration began_at = time_.now();
    double capacity = 0;
    double sent = 0;
    double headers = 0;
    double most_mbit = 0;
    while (time_.now() < end && (!is_stall_ || waits_.size() < clients_ / 10UZ * 9)) {
      time_.run_until(time_.now() + kSample);
      for (const Mirror& mirror : mirrors_) {
        capacity += mirror.is_silent ? 0 : static_cast<double>(mirror.bytes_per_second) * seconds_of(kSample);
        most_mbit = std::max(most_mbit, static_cast<double>(mirror.sent_bytes + mirror.header_bytes) /
                                            kBytesPerMegabit / seconds_of(kSample));
      }
      sent += total(&Mirror::sent_bytes);
      headers += total(&Mirror::header_bytes);
    }
    const double seconds = seconds_of(time_.now() - began_at);
    const auto useful = static_cast<double>(useful_bytes_);
    const auto answering = static_cast<double>(std::ranges::count(mirrors_, false, &Mirror::is_silent));
    bytes_per_second_ = capacity / seconds;
    fmt::print(
        "{}: {:.0f} requests a second at each mirror. They sent {:.1f}% of their limits, and {:.1f}% of that was "
        "useful, or {:.1f}% with the packets' headers. With those, the most from one in 10 s was {:.1f} Mbit/s.\n",
        name, total(&Mirror::requests) / answering / seconds, 100 * sent / capacity, 100 * useful / sent,
        100 * useful / (sent + headers), most_mbit);
    std::fflush(stdout);
    time_.run_until(end);
  }

  void report_waits() {
    require(wrong_ == 0, "a client ended with a table that was not sealed");
    std::ranges::sort(waits_);
    fmt::print("{} of {} clients have the sealed table. The mirrors' limits carry their bytes in {:.0f} s. Waits:",
               waits_.size(), clients_, static_cast<double>(useful_bytes_) / bytes_per_second_);
    for (const double percent : {50.0, 90.0, 99.0, 99.9, 100.0}) {
      const auto rank = static_cast<std::size_t>(percent / 100 * (clients_ - 1));
      fmt::print(" {}% {:.1f} s{}", percent, rank < waits_.size() ? seconds_of(waits_[rank]) : INFINITY,
                 percent < 100 ? "," : "\n");
    }
  }

  const Options options_;
  const bool is_stall_ = options_.scenario == "stall";
  const testing::Chain chain_;
  const Epoch first_wanted_ = kLastBeforeStall + (is_stall_ ? 2 : 1);
  const Duration begins_at_ = is_stall_ ? kStallShown : Duration{};  // When that epoch is sealed.
  const WallTime wall_begins_at_ = statement_of(first_wanted_).closed_at + 5s;
  const SystemClock clock_;
  NodeView view_;
  const ApiSources sources_{chain_.network, chain_.archive, clock_,
                            [this] { return std::make_shared<const NodeView>(view_); }};
  Random random_;
  Timeline time_;
  std::deque<Mirror> mirrors_;
  std::vector<client::MirrorAddress> names_;
  std::vector<client::Client> kinds_;
  std::map<std::pair<Epoch, std::string>, File> files_;

  std::uint32_t clients_ = 0;
  std::uint32_t wrong_ = 0;
  std::vector<Duration> waits_;
  std::uint64_t useful_bytes_ = 0;
  double bytes_per_second_ = 0;
};

}  // namespace
}  // namespace driftway::crowd

int main(int count, char** arguments) try {
  driftway::crowd::Options options;
  CLI::App program("Twenty million clients, scaled down");
  program.add_option("scenario", options.scenario)->required()->check(CLI::IsMember({"peak", "stall"}));
  program.add_option("--mirrors", options.mirrors, "20 at the peak, 7 in the stall")->check(CLI::Range(2, 1000));
  program.add_option("--mbit", options.mbit, "The mirrors' mean http_mbit")->check(CLI::Range(0.5, 100.0));
  program.add_option("--load", options.load, "Times the clients")->check(CLI::Range(0.001, 100.0));
  program.add_option("--minutes", options.minutes, "10 of the peak, 180 after the stall")->check(CLI::Range(1, 300));
  program.add_option("--seed", options.seed);
  program.add_flag("--old-mirrors", options.has_old_mirrors, "They have no refresh files");
  program.add_flag("--teasers", options.has_teasers, "The 15% send junk that seems about to end");
  CLI11_PARSE(program, count, arguments);
  if (options.mirrors == 0) options.mirrors = options.scenario == "peak" ? 20 : 7;
  if (options.minutes == 0) options.minutes = options.scenario == "peak" ? 10 : 180;
  driftway::crowd::Crowd(options).run();
} catch (const std::exception& failure) {
  std::fprintf(stderr, "%s\n", failure.what());
  return 1;
}
