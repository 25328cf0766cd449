#include "cli/clients/list_claim.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <limits>

namespace driftway {
namespace {

constexpr timespec kDateOfRelief{.tv_sec = 1};

struct flock claim_lock(short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = std::numeric_limits<off_t>::max() - 1, .l_len = 1};
}

}  // namespace

ListClaim::ListClaim(const std::filesystem::path& path) {
  if (std::error_code absent; !std::filesystem::is_regular_file(path, absent)) return;
  descriptor_ = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  struct flock lock = claim_lock(F_RDLCK);
  fcntl(descriptor_, F_OFD_SETLK, &lock);
}

ListClaim::~ListClaim() {
  if (descriptor_ >= 0) close(descriptor_);
}

bool ListClaim::is_shared() const {
  struct flock lock = claim_lock(F_WRLCK);
  return fcntl(descriptor_, F_OFD_GETLK, &lock) == 0 && lock.l_type == F_RDLCK && lock.l_len == 1;
}

void ListClaim::relieve_others() const {
  struct stat status{};
  if (fstat(descriptor_, &status) != 0 || status.st_nlink != 0) return;
  futimens(descriptor_, std::array{kDateOfRelief, kDateOfRelief}.data());
}

bool ListClaim::is_relieved() const {
  struct stat status{};
  return fstat(descriptor_, &status) == 0 && status.st_nlink == 0 && status.st_mtime == kDateOfRelief.tv_sec;
}

}  // namespace driftway
