/* Driftway Audit's client library: relays that are where they say, without trusting the node that answers.
 *
 * driftway_core.h has the client itself, and its choices. This adds functions that download for it, and followers,
 * which keep the verdict and its file fresh on a thread of their own. Times are Unix seconds. */
#ifndef DRIFTWAY_AUDIT_H
#define DRIFTWAY_AUDIT_H

#include "driftway_core.h"

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-use-using,readability-identifier-naming): this is C. */

typedef struct driftway_follower driftway_follower;

/* Gets `path` from `source`, over a circuit for instance, and returns 0. `file` must last until the next call.
 * A source is ADDRESS:PORT, or a URL. If that starts with https, its certificate must be checked. */
typedef int (*driftway_download)(void* user, const char* source, const char* path, driftway_bytes* file);

/* All zero passes every verified relay. Country lists are ISO codes or groups with commas between them, such as
 * "IS,@eu". NULL is no list, and an empty one is an error. A territory counts under its state too. */
typedef struct {
  const char* countries;          /* The claim is in one of these. */
  const char* excluded_countries; /* The evidence rules out every one of these. */
  uint16_t least_margin;
  int include_unverified;
} driftway_filter;

/* One checked verdict. It never changes, so threads may share it, and it outlives what it came from. */
typedef struct {
  driftway_summary summary;
  int64_t successor_due; /* From then on a later verdict may exist. */
} driftway_snapshot;

/* `relay` is valid during the call. */
typedef void (*driftway_visit)(void* user, const driftway_relay* relay);
/* NOLINTEND(modernize-use-using,readability-identifier-naming) */

/* FOLLOWERS, which only the shared library has. Any thread may call these at any time, but not in the child of a fork.
 * They go by the system's clock. A program may exit while a follower runs: the library then breaks off its own
 * downloads. */

/* Why this thread's last call of one of them failed. It lasts until its next. */
const char* driftway_last_error(void);

/* Reads the files, and returns without waiting for a download. The settings are fetch's options:
 *   checkpoint   The path of a checkpoint, or of a genesis file under 30 days old.
 *   state        The file that refuses rollbacks. The default is fetch's own, in ~/.local/state.
 *   no_state     A switch: keep nothing on disk.
 *   proxy        As for driftway_set_proxy.
 *   ca_file      As for driftway_set_ca_file.
 *   from, timeout, allow_expired  As for driftway_configure.
 *   diagnostics  A switch: download the full verdict too, with scores and positions.
 * With `download` NULL it uses HTTP. Otherwise its thread calls that, with ADDRESS:PORT or a `from` as the source. */
int driftway_follow(const driftway_setting* settings, size_t setting_count, driftway_download download, void* user,
                    driftway_follower** follower);

/* Breaks off any download, or waits for the caller's `download` to return, and ends the thread. From then on
 * driftway_wait returns DRIFTWAY_CANCELLED. The last verdict can be read until it expires. */
void driftway_cancel(driftway_follower* follower);
void driftway_follower_free(driftway_follower* follower); /* Cancels it too. No other thread may still be using it. */

/* Waits until a refresh has ended or the verdict has expired since the call that last set `*seen`, which starts as 0.
 * A current verdict from the state counts as a refresh. Otherwise it returns DRIFTWAY_TIMED_OUT after `timeout_ms`, or
 * never if that is negative. */
int driftway_wait(driftway_follower* follower, uint64_t* seen, int64_t timeout_ms);

/* Fails if the last refresh did, or found no current verdict. The verdict that is held may still be valid. */
int driftway_check_refresh(driftway_follower* follower);

/* The newest verdict, without waiting for any download. It fails if there is no valid one, and says why. */
int driftway_take_snapshot(driftway_follower* follower, const driftway_snapshot** snapshot);
void driftway_snapshot_free(const driftway_snapshot* snapshot);

/* The relays that pass a filter. It fails if there are none, and names the setting that left none, or if the verdict
 * has expired meanwhile. It takes the settings of driftway_choose_at, and these:
 *   groups        The path of a CSV file of group,countries, whose groups the lists may use.
 *   consensus     The path of a Tor consensus, with Tor's cached-certs beside it, by which its signatures are
 *                 checked. Only its running routers pass. The next three need it.
 *   hop           "entry", "middle" or "exit": the router must suit it.
 *   flags         It must have all of these, such as "Fast,Stable".
 *   least_bandwidth  And at least this weight.
 * Each call reads those files again. */
int driftway_choose(const driftway_snapshot* snapshot, const driftway_setting* settings, size_t setting_count,
                    const driftway_choice** choice);

/* Visits `count` of the chosen relays, from the one at `first`, in the order of their ids. */
int driftway_visit_choice(const driftway_choice* choice, size_t first, size_t count, driftway_visit visit, void* user);

/* One chosen relay, drawn by weight from the system's entropy. Free it. NULL if memory has run out. */
const driftway_relay* driftway_pick_relay(const driftway_choice* choice);

/* CLIENTS, as in driftway_core.h. The static library's own HTTP reaches only plain mirrors, by their addresses. It
 * fails rather than go around a proxy or a proxy variable: give it a `download` then, or refresh step by step. */

/* Asks the mirrors that the checkpoint or the last verdict names, in a random order, until one gives the current
 * verdict. It gives up after four minutes, or up to twenty if mirrors fill a slow line with junk.
 * It succeeds if the client then holds a valid one.
 * With `download` NULL the library uses HTTP, and asks the next mirror beside one that is slow. Otherwise it calls
 * `download` on this thread, with ADDRESS:PORT as the source, and a slow mirror costs as long as `download` waits. */
int driftway_refresh_from_mirrors(driftway_client* client, driftway_download download, void* user, int64_t now);

/* The same with these sources only, in order. With `download` NULL they are URLs. */
int driftway_refresh(driftway_client* client, const char* const* sources, size_t source_count,
                     driftway_download download, void* user, int64_t now);

/* Downloads the full verdict, a hundred times the size of a refresh, from these sources, or with none from a mirror.
 * Selections take their scores and positions from it, and nothing else, until the next refresh or load. */
int driftway_add_diagnostics(driftway_client* client, const char* const* sources, size_t source_count,
                             driftway_download download, void* user);

/* driftway_plan_refresh, with the system's entropy. */
int driftway_next_refresh(driftway_client* client, int64_t now, int64_t* when);

/* Sends all of the library's HTTP through a proxy, such as "socks5h://127.0.0.1:9050", and never around it.
 * With NULL, as at first, a proxy variable for any scheme and in any case does the same, except for loopback and the
 * hosts in no_proxy. With neither, a call that has an .onion among its sources fails, and sends nothing. */
int driftway_set_proxy(driftway_client* client, const char* proxy);

/* A PEM file of the certificate authorities for HTTPS. With NULL, as at first, it is SSL_CERT_FILE or the system's. */
int driftway_set_ca_file(driftway_client* client, const char* path);

/* Of each country that the filter lists, visits only the relays with the strongest evidence that the country offers,
 * unless include_unverified is set. Their basis, within_km and possible_countries say what that evidence is.
 * If no relay passes, it returns DRIFTWAY_TOO_FEW_RELAYS, and the error names the setting that left none.
 * `filter` may be NULL. */
int driftway_select(driftway_client* client, const driftway_filter* filter, int64_t now, driftway_visit visit,
                    void* user);

/* The same, with each country's other verified relays too. */
int driftway_select_any_evidence(driftway_client* client, const driftway_filter* filter, int64_t now,
                                 driftway_visit visit, void* user);

#ifdef __cplusplus
}
#endif

#endif
