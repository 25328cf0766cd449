// The file of `fetch --out`, with its hook.
#pragma once

#include "base/descriptor.h"
#include "cli/clients/listing.h"
#include "cli/common/ending_signals.h"
#include "cli/common/hook.h"

namespace driftway {

using FileStamp = std::array<std::int64_t, 4>;
FileStamp stamp_of_file(
    const std::filesystem::path& path);  // Changes when a plain file is written, replaced or removed.

class ListFile {
 public:
  ListFile(const ListOptions& options, std::string hook) : options_(options), hook_(std::move(hook)) {}

  // Replaces the file and calls the hook, unless this has already written the same. Throws Error if it cannot. The old
  // list must not outlive its verdict, so it is then made a refusal where it lies, which a full disk allows.
  void keep(const RelayList& listing);

  // Whatever has gone wrong, neither the file of an earlier run nor an empty output may be left to stand for a list.
  // Without a path, this writes to standard output. It waits for the hook, and tells of a failure and returns false.
  bool refuse(const char* cause);

  void tend();                    // For a follower to call often.
  bool was_changed_by_another();  // A change of its owner or mode, as a hook may make, is no change.

  bool finish() { return hook_.finish(); }      // Waits for the hook, and returns whether it succeeded.
  int await_hook(const EndingSignals& ending);  // Returns 0, or the signal at which it ended the hook.

 private:
  std::optional<Descriptor> open_in_place() const;
  void void_replaced();
  void announce(const RelayList& listing);

  const ListOptions& options_;
  Hook hook_;
  std::string written_;
  FileStamp seen_as_{};
  std::optional<Descriptor> replaced_;
};

}  // namespace driftway
