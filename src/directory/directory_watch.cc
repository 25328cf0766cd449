#include "directory/directory_watch.h"

#include <sys/stat.h>
#include <ranges>

#include "directory/restart_notice.h"
#include "files/csv_records.h"
#include "files/patch.h"
#include "files/patient_read.h"
#include "files/utc_time.h"
#include "files/whole_file.h"
#include "http/client/file_start.h"

namespace driftway {
namespace {

constexpr std::size_t kSuddenGrowthBytes = 8 << 20;  // Some 50,000 rows.

std::string through_signed_line(std::string_view text) {
  const std::size_t mark = text.find('#');
  return std::string(text.substr(0, mark + first_line_size(text.substr(mark))));
}

Url with_suffix(const Url& url, const char* suffix) {
  std::string text = url.with_secret();
  return text.insert(std::min(text.find_first_of("?#"), text.size()), suffix);
}

bool ends_its_line(std::string_view text) { return text.ends_with('\n') || text.ends_with('\r'); }

bool has_every_row_of(const Directory& old, const Directory& fresh) {
  return std::ranges::all_of(old.by_id, [&](const auto& row) {
    const auto found = fresh.by_id.find(row.first);
    return found != fresh.by_id.end() && *found == row;
  });
}

// A cut takes the last rows. So a relay that is missing was banned only if the file marks its end. If its writer has
// never done that, it must go on to the old last row, in the old order.
bool may_have_lost_rows(std::span<const std::string* const> old_ids, EmptyLines before, const DirectoryCopy& fresh) {
  const auto old_order = old_ids | std::views::transform([](const std::string* id) -> auto& { return *id; });
  const auto is_kept = [&](const std::string& id) { return fresh.directory.by_id.contains(id); };
  if (std::ranges::all_of(old_order, is_kept)) return false;
  if (fresh.empty_lines == EmptyLines::kOnlyAtEnd && before != EmptyLines::kAmongRows) return false;
  if (before == EmptyLines::kOnlyAtEnd) return true;
  auto place = fresh.order.begin();
  for (const std::string& id : old_order) {
    if (is_kept(id)) place = std::find(place, fresh.order.end(), id);
  }
  return place == fresh.order.end() || !is_kept(old_order.back());
}

std::vector<const std::string*> found_in(const Directory& directory, std::span<const std::string> ids) {
  std::vector<const std::string*> found;
  for (const std::string& id : ids) found.push_back(&directory.by_id.find(id)->first);
  return found;
}

}  // namespace

RestartFile restart_file_beside(const DirectoryFeed& feed, const std::stop_token& stop) {
  const Url url = feed.url.empty() ? Url() : with_suffix(feed.url, kRestartSuffix);
  RestartFile file{url.empty() ? feed.file.string() + kRestartSuffix : url.shown()};
  try {
    file.text = url.empty() ? read_file(file.name, RestartNotice::kLargestBytes)
                            : download_start(Egress::of_environment({url}), url, RestartNotice::kLargestBytes, 0, stop);
  } catch (const std::exception& cause) {
    file.failure = cause.what();
  }
  return file;
}

DirectoryWatch::DirectoryWatch(DirectoryFeed feed, Now now, const std::stop_token& stop)
    : feed_(std::move(feed)), seen_(stamp()), answered_at_(now.steady) {
  take_spare();
  if (feed_.url.empty()) {
    read(now.wall);
  } else if (!directory_) {
    poll(now, stop);
  }
  if (!directory_) throw Error("{}", problem_);
}

DirectoryWatch::Stamp DirectoryWatch::stamp() const {
  struct stat status = {};
  if (stat(feed_.file.c_str(), &status) != 0) return {};
  return {static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

void DirectoryWatch::take_spare() {
  try {
    const std::optional<std::string> kept = patiently(feed_.spare, read_directory_text);
    if (!kept) return;
    const std::string& text = *kept;
    DirectoryCopy copy = parse_directory(text, feed_.spare.string(), feed_.trust);
    directory_ = std::make_shared<const Directory>(std::move(copy.directory));
    edition_ = copy.edition;
    order_ = found_in(*directory_, copy.order);
    empty_lines_ = copy.empty_lines;
    ended_its_line_ = ends_its_line(text);
    kept_text_ = hash_bytes("directory text", bytes_of(text));
    if (edition_) kept_start_ = through_signed_line(text);
    bytes_in_use_ = text.size();
  } catch (const std::runtime_error&) {
    return;  // It is lost, or from before a change of key or network.
  }
}

// Rows can be checked only once all have come. So a fresh edition bounds the next, and no larger one is shut out for
// longer than that.
std::size_t DirectoryWatch::largest_copy_bytes(WallTime now) const {
  if (!edition_ || now > edition_->valid_until) return kLargestDirectoryBytes;
  return std::min(2 * bytes_in_use_ + kSuddenGrowthBytes, kLargestDirectoryBytes);
}

void DirectoryWatch::check_signed_line(std::string_view start, const std::string& name, WallTime now) const {
  const std::optional<Edition> offered = edition_of(start, name, feed_.trust);
  if (!feed_.trust.signer || !offered || offered == edition_) return;
  refuse_future_edition(*offered, name, now);
  if (edition_ && offered->published_at <= edition_->published_at) {
    throw Error("{} is an older copy: it was published at {}, and the one in use at {}", name,
                utc_text(offered->published_at), utc_text(edition_->published_at));
  }
}

void DirectoryWatch::take(std::string_view text, const std::string& name, WallTime now) {
  const Digest hash = hash_bytes("directory text", bytes_of(text));
  if (hash == kept_text_) return;
  check_signed_line(text, name, now);
  DirectoryCopy fresh = parse_directory(text, name, feed_.trust);
  if (!fresh.edition && ended_its_line_ && !ends_its_line(text) && !has_every_row_of(*directory_, fresh.directory)) {
    throw Error(
        "{} looks cut short: it drops or changes relays, and no longer ends with a line end. If it is whole, add one",
        name);
  }
  if (!fresh.edition && may_have_lost_rows(order_, empty_lines_, fresh)) {
    throw Error("{} may be cut short: it drops relays, and does not end as it did. If it is whole, {}", name,
                empty_lines_ == EmptyLines::kAmongRows
                    ? "first give the node a copy that drops none, and has an empty line only at its end"
                    : "end it with an empty line, and leave none among its rows");
  }
  if (fresh.empty_lines != EmptyLines::kNone || empty_lines_ == EmptyLines::kAmongRows)
    empty_lines_ = fresh.empty_lines;
  ended_its_line_ |= ends_its_line(text);
  const bool is_same = directory_ && fresh.directory == *directory_;
  auto directory = is_same ? directory_ : std::make_shared<const Directory>(std::move(fresh.directory));
  order_ = found_in(*directory, fresh.order);
  directory_ = std::move(directory);
  bytes_in_use_ = text.size();
  edition_ = fresh.edition;
  kept_start_.clear();
  kept_text_ = {};
  if (feed_.writes_spare) write_file_atomically(feed_.spare, text);
  kept_text_ = hash;
  if (edition_) kept_start_ = through_signed_line(text);
}

void DirectoryWatch::read(WallTime now) {
  try {
    const std::string text = read_file(feed_.file, largest_copy_bytes(now));
    if (directory_ && stamp() != seen_) return;
    take(text, feed_.file.string(), now);
    read_ = seen_;
    problem_.clear();
  } catch (const Error& cause) {
    read_.reset();
    problem_ = cause.what();
  }
}

bool DirectoryWatch::keep_up_cheaply(const Egress& egress, WallTime now, const std::stop_token& stop) {
  if (kept_start_.empty()) return false;
  const std::string start = download_start(egress, feed_.url, kept_start_.size(), feed_.download_mbit, stop);
  if (start.starts_with(kept_start_)) return true;
  try {
    const std::string last = read_directory_text(feed_.spare);
    const std::string patch =
        download_start(egress, with_suffix(feed_.url, kPatchSuffix), last.size(), feed_.download_mbit, stop);
    take(text_of(apply_patch(bytes_of(patch), bytes_of(last), std::min(2 * last.size(), largest_copy_bytes(now)))),
         feed_.url.shown(), now);
  } catch (const Error&) {
    return false;  // The server has no patch, or this node has missed an edition.
  }
  return start.starts_with(kept_start_);
}

void DirectoryWatch::download(Now now, const std::stop_token& stop) {
  bool has_answered = false;
  try {
    const Egress egress = Egress::of_environment({feed_.url});
    // Nothing is probed before there is a directory.
    const std::uint32_t mbit = directory_ ? feed_.download_mbit : 0;
    bool is_checked = false;
    const auto check_start = [&](std::string_view start) {
      if (start.size() < kLongestSignedLineBytes || std::exchange(is_checked, true)) return;
      has_answered = true;
      check_signed_line(start, feed_.url.shown(), now.wall);
      has_answered = false;  // The rest may yet stall.
    };
    const auto text =
        keep_up_cheaply(egress, now.wall, stop)
            ? std::nullopt
            : std::optional(download_whole(egress, feed_.url, largest_copy_bytes(now.wall), mbit, stop, check_start));
    has_answered = has_ever_answered_ = true;
    answered_at_ = now.steady;
    if (text) take(*text, feed_.url.shown(), now.wall);
    problem_.clear();
  } catch (const Error& cause) {
    if (has_answered || !has_ever_answered_ || now.steady >= excused_until()) problem_ = cause.what();
  }
}

bool DirectoryWatch::poll(Now now, const std::stop_token& stop) {
  const std::shared_ptr<const Directory> before = directory_;
  if (feed_.url.empty()) {
    const Stamp present = stamp();
    if (std::exchange(seen_, present) == present && read_ != present) read(now.wall);
  } else if (now.steady >= download_due_) {
    download_due_ = now.steady + feed_.between_downloads;
    download(now, stop);
  }
  return directory_ != before;
}

}  // namespace driftway
