/* Preloaded into a node, this gives its store a disk that does SLOW_DISK_IOPS operations a second. A sync takes as many
 * as ext4 needs on a virtual machine's disk, and one more for each run of pages that was written since the last. To
 * overwrite a part of a page takes one too, since the kernel may have to read it first. Other reads are free.
 */
#include <dlfcn.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { kOperationsPerSync = 8, kPageBytes = 4096, kLongestRunPages = 128, kMostUnsyncedPages = 1 << 20 };

static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
static int64_t unsynced[kMostUnsyncedPages]; /* The file in the high half, and the page in the low. */
static size_t unsynced_count;
static int64_t operations_per_second;
static ssize_t (*next_pwrite64)(int, const void*, size_t, off64_t);
static int (*next_fsync)(int);
static int (*next_fdatasync)(int);

__attribute__((constructor)) static void start(void) {
  const char* setting = secure_getenv("SLOW_DISK_IOPS");
  operations_per_second = setting == NULL ? 0 : strtol(setting, NULL, 10);
  if (operations_per_second <= 0) abort();
  *(void**)&next_pwrite64 = dlsym(RTLD_NEXT, "pwrite64");
  *(void**)&next_fsync = dlsym(RTLD_NEXT, "fsync");
  *(void**)&next_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
}

static void spend(int64_t operations) {
  const int64_t wait_ns = operations * 1000000000 / operations_per_second;
  nanosleep(&(struct timespec){wait_ns / 1000000000, wait_ns % 1000000000}, NULL);
}

static int is_only_on_disk(int file, int64_t page) {
  for (size_t at = unsynced_count; at > 0; --at) {
    if (unsynced[at - 1] == ((int64_t)file << 32 | page)) return 0;
  }
  struct stat status;
  return fstat(file, &status) == 0 && page * kPageBytes < status.st_size;
}

/* SQLite writes with this, and nothing else in a node does. */
ssize_t pwrite64(int file, const void* bytes, size_t size, off64_t offset) {
  pthread_mutex_lock(&disk);
  for (int64_t page = offset / kPageBytes; page * kPageBytes < offset + (off64_t)size; ++page) {
    if (unsynced_count == kMostUnsyncedPages) abort();
    const int is_partial = page * kPageBytes < offset || (page + 1) * kPageBytes > offset + (off64_t)size;
    if (is_partial && is_only_on_disk(file, page)) spend(1);
    unsynced[unsynced_count++] = (int64_t)file << 32 | page;
  }
  pthread_mutex_unlock(&disk);
  return next_pwrite64(file, bytes, size, offset);
}

static int compare(const void* left, const void* right) {
  return (*(const int64_t*)left > *(const int64_t*)right) - (*(const int64_t*)left < *(const int64_t*)right);
}

/* Takes the file's pages off the list. */
static int64_t take_runs(int file) {
  qsort(unsynced, unsynced_count, sizeof *unsynced, compare);
  int64_t runs = 0;
  int64_t first = 0;
  int64_t last = 0;
  size_t kept = 0;
  for (size_t at = 0; at < unsynced_count; ++at) {
    const int64_t page = unsynced[at];
    if (page >> 32 != file) {
      unsynced[kept++] = page;
      continue;
    }
    if (runs == 0 || page > last + 1 || page - first == kLongestRunPages) {
      ++runs;
      first = page;
    }
    last = page;
  }
  unsynced_count = kept;
  return runs;
}

static void wait_for_disk(int file) {
  pthread_mutex_lock(&disk);
  const int64_t runs = take_runs(file);
  if (runs > 0) spend(kOperationsPerSync + runs);
  pthread_mutex_unlock(&disk);
}

int fsync(int file) {
  wait_for_disk(file);
  return next_fsync(file);
}

int fdatasync(int file) {
  wait_for_disk(file);
  return next_fdatasync(file);
}
