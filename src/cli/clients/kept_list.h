// The file of `fetch --out`, and the loop of `fetch --follow`.
#pragma once

#include "cli/clients/list_claim.h"
#include "cli/clients/listing.h"
#include "cli/clients/tor_gate.h"
#include "cli/common/ending_signals.h"
#include "cli/common/hook.h"

namespace driftway {

inline constexpr const char* kListLockSuffix = ".driftway-lock";  // A user's `flock` may well hold FILE.lock.

class KeptList {
 public:
  using Stamp = std::array<std::int64_t, 4>;

  KeptList(const ListOptions& options, std::filesystem::path path, std::string hook);

  // Any other file may be a record, such as a dated one that the hook uploads, and to withdraw that would lose it.
  bool is_restriction() const { return is_restriction_; }

  // Replaces the file and calls the hook, unless this has already written the same. Throws Error if it cannot. The old
  // list must not outlive its verdict, so it is then made a refusal where it lies, which a full disk allows.
  void keep(const RelayList& listing);

  // Whatever has gone wrong, neither the file of an earlier run nor an empty output may be left to stand for a list.
  // Without a path, this writes to standard output. It waits for the hook, and only tells of a failure.
  // If the hook of a restriction fails, it leaves a process that repeats it.
  void refuse(const char* cause);

  // Keeps the session's latest verdict listed, and a refusal while there is none, until a signal ends it. Nobody will
  // see to its expiry after that, so it leaves a refusal. `gate` may be null.
  void follow(client::SessionOptions session, TorGate* gate);

  bool finish() { return hook_.finish(); }      // Waits for the hook, and returns whether it succeeded.
  int await_hook(const EndingSignals& ending);  // Returns 0, or the signal at which it ended the hook.

  // Exits with status 0, and leaves a process that replaces the list by a refusal at its expiry, or at a signal that
  // would end it. That process ends as soon as the file no longer holds the list. What the hook has made of it counts
  // as the list. Returns at once if it is no plain file, or a later run has taken it over.
  void withdraw_at(WallTime expiry, const EndingSignals& ending);

 private:
  using Version = std::pair<std::int64_t, std::filesystem::file_time_type>;  // A change of owner or mode keeps it.

  Version version() const;
  bool claim_file();
  bool still_holds_list();
  bool holds_refusal() const;
  void announce(const RelayList& listing);
  void refuse_in_place(const RelayList& refusal);
  bool was_changed_by_another();
  void detach() const;
  [[noreturn]] void exit_after_hook(const EndingSignals& ending, Seconds patience);

  const ListOptions& options_;
  std::filesystem::path path_;
  Hook hook_;
  bool is_restriction_ = false;
  std::string written_;
  Version written_as_;
  std::optional<ListClaim> claim_;
  Stamp seen_as_{};
};

}  // namespace driftway
