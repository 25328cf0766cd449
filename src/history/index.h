// What a node remembers of every verdict that it has held, arranged so that one relay's or country's past is read
// without the rest. It follows from the log, so losing it costs no promise.
//
// Epochs are filed in volumes of kVolumeEpochs. A volume has a note on each epoch, a tally for each country and epoch,
// and the relays' runs of equal marks, spread over shelves by a hash of the id. Epochs may be added in any order.
// Scores change too often for runs. An epoch has a byte for each of its relays, by shelf and then by id.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "history/alarms.h"
#include "history/spell.h"
#include "log/memory_archive.h"

namespace driftway::history {

inline constexpr std::uint32_t kVolumeEpochs = 512;
constexpr Epoch volume_of(Epoch epoch) { return epoch - epoch.value % kVolumeEpochs; }

struct AlarmNote {
  Country country;
  Signs signs;
  std::uint32_t relays = 0;
};

struct EpochNote {
  Epoch epoch;
  WallTime closed_at;
  bool complete = false;
  std::optional<std::vector<AlarmNote>> alarms;  // Empty until the epoch has been examined.
};

// The relays that claim one country in one epoch.
struct Tally {
  std::uint32_t verified = 0;
  std::uint32_t by_other_places = 0;  // Of the verified.
  std::uint32_t unverified = 0;
  std::uint32_t rejected = 0;

  bool operator==(const Tally&) const = default;
};

// Why a relay has no mark in an epoch.
enum class Blank : std::uint8_t { kNotEnrolled, kIncomplete, kNotKept, kSkipped };
std::string_view to_string(Blank blank);

// Epochs in a row that said the same of a relay.
struct Stretch {
  EpochRange epochs;
  std::variant<Mark, Blank> said;
};

// Any threads may read while one adds. Every method throws Error if the store does.
class Index {
 public:
  explicit Index(std::unique_ptr<Store> store = std::make_unique<MemoryArchive>()) : store_(std::move(store)) {}

  std::uint64_t revision() const { return revision_; }  // It grows after each addition.

  // Ascending, of those that are here. A number that a restart skipped has one too: it is incomplete, and has no date.
  std::vector<EpochNote> notes(EpochRange epochs) const;
  bool is_skipped(Epoch epoch) const;
  std::optional<EpochNote> note(Epoch epoch) const;
  std::set<Epoch> examined_by_this_version(Epoch end) const;  // See kSignsVersion.

  // These three are for epochs that have a note. With no country, the tallies are of all relays.
  // `left_out` are territories of those countries. A relay with its point there does not count, though it claims the
  // state.
  std::vector<Tally> tallies(const std::set<Country>& countries, std::span<const EpochNote> epochs,
                             const std::set<Country>& left_out = {}) const;
  std::vector<Roll> rolls(std::span<const Epoch> epochs) const;
  std::vector<Alarm> alarms(Epoch epoch) const;

  std::vector<Stretch> stretches(const std::string& id, EpochRange epochs) const;  // They cover the range, in order.
  Spell spell(const std::string& id, Status status, Epoch epoch) const;  // Of a relay with that status in that epoch.
  std::vector<PastFinding> findings(const std::string& id, EpochRange epochs) const;  // Ascending.
  std::vector<Epoch> lacking(EpochRange of_one_volume) const;  // Ascending. Release 0.4.0 left out the scores.

  // The newest epochs with alarms, of those that were examined since the start.
  std::map<Epoch, std::vector<AlarmNote>> alarms_since_start() const;
  std::string problem() const;  // Why it is not being kept up to date. Empty if it is.

  void set_skipped(std::vector<EpochRange> ascending);  // That hides any orphan which was added before.
  void set_problem(std::string cause);
  void repair();  // Has the store look after itself, which throws if that changed anything.

  // Adds what `next` gives until it gives nothing, all at once. They are lacking here, and of this one volume.
  void add(Epoch volume, const std::function<std::optional<Verdict>()>& next);
  void add_alarms(Epoch epoch, const std::vector<Alarm>& raised);  // To an epoch that has a note.

 private:
  struct Territories {  // Of one volume. To count them takes about 0.1 s, so they are kept until it grows.
    std::size_t epochs = 0;
    std::map<Country, std::vector<Tally>> tallies;
  };
  std::shared_ptr<const Territories> territories_in(Epoch volume) const;

  std::unique_ptr<Store> store_;
  std::atomic<std::uint64_t> revision_ = 0;
  mutable std::mutex territories_mutex_;
  mutable std::map<Epoch, std::shared_ptr<const Territories>> territories_;
  mutable std::mutex mutex_;  // For the rest.
  std::map<Epoch, std::vector<AlarmNote>> alarms_since_start_;
  std::vector<EpochRange> skipped_;
  std::string problem_;
};

}  // namespace driftway::history
