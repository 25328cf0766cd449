/* Hands each packet of a tun device, its standard input, back to it after the nanoseconds of its argument.
 *
 * It stands for the network, which does not slow down when the machines are busy. Each write also runs the receiver's
 * half of TCP, for every node. So it has real-time priority, and says so if it is late all the same.
 */
#include <err.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kLargestPacketBytes = 65535, kMostHeldPackets = 10000, kSecondNs = 1000000000, kMillisecondNs = 1000000 };

static struct Packet {
  int64_t due_ns;
  size_t size;
  void* bytes;
} held[kMostHeldPackets];
static size_t taken, returned;

static int64_t now_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (now.tv_sec * kSecondNs) + now.tv_nsec;
}

static int has_room(void) { return taken - returned < kMostHeldPackets; }

static int take(int64_t delay_ns) {
  static char buffer[kLargestPacketBytes];
  const ssize_t size = has_room() ? read(STDIN_FILENO, buffer, sizeof buffer) : 0;
  if (size <= 0) return 0;
  void* bytes = malloc((size_t)size);
  if (!bytes) err(1, "cannot hold a packet");
  held[taken++ % kMostHeldPackets] =
      (struct Packet){now_ns() + delay_ns, (size_t)size, memcpy(bytes, buffer, (size_t)size)};
  return 1;
}

static void give_back(void) {
  const struct Packet* packet = &held[returned++ % kMostHeldPackets];
  if (write(STDIN_FILENO, packet->bytes, packet->size) < 0) err(1, "cannot return a packet");
  free(packet->bytes);
}

int main(int count, char** arguments) {
  if (count != 2) errx(2, "give the delay in nanoseconds");
  const int64_t delay_ns = strtoll(arguments[1], NULL, 10);
  if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = 1})) warn("no real-time priority");
  if (fcntl(STDIN_FILENO, F_SETFL, O_NONBLOCK)) err(1, "no device");
  for (int64_t told_ns = delay_ns / 4;;) {
    const int took = take(delay_ns);
    const int64_t wait_ns = taken == returned ? kSecondNs : held[returned % kMostHeldPackets].due_ns - now_ns();
    if (-wait_ns > 2 * told_ns) {
      told_ns = -wait_ns;
      warnx("%ld ms late", (long)(told_ns / kMillisecondNs));
    }
    if (wait_ns <= 0) {
      give_back();
    } else if (!took) {
      struct pollfd device = {.fd = STDIN_FILENO, .events = has_room() ? POLLIN : 0};
      ppoll(&device, 1, &(struct timespec){wait_ns / kSecondNs, wait_ns % kSecondNs}, NULL);
      if (device.revents & ~POLLIN) errx(1, "the device is gone");
    }
  }
}
