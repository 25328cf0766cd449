// tunnel INDEX MICROSECONDS: carries 10.0.0.0/24 over 192.168.0.0/24 in user space, and works so long on each packet.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

static long used_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void work(long us) {
  for (const long until = used_us() + us; used_us() < until;) continue;
}

int main(int count, char** words) {
  if (count != 3) return 2;
  const long cost = atol(words[2]);
  struct ifreq request = {.ifr_name = "tunnel", .ifr_flags = IFF_TUN | IFF_NO_PI};
  const int inner = open("/dev/net/tun", O_RDWR | O_NONBLOCK), outer = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  struct sockaddr_in at = {AF_INET, htons(25999), {htonl(0xc0a80000 + atoi(words[1]))}};
  if (ioctl(inner, TUNSETIFF, &request) || bind(outer, (void*)&at, sizeof at)) return 1;
  const int room = 1 << 20;
  setsockopt(outer, SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
  for (unsigned char packet[2000];;) {
    struct pollfd both[] = {{inner, POLLIN}, {outer, POLLIN}};
    poll(both, 2, -1);
    long size = both[0].revents ? read(inner, packet, sizeof packet) : 0;
    if (size >= 20 && packet[0] >> 4 == 4) {
      work(cost);
      at.sin_addr.s_addr = htonl(0xc0a80000 + packet[19]);
      sendto(outer, packet, size, 0, (void*)&at, sizeof at);
    }
    size = both[1].revents ? read(outer, packet, sizeof packet) : 0;
    if (size > 0) work(cost), write(inner, packet, size);
  }
}
