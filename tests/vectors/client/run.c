/* Runs cases.txt through driftway_core.h, step by step. Run it in this folder. */
#include <driftway_core.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* It has one thread, and reads only our own file. */
/* NOLINTBEGIN(concurrency-mt-unsafe,bugprone-unchecked-string-to-number-conversion) */

enum { kMost = 16, kLongest = 200, kLargestFile = 1 << 20 };

static driftway_client* client;
static const driftway_choice* choice;
static size_t relays_seen;
static long long now;
static char served[kMost][2][kLongest];
static int served_count;
static driftway_setting settings[kMost];
static uint8_t file[kLargestFile];

static size_t read_file(const char* name) {
  FILE* stream = fopen(name, "rb");
  if (stream == NULL) exit(2);
  const size_t size = fread(file, 1, sizeof file, stream);
  fclose(stream);
  return size;
}

static const char* word(void) { return strtok(NULL, " \n"); }

/* The rest of the line, after the first `count`. */
static size_t read_settings(size_t count) {
  for (char* name; (name = strtok(NULL, "=\n")) != NULL; ++count) settings[count] = (driftway_setting){name, word()};
  return count;
}

static int configure(void) {
  settings[0] = (driftway_setting){"from", "mirror"};
  return driftway_configure(client, settings, read_settings(1));
}

static int refresh(void) {
  const uint8_t entropy[DRIFTWAY_ENTROPY_BYTES] = {0};
  const driftway_action* action;
  int code = driftway_begin_refresh(client, entropy);
  while (!code && !(code = driftway_step(client, now * 1000, 0, &action)) && action->kind == DRIFTWAY_GET) {
    const char* path = strchr(action->url + strlen("http://"), '/');
    int place = 0;
    while (place < served_count && strcmp(served[place][0], path) != 0) ++place;
    const int has = place < served_count;
    driftway_deliver(client, action->download, has ? 200 : 404, NULL, file, has ? read_file(served[place][1]) : 0);
  }
  return code || action->kind == DRIFTWAY_DONE ? code : -1;
}

static int has_relay(size_t place, const char* id, const char* weight) {
  const driftway_relay* relay = driftway_relay_at(choice, place);
  if (relay == NULL) return 0;
  char shown[kLongest];
  snprintf(shown, sizeof shown, "%.6f", relay->weight);
  const int is_same = strcmp(relay->id, id) == 0 && (weight == NULL || strcmp(shown, weight) == 0);
  driftway_relay_free(relay);
  return is_same;
}

static int holds(const char* verb) {
  if (strcmp(verb, "case") == 0) {
    driftway_free(client);
    client = driftway_new();
    served_count = 0;
    word();
    return !configure();
  }
  if (strcmp(verb, "set") == 0) return !configure();
  const char* first = word();
  if (strcmp(verb, "load") == 0) return !driftway_load_bytes(client, file, read_file(first));
  if (strcmp(verb, "resume") == 0) return !driftway_resume_bytes(client, file, read_file(first), now);
  if (strcmp(verb, "now") == 0) return (now = atoll(first)) != 0;
  if (strcmp(verb, "serve") == 0) {
    snprintf(served[served_count][0], kLongest, "%s", first);
    return snprintf(served[served_count++][1], kLongest, "%s", word());
  }
  if (strcmp(verb, "refresh") == 0) return refresh() == atoi(first);
  if (strcmp(verb, "choose") == 0) {
    driftway_choice_free(choice);
    relays_seen = 0;
    return driftway_choose_at(client, settings, read_settings(0), now, &choice) == atoi(first);
  }
  if (strcmp(verb, "relay") == 0) return has_relay(relays_seen++, first, word());
  if (strcmp(verb, "pick") == 0) {
    uint8_t entropy[DRIFTWAY_ENTROPY_BYTES];
    for (size_t place = 0; place < sizeof entropy; ++place) sscanf(first + 2 * place, "%2hhx", &entropy[place]);
    return relays_seen == choice->count && has_relay(driftway_pick(choice, entropy), word(), NULL);
  }
  if (strcmp(verb, "expired_for") == 0) return choice->expired_for == atoll(first);
  return strcmp(verb, "restarted_at_epoch") == 0 && choice->restarted_at_epoch == atoll(first);
}

int main(void) {
  FILE* cases = fopen("cases.txt", "r");
  int number = 0;
  for (char line[kLongest]; cases != NULL && fgets(line, sizeof line, cases);) {
    ++number;
    if (line[0] == '#' || line[0] == '\n' || holds(strtok(line, " \n"))) continue;
    fprintf(stderr, "line %d of cases.txt fails. %s\n", number, driftway_error(client));
    return 1;
  }
  printf("all %d lines hold\n", number);
  return number == 0;
}
/* NOLINTEND(concurrency-mt-unsafe,bugprone-unchecked-string-to-number-conversion) */
