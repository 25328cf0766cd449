/* Prints the relays of some countries, and again whenever that may have changed, until it is killed.
 *
 *   cc follow_relays.c $(pkg-config --cflags --libs driftway-audit) -o follow_relays
 *   ./follow_relays checkpoint.bin IS,CH
 */
#include <driftway_audit.h>
#include <stdio.h>

static void print_relay(void* user, const driftway_relay* relay) {
  (void)user;
  printf("%s\t%s\t%s\n", relay->id, relay->addresses, relay->basis);
}

/* Any thread could do this, at any time: it waits for no download. */
static void print_choice(driftway_follower* follower, const char* countries) {
  const driftway_setting filter[] = {{"country", countries}};
  const driftway_snapshot* snapshot = NULL;
  const driftway_choice* choice = NULL;
  if (driftway_take_snapshot(follower, &snapshot) || driftway_choose(snapshot, filter, 1, &choice)) {
    printf("use no relay: %s\n", driftway_last_error());
  } else {
    printf("epoch %u: %zu relays\n", snapshot->summary.epoch, choice->count);
    driftway_visit_choice(choice, 0, choice->count, print_relay, NULL);
    const driftway_relay* picked = driftway_pick_relay(choice); /* By weight, so one machine counts once. */
    if (picked) fprintf(stderr, "picked %s\n", picked->id);
    driftway_relay_free(picked);
  }
  fflush(stdout);
  driftway_choice_free(choice);
  driftway_snapshot_free(snapshot);
}

int main(int argc, char** argv) {
  if (argc != 3 && argc != 4) {
    fprintf(stderr, "usage: %s CHECKPOINT COUNTRIES [URL]\n", argv[0]);
    return 2;
  }
  const driftway_setting settings[] = {{"checkpoint", argv[1]}, {"from", argv[3]}};
  driftway_follower* follower;
  if (driftway_follow(settings, argc - 2, NULL, NULL, &follower) == DRIFTWAY_OK) {
    for (uint64_t seen = 0; driftway_wait(follower, &seen, -1) == DRIFTWAY_OK;) print_choice(follower, argv[2]);
  }
  fprintf(stderr, "%s\n", driftway_last_error());
  driftway_follower_free(follower);
  return 1;
}
