#include "cli/clients/list_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/common/telling.h"

namespace driftway {
namespace {

constexpr Milliseconds kBetweenLooksAtSignals{5};

bool file_holds(const std::filesystem::path& path, std::string_view text) {
  try {
    return read_file(path) == text;
  } catch (const Error&) {
    return false;
  }
}

bool overwrite(int file, std::string_view text) {
  const auto size = std::ssize(text);
  return pwrite(file, text.data(), text.size(), 0) == size && ftruncate(file, size) == 0;
}

}  // namespace

FileStamp stamp_of_file(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  return {static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

void ListFile::keep(const RelayList& listing) {
  if (listing.text == written_) return;
  std::optional<Descriptor> old = open_in_place();
  try {
    write_file_atomically(options_.out, listing.text);
  } catch (const std::exception& cause) {
    const RelayList refusal = options_.refusal(cause.what());
    if (refusal.text != written_ && old && overwrite(*old, refusal.text)) announce(refusal);
    throw;
  }
  if (old) replaced_.emplace(std::move(*old));
  void_replaced();
  announce(listing);
}

bool ListFile::refuse(const char* cause) {
  const RelayList refusal = options_.refusal(cause);
  if (hook_.has_failed()) written_.clear();  // So that it runs once more, even if the file has the refusal.
  try {
    if (!options_.out.empty()) keep(refusal);
    if (options_.out.empty() && options_.is_bare()) write_output(refusal.text);
  } catch (const Error& failure) {
    if (std::string_view(failure.what()) != cause) tell("{}", failure.what());
    finish();
    return false;
  }
  return finish();
}

std::optional<Descriptor> ListFile::open_in_place() const {
  struct stat entry{};
  if (lstat(options_.out.c_str(), &entry) != 0 || stamp_of_file(options_.out) == FileStamp{}) return std::nullopt;
  if (S_ISLNK(entry.st_mode) && entry.st_uid != geteuid() && entry.st_uid != 0) return std::nullopt;  // A stranger's.
  const int file = open(options_.out.c_str(), O_WRONLY | O_CLOEXEC | O_NONBLOCK);
  return file >= 0 ? std::optional<Descriptor>(file) : std::nullopt;
}

// A container that has mounted the file by itself goes on seeing the one that was replaced. The kernel grants a lease
// only while nobody else has that open, so no reader sees it change.
void ListFile::void_replaced() {
  if (!replaced_) return;
  if (struct stat status{}; fstat(*replaced_, &status) == 0 && status.st_nlink == 0) {
    fcntl(*replaced_, F_SETSIG,
          SIGURG);  // It does nothing. The usual signal that a reader waits would end the process.
    if (fcntl(*replaced_, F_SETLEASE, F_WRLCK) != 0 && errno == EAGAIN) return;
    overwrite(*replaced_, options_.refusal("").text);
  }
  replaced_.reset();
}

void ListFile::announce(const RelayList& listing) {
  written_ = listing.text;
  if (stamp_of_file(options_.out) != FileStamp{}) seen_as_ = {-1};  // No file's, so the next look reads it.
  hook_.call({{"DRIFTWAY_FILE", options_.out},
              {"DRIFTWAY_RELAYS", std::to_string(listing.relays)},
              {"DRIFTWAY_EPOCH", listing.epoch ? std::to_string(listing.epoch->value) : ""},
              {"DRIFTWAY_REFUSAL", listing.refusal}});
}

void ListFile::tend() {
  void_replaced();
  hook_.tend();
}

bool ListFile::was_changed_by_another() {
  const auto stamp = stamp_of_file(options_.out);
  if (std::exchange(seen_as_, stamp) == stamp || written_.empty() || file_holds(options_.out, written_)) return false;
  written_.clear();
  return true;
}

int ListFile::await_hook(const EndingSignals& ending) {
  int signal = ending.await({});
  for (; signal == 0 && hook_.is_running(); hook_.tend()) signal = ending.await(kBetweenLooksAtSignals);
  hook_.abandon();
  return signal;
}

}  // namespace driftway
