// Follows the directory that a node's settings name, in a file or at a URL.
#pragma once

#include <memory>
#include <stop_token>

#include "base/clock.h"
#include "directory/directory_file.h"
#include "http/client/egress.h"

namespace driftway {

// Beside an edition, under its name with this added, may lie its difference from the one before.
inline constexpr const char* kPatchSuffix = ".patch";

struct DirectoryFeed {
  std::filesystem::path file;  // This or the next.
  Url url;
  DirectoryTrust trust;
  // Each good copy is kept here. It serves a start at which the source is bad, and shows which editions are older.
  std::filesystem::path spare;
  bool writes_spare = true;
  Milliseconds between_downloads{};
  std::uint32_t download_mbit = 0;  // So that probes do not queue behind a download. 0: no limit.
};

// What lies beside a directory when its maintainer asks for a restart (restart_notice.h). Nothing has been checked.
struct RestartFile {
  std::string name;
  std::string text;
  std::string failure;  // Why there is no text. Usually there is no such file.

  bool operator==(const RestartFile&) const = default;
};
RestartFile restart_file_beside(const DirectoryFeed& feed, const std::stop_token& stop);

class DirectoryWatch {
 public:
  static constexpr int kDownloadsAnEpoch = 12;

  // Throws Error if neither the source nor the spare is good. With a good spare it leaves a URL to the first poll.
  DirectoryWatch(DirectoryFeed feed, Now now, const std::stop_token& stop = {});

  const std::shared_ptr<const Directory>& directory() const { return directory_; }  // The last good one.
  const std::optional<Edition>& edition() const { return edition_; }

  // True if the directory has changed. A changed file is read once two calls in a row find it the same, so that one
  // that is still being written is not taken for a shorter list. A source that cannot be used is tried again.
  bool poll(Now now, const std::stop_token& stop = {});

  // Why the source is not in use, or has no spare. A server that has answered before may be away for an epoch first.
  const std::string& problem() const { return problem_; }
  SteadyTime excused_until() const { return answered_at_ + kDownloadsAnEpoch * feed_.between_downloads; }

 private:
  using Stamp = std::array<std::int64_t, 4>;
  Stamp stamp() const;
  void take_spare();
  void read(WallTime now);
  bool keep_up_cheaply(const Egress& egress, WallTime now,
                       const std::stop_token& stop);  // False if it takes the whole file.
  void download(Now now, const std::stop_token& stop);
  std::size_t largest_copy_bytes(WallTime now) const;
  void check_signed_line(std::string_view start, const std::string& name, WallTime now) const;
  void take(std::string_view text, const std::string& name, WallTime now);

  DirectoryFeed feed_;
  std::optional<Stamp> read_;
  Stamp seen_;
  std::optional<SteadyTime> download_due_;
  SteadyTime answered_at_;  // Or else the start.
  bool has_ever_answered_ = false;
  std::vector<const std::string*> order_;  // Of the ids in `directory_`, if the copy in use is plain.
  EmptyLines empty_lines_{};               // Of the copy in use. One at the end is expected from then on.
  bool ended_its_line_ = false;            // Some good copy did, so its writer does.
  std::string kept_start_;                 // The signed line of the copy in use, once that is in the spare too.
  Digest kept_text_;                       // Likewise, the hash of all of it.
  std::size_t bytes_in_use_ = 0;
  std::shared_ptr<const Directory> directory_;
  std::optional<Edition> edition_;
  std::string problem_;
};

}  // namespace driftway
