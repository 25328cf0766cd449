#include "lab/arena/rules.h"

#include <cstdlib>

#include "base/quoted_text.h"
#include "files/whole_file.h"
#include "lab/cluster/process.h"
#include "lab/verloc/verloc.h"
#include "log/version6.h"

namespace driftway::arena {
namespace {

constexpr Seconds kLongestCommand{600};

class VerlocRule final : public Rule {
 public:
  explicit VerlocRule(double threshold) : threshold_(threshold) {}

  Schedule schedule(const StudyRoster& roster, const Digest& beacon) override {
    return verloc::draw_references(roster.ids.size(), beacon);
  }

  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& schedule,
                             const Measurements& measurements) override {
    return verloc::verify(LatencyModel::built_in(), roster.claims, schedule, measurements, threshold_);
  }

 private:
  double threshold_;
};

std::uint32_t row_of(const StudyRoster& roster, std::string_view id) {
  const auto found = std::ranges::lower_bound(roster.ids, id);
  if (found == roster.ids.end() || *found != id) throw Invalid("{} is not in the roster", quoted_text(id));
  return static_cast<std::uint32_t>(found - roster.ids.begin());
}

// Of a verdict it reads only `status` and `margin`.
class ProgramRule final : public Rule {
 public:
  explicit ProgramRule(std::string_view program) : command_(split(program, ' ')) {
    std::string folder = std::filesystem::temp_directory_path() / "driftway-arena-XXXXXX";
    if (mkdtemp(folder.data()) == nullptr) throw Error("cannot make {}", folder);
    folder_ = folder;
    create_directory(folder_ / "state");
  }
  ~ProgramRule() override { remove_all(folder_); }

  Schedule schedule(const StudyRoster& roster, const Digest& beacon) override {
    beacon_ = beacon;
    write_file_atomically(folder_ / "roster.csv", roster_csv(roster));
    std::vector<LatencySample> pairs;
    ask({"schedule"}, {{"a", "b"}},
        [&](CsvRow& row) { pairs.push_back({row_of(roster, row.text("a")), row_of(roster, row.text("b"))}); });
    return schedule_sampled(roster.ids.size(), pairs);
  }

  std::vector<Finding> judge(const StudyRoster& roster, const Schedule& schedule,
                             const Measurements& measurements) override {
    write_file_atomically(folder_ / "rtts.csv", round_trips_csv(roster, schedule, measurements));
    std::vector<Finding> findings(roster.ids.size());
    ask({"judge", "--rtts", folder_ / "rtts.csv"}, {{"id", "status"}, {"margin"}}, [&](CsvRow& row) {
      Finding& finding = findings[row_of(roster, row.text("id"))];
      const bool verified = row.text("status") == to_string(Status::kVerified);
      finding.status = verified ? Status::kVerified : Status::kUnverified;
      finding.reason = verified ? Reason::kSupported : Reason::kInconclusive;
      if (row.optional_text("margin").empty()) return;
      finding.margin = static_cast<std::uint16_t>(std::clamp(row.number("margin"), 0.0, double{UINT16_MAX}));
    });
    return findings;
  }

 private:
  void ask(std::vector<std::string> words, const CsvColumns& columns, const CsvRowHandler& handle) const {
    words.insert(words.begin(), command_.begin(), command_.end());
    const std::string name = fmt::format("{} {}", command_.front(), words[command_.size()]);
    words.insert(words.end(),
                 {"--roster", folder_ / "roster.csv", "--beacon", to_hex(beacon_), "--state", folder_ / "state"});
    const std::filesystem::path output = folder_ / "output";
    const std::filesystem::path errors = folder_ / "errors";
    remove(output);
    remove(errors);
    const std::optional<lab::Exit> exit = lab::Process(words, output, errors).wait(kLongestCommand);
    if (!exit) throw Error("{} did not end within {} s", name, kLongestCommand.count());
    if (!exit->succeeded()) throw Error("{} ended with {}\n{}", name, exit->text(), read_file(errors));
    parse_csv(read_file(output), "the output of " + name, columns, handle);
  }

  std::vector<std::string> command_;
  std::filesystem::path folder_;
  Digest beacon_;
};

}  // namespace

std::unique_ptr<Rule> RuleChoice::make() const {
  if (verloc_threshold) return std::make_unique<VerlocRule>(*verloc_threshold);
  if (!split(program, ' ').empty()) return std::make_unique<ProgramRule>(program);
  return std::make_unique<BuiltInRule>(version, switch_at == 0 ? std::nullopt : std::optional(Epoch{switch_at}),
                                       book());
}

RuleBook RuleChoice::book() const {
  RuleBook versions = every_version();
  if (weights) versions.versions.at(kNewestRules.value - 1) = sixth_rules(*weights);
  return versions;
}

std::shared_ptr<const rule6::Weights> read_weights(const std::filesystem::path& path) {
  if (path.empty()) return nullptr;
  const std::string file = read_file(path);
  try {
    return rule6::Weights::from_file(bytes_of(file));
  } catch (const Invalid& error) {
    throw Invalid("{}: {}", path.string(), error.what());
  }
}

}  // namespace driftway::arena
