#include "config/directory_watch.h"

#include <sys/stat.h>

#include "config/node_files.h"
#include "files/whole_file.h"

namespace driftway {

DirectoryWatch::DirectoryWatch(std::filesystem::path file, std::filesystem::path spare)
    : file_(std::move(file)), spare_(std::move(spare)), seen_(stamp()) {
  if (file_.empty()) {
    directory_ = std::make_shared<const Directory>();
    read_ = seen_;
  } else if (!read()) {
    if (!exists(spare_)) throw Error("{}", problem_);
    directory_ = std::make_shared<const Directory>(read_directory_file(spare_));
  }
}

DirectoryWatch::Stamp DirectoryWatch::stamp() const {
  struct stat status = {};
  if (stat(file_.c_str(), &status) != 0) return {};
  return {static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

bool DirectoryWatch::read() {
  bool has_changed = false;
  try {
    Directory fresh = read_directory_file(file_);
    if (directory_ && stamp() != seen_) return false;
    has_changed = !directory_ || fresh.by_id != directory_->by_id;
    if (has_changed) directory_ = std::make_shared<const Directory>(std::move(fresh));
    write_file_atomically(spare_, directory_text(*directory_));
    read_ = seen_;
    problem_.clear();
  } catch (const Error& cause) {
    read_.reset();
    problem_ = cause.what();
  }
  return has_changed;
}

bool DirectoryWatch::poll() {
  const Stamp now = stamp();
  return std::exchange(seen_, now) == now && read_ != now && read();
}

}  // namespace driftway
