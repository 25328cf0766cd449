/* Prints the relays with the strongest evidence of being in one country, and what that evidence is. It keeps its state
 * in CHECKPOINT.state, so that no mirror can roll it back.
 *
 *   cc verified_relays.c $(pkg-config --cflags --libs driftway-audit) -o verified_relays
 *   ./verified_relays checkpoint.bin IS
 */
#define _XOPEN_SOURCE 700
#include <driftway_audit.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

/* No bytes if the file cannot be read. They last until the next call. */
static driftway_bytes read_file(const char* path) {
  static uint8_t buffer[32 << 20];
  driftway_bytes bytes = {buffer, 0};
  FILE* file = fopen(path, "rb");
  if (file == NULL) return bytes;
  bytes.size = fread(buffer, 1, sizeof buffer, file);
  fclose(file);
  return bytes;
}

/* Through a draft, so that a full disk or a crash leaves the old file whole. A link to it stays. */
static int replace_file(const char* path, driftway_bytes bytes) {
  char target[PATH_MAX], draft[PATH_MAX + sizeof ".draft"];
  if (realpath(path, target) != NULL) path = target;
  snprintf(draft, sizeof draft, "%s.draft", path);
  FILE* file = fopen(draft, "wb");
  if (file == NULL) return 1;
  struct stat old;
  if (stat(path, &old) == 0) fchmod(fileno(file), old.st_mode);
  const int written = fwrite(bytes.data, 1, bytes.size, file) == bytes.size && !fflush(file) && !fsync(fileno(file));
  if (fclose(file) == 0 && written) return rename(draft, path);
  return 1;
}

static void print_relay(void* user, const driftway_relay* relay) {
  (void)user;
  printf("%s\t%s\t%u\t%s\t%u km\t%s\n", relay->id, relay->addresses, relay->margin, relay->basis, relay->within_km,
         relay->possible_countries);
}

static int report(const char* what, const char* cause) {
  fprintf(stderr, "%s: %s\n", what, cause);
  return 1;
}

/* After a new launch, the state under the usual name is the old network's. */
static int step_aside_for_other_networks(driftway_client* client, char path[FILENAME_MAX]) {
  const char* suffix;
  char own[FILENAME_MAX];
  if (driftway_state_suffix(client, &suffix)) return 1;
  snprintf(own, sizeof own, "%s%s", path, suffix);
  int is_aside = access(own, F_OK) == 0;
  if (!is_aside && access(path, F_OK) == 0) {
    const driftway_bytes usual = read_file(path);
    driftway_is_foreign_state(client, usual.data, usual.size, &is_aside); /* If it is damaged, resuming says so. */
  }
  if (is_aside) strcpy(path, own);
  return 0;
}

static int run(driftway_client* client, const char* checkpoint, const char* country, const char* const* urls,
               size_t url_count) {
  char state_path[FILENAME_MAX], lock_path[FILENAME_MAX];
  snprintf(state_path, sizeof state_path, "%s.state", checkpoint);
  snprintf(lock_path, sizeof lock_path, "%s.lock", checkpoint);

  const driftway_bytes trusted = read_file(checkpoint);
  if (trusted.size == 0) return report(checkpoint, "it is missing, unreadable or empty");
  if (driftway_load(client, trusted)) return report(checkpoint, driftway_error(client));

  /* Held until the program ends, or a slower run could overwrite a later state. */
  const int lock = open(lock_path, O_WRONLY | O_CREAT, 0666);
  const struct flock whole = {.l_type = F_WRLCK};
  if (lock < 0 || fcntl(lock, F_SETLKW, &whole)) return report(lock_path, strerror(errno));
  if (step_aside_for_other_networks(client, state_path)) return report(state_path, driftway_error(client));
  if (access(state_path, F_OK) == 0 && driftway_resume(client, read_file(state_path), time(NULL))) {
    report(state_path, driftway_error(client));
    return report(state_path, "remove it to start again from the checkpoint");
  }

  /* The clock is read for each call, since a download or a sleep may come between any two. */
  const int failed = url_count == 0 ? driftway_refresh_from_mirrors(client, NULL, NULL, time(NULL))
                                    : driftway_refresh(client, urls, url_count, NULL, NULL, time(NULL));
  if (failed) report("no verdict", driftway_error(client));
  /* Also after a failure, which may have shown that the clock is slow. */
  driftway_bytes state;
  if (driftway_save(client, &state)) return report(state_path, driftway_error(client));
  if (replace_file(state_path, state)) return report(state_path, strerror(errno));
  if (failed) return 1;
  const driftway_filter filter = {.countries = country};
  if (driftway_select(client, &filter, time(NULL), print_relay, NULL)) return report(country, driftway_error(client));
  return fflush(stdout) ? report("standard output", strerror(errno)) : 0;
}

int main(int argc, char** argv) {
  if (argc < 3) {
    fprintf(stderr, "usage: %s CHECKPOINT COUNTRY [URL...]\n", argv[0]);
    return 2;
  }
  driftway_client* client = driftway_new();
  if (client == NULL) return 1;
  const int failed = run(client, argv[1], argv[2], (const char* const*)argv + 3, argc - 3);
  driftway_free(client);
  return failed;
}
