// What the study commands carry from one epoch to the next, in one file in the state folder.
#pragma once

#include <filesystem>
#include <optional>

#include "files/whole_file.h"
#include "log/assessment.h"
#include "roster/upgrade.h"
#include "study/standings_by_id.h"

namespace driftway {

struct StudyState {
  RuleVersion rules{1};           // Those that judged the last epoch.
  StandingsById<Auditee> after;   // The last epoch.
  StandingsById<Auditee> before;  // It, so that it can be explained.
  Digest last_name;               // See StudyEpoch::name.

  static constexpr Budget kBudget{1 << 30};  // It is the user's own, and also remembers relays that have left.

  // A folder that is absent or has no state file means the first epoch. A damaged file is an Error.
  static StudyState load(const std::filesystem::path& folder);
  void save(const std::filesystem::path& folder) const;

  void record(const Digest& name, RuleVersion version, const StudyRoster& roster, const Assessment& assessment);
};

// To hold from `load` to `save`, so that runs at once take turns and no epoch is lost. It makes the folder, and takes
// that back if nothing is saved.
class StudyLock {
 public:
  explicit StudyLock(const std::filesystem::path& folder);
  StudyLock(const StudyLock&) = delete;
  StudyLock& operator=(const StudyLock&) = delete;
  ~StudyLock();

 private:
  std::filesystem::path made_;  // Empty if it was there.
  std::optional<UpdateLock> lock_;
};

}  // namespace driftway
