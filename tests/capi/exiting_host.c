/* Usage: exiting_host CHECKPOINT SOURCE MICROSECONDS. It returns after that time, and leaves its follower running. */
#include <driftway_audit.h>
#include <stdlib.h>
#include <unistd.h>

static driftway_follower* follower;

int main(int count, char** words) {
  if (count != 4) return EXIT_FAILURE;
  const driftway_setting settings[] = {{"checkpoint", words[1]}, {"from", words[2]}, {"no_state", "1"}};
  if (driftway_follow(settings, 3, NULL, NULL, &follower) != DRIFTWAY_OK) return EXIT_FAILURE;
  usleep((useconds_t)atoi(words[3]));
  return EXIT_SUCCESS;
}
