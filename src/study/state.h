// What the study commands carry from one epoch to the next, in one file in the state folder.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "audit/rule3.h"
#include "files/whole_file.h"
#include "past/rule2/audit.h"
#include "study/files.h"

namespace driftway {

class StudyState {
 public:
  // A folder that is absent or has no state file means the first epoch. A damaged file is an Error.
  static StudyState load(const std::filesystem::path& folder);
  void save(const std::filesystem::path& folder) const;

  Epoch next_epoch() const { return last_epoch_ + 1; }
  bool is_of_older_rule() const { return is_of_older_rule_; }  // Such a rule judged the last epoch.

  // A study has version 2 of the rules until it is switched, and then version 3 for good. Standing carries over.
  bool has_rule3() const { return has_rule3_; }
  void switch_to_rule3();

  // In the first epoch all are founders. Later, a new id or a changed claim is a newcomer.
  std::vector<Subject> subjects_of(const StudyRoster& roster) const;
  std::vector<rule3::Subject> rule3_subjects_of(const StudyRoster& roster) const;

  // Ends next_epoch(). Relays that have left the roster are forgotten.
  void record(const StudyRoster& roster, const std::vector<Standing>& standings);
  void record(const StudyRoster& roster, const std::vector<rule3::Standing>& standings);
  void record_incomplete(const StudyRoster& roster);  // Forgets nobody: the roster may be what was wrong.

 private:
  template <typename AnyStanding>
  struct Entry {
    std::string id;
    Claim claim;
    AnyStanding standing;
  };
  template <typename AnySubject, typename AnyStanding>
  std::vector<AnySubject> subjects_from(const std::vector<Entry<AnyStanding>>& entries,
                                        const StudyRoster& roster) const;
  template <typename AnyStanding>
  std::vector<Entry<AnyStanding>> end_epoch(const StudyRoster& roster, const std::vector<AnyStanding>& standings);

  bool is_of_older_rule_ = false;
  bool has_rule3_ = false;
  Epoch last_epoch_;
  std::vector<Entry<Standing>> entries_;  // Sorted by id, as is the next. One of the two is empty.
  std::vector<Entry<rule3::Standing>> rule3_entries_;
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
