/* Preloaded into a node, this moves its wall clock by the nanoseconds in the file that CLOCK_SHIFT_FILE names. Unlike
 * libfaketime it also moves the kernel's stamps on packets, as a machine's wrong clock does.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>

static const int64_t kSecondNs = 1000000000;
static const _Atomic int64_t* shift_ns;
static int (*real_clock_gettime)(clockid_t, struct timespec*);
static int (*real_recvmmsg)(int, struct mmsghdr*, unsigned, int, struct timespec*);

__attribute__((constructor)) static void start(void) {
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_recvmmsg = dlsym(RTLD_NEXT, "recvmmsg");
  shift_ns = mmap(NULL, sizeof *shift_ns, PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFT_FILE"), O_RDONLY), 0);
  if (shift_ns == MAP_FAILED) abort();
}

static void shift(struct timespec* time) {
  const int64_t ns = time->tv_sec * kSecondNs + time->tv_nsec + *shift_ns;
  *time = (struct timespec){ns / kSecondNs, ns % kSecondNs};
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (real_clock_gettime == NULL) start(); /* Another library's constructor may come first. */
  const int result = real_clock_gettime(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) shift(time);
  return result;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned most, int flags, struct timespec* timeout) {
  const int count = real_recvmmsg(socket, messages, most, flags, timeout);
  for (int place = 0; place < count; ++place) {
    struct msghdr* header = &messages[place].msg_hdr;
    for (struct cmsghdr* control = CMSG_FIRSTHDR(header); control != NULL; control = CMSG_NXTHDR(header, control)) {
      if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) shift((void*)CMSG_DATA(control));
    }
  }
  return count;
}
