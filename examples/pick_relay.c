/* Picks one relay of some countries. It keeps no state, and so takes any verdict that is still valid.
 *
 *   cc pick_relay.c $(pkg-config --cflags --libs driftway-audit) -o pick_relay
 *   ./pick_relay IS,CH < checkpoint.bin
 */
#include <driftway_audit.h>
#include <stdio.h>
#include <time.h>

static uint8_t checkpoint[1 << 24];

int main(int argc, char** argv) {
  const driftway_setting filter = {"country", argc == 2 ? argv[1] : ""};
  const driftway_choice* choice;
  driftway_client* client = driftway_new();
  if (driftway_load_bytes(client, checkpoint, fread(checkpoint, 1, sizeof checkpoint, stdin)) ||
      driftway_refresh_from_mirrors(client, NULL, NULL, time(NULL)) ||
      driftway_choose_at(client, &filter, 1, time(NULL), &choice)) {
    fprintf(stderr, "use no relay: %s\n", driftway_error(client));
    return 1;
  }
  const driftway_relay* relay = driftway_pick_relay(choice);
  printf("%s\t%s\n", relay->id, relay->addresses);
  driftway_relay_free(relay);
  driftway_choice_free(choice);
  driftway_free(client);
}
