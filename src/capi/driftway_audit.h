/* Driftway Audit's client library: relays that are where they say, without trusting the node that answers.
 *
 * Most programs want a follower, which keeps the verdict and its file fresh on a thread of its own. A client, further
 * down, leaves the threads, the files and the clock to its caller. Times are Unix seconds. */
#ifndef DRIFTWAY_AUDIT_H
#define DRIFTWAY_AUDIT_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-use-using,readability-identifier-naming): this is C. */

/* What every function that returns an int returns. A later release may add causes. */
enum {
  DRIFTWAY_OK = 0,
  DRIFTWAY_FAILED = 1,             /* For a cause that has no code of its own. */
  DRIFTWAY_TOO_FEW_RELAYS = 2,     /* None passes the filter, or fewer than least_count. Use no relay, and not any. */
  DRIFTWAY_BAD_ARGUMENT = 3,       /* Such as an unknown country or setting. */
  DRIFTWAY_BAD_FILE = 4,           /* A file is unreadable, damaged, foreign or too old, or cannot be saved. */
  DRIFTWAY_CHECKPOINT_TOO_OLD = 5, /* Get a new one. */
  DRIFTWAY_NO_VERDICT = 6,         /* No source has given one that passes the checks. Try later. */
  DRIFTWAY_EXPIRED = 7,            /* The verdict has expired, and no source has given a later one. Try later. */
  DRIFTWAY_WRONG_CLOCK = 8,        /* The clock is behind a checked verdict's close, so no older one is used. */
  DRIFTWAY_CANCELLED = 9,
  DRIFTWAY_OUT_OF_MEMORY = 10,
  DRIFTWAY_TIMED_OUT = 11
};

typedef struct driftway_follower driftway_follower;
typedef struct driftway_client driftway_client;

typedef struct {
  const char* name;
  const char* value; /* Numbers are decimal, and a switch is "1" or "0". An unknown name or value is an error. */
} driftway_setting;

typedef struct {
  const uint8_t* data;
  size_t size;
} driftway_bytes;

/* Gets `path` from `source`, over a circuit for instance, and returns 0. `file` must last until the next call. */
typedef int (*driftway_download)(void* user, const char* source, const char* path, driftway_bytes* file);

/* All zero passes every verified relay. Country lists are ISO codes or groups with commas between them, such as
 * "IS,@eu". NULL is no list, and an empty one is an error. A territory counts under its state too. */
typedef struct {
  const char* countries;          /* The claim is in one of these. */
  const char* excluded_countries; /* The evidence rules out every one of these. */
  uint16_t least_margin;
  int include_unverified;
} driftway_filter;

/* A relay as a Tor consensus has it. All zero unless the choice was made with one. */
typedef struct {
  const char* fingerprint;
  const char* nickname;
  const char* flags;  /* With commas between them. */
  uint32_t bandwidth; /* Its weight, which is about kilobytes a second. */
} driftway_router;

/* Valid during the call that receives it. */
typedef struct {
  const char* id;
  const char* addresses; /* As measured, with a space between IPv4 and IPv6. */
  const char* country;   /* As claimed. */
  const char* status;    /* Only "verified" is acceptance. */
  const char* reason;
  const char* possible_countries; /* Empty if the evidence rules out none. */
  double score;                   /* These four are NaN without driftway_add_diagnostics. */
  double latitude;                /* Estimated. These three are NaN if the times give no position. */
  double longitude;
  double radius_km;
  int64_t verified_since_epoch; /* Or -1. */
  uint16_t margin;
  uint16_t within_km; /* Its witnesses rule out places beyond this. 20015 if they do not, 0 unless verified. */
  const char* basis;  /* From the strongest: "proven", "other-places", "own-town" or "none". */
  driftway_router router;
} driftway_relay;

typedef struct {
  uint32_t epoch;
  int64_t closed_at;
  int64_t valid_until;
  uint32_t enrolled;       /* The bound on colluders holds for these relays, out of the directory's. */
  uint32_t directory_size; /* All of the network's relays, also those that take no part. */
} driftway_summary;

/* The library makes these two, and they never change, so threads may share them. Each outlives what it came from. */
typedef struct {
  driftway_summary summary;
  int64_t successor_due; /* From then on a later verdict may exist. */
} driftway_snapshot;

typedef struct {
  size_t count;        /* Never 0. */
  const char* account; /* What each filter removed, in words. */
} driftway_choice;

typedef void (*driftway_visit)(void* user, const driftway_relay* relay);
/* NOLINTEND(modernize-use-using,readability-identifier-naming) */

/* FOLLOWERS. Any thread may call these at any time, but not in the child of a fork. They go by the system's clock.
 * A program may exit while a follower runs: the library then breaks off its own downloads. */

/* Why this thread's last call of one of them failed. It lasts until its next. */
const char* driftway_last_error(void);

/* Reads the files, and returns without waiting for a download. The settings are fetch's options:
 *   checkpoint   The path of a checkpoint, or of a genesis file under 30 days old.
 *   state        The file that refuses rollbacks. The default is fetch's own, in ~/.local/state.
 *   no_state     A switch: keep nothing on disk.
 *   from         A source to ask in place of the network's mirrors. It may be repeated.
 *   proxy        As for driftway_set_proxy.
 *   ca_file      As for driftway_set_ca_file.
 *   timeout      Seconds that a source may stall, 20 by default. A whole refresh may take twelve times that,
 *                or up to sixty if mirrors fill a slow line with junk.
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
 * has expired meanwhile. The settings are fetch's options:
 *   country       A list, as in driftway_filter. Of each, only the relays with the strongest evidence pass.
 *   not_in        A list of countries that the evidence must rule out. Repeated lists add up.
 *   least_basis   "own-town", "other-places" or "proven".
 *   least_margin  So many witnesses would have to be lying.
 *   least_count   Fail if fewer relays pass. At least 1, the default.
 *   any_evidence  A switch: a country's weaker relays pass too.
 *   all           A switch: so do those that are not verified.
 *   groups        The path of a CSV file of group,countries, whose groups the lists may use.
 *   consensus     The path of a Tor consensus, with Tor's cached-certs beside it, by which its signatures are
 *                 checked. Only its running routers pass. The next three need it.
 *   hop           "entry", "middle" or "exit": the router must suit it.
 *   flags         It must have all of these, such as "Fast,Stable".
 *   least_bandwidth  And at least this weight.
 * Each call reads those files again. */
int driftway_choose(const driftway_snapshot* snapshot, const driftway_setting* settings, size_t setting_count,
                    const driftway_choice** choice);
void driftway_choice_free(const driftway_choice* choice);

/* Visits `count` of the chosen relays, from the one at `first`, in the order of their ids. */
int driftway_visit_choice(const driftway_choice* choice, size_t first, size_t count, driftway_visit visit, void* user);

/* CLIENTS. Each is for one thread at a time. If a function fails, driftway_error says why. */

driftway_client* driftway_new(void); /* NULL if memory has run out. */
void driftway_free(driftway_client* client);
const char* driftway_error(const driftway_client* client); /* Lasts until the next call with this client. */

/* Starts from a checkpoint, from a genesis file under 30 days old, or from what driftway_save gave. */
int driftway_load(driftway_client* client, driftway_bytes trusted);

/* After driftway_load, goes on from what driftway_save gave in an earlier run. It keeps the later committee of
 * the two, and that committee's later verdict, so it never goes back, and may be called at any time. After a checkpoint
 * of a later term there is no verdict until a refresh. It fails if the state is damaged. */
int driftway_resume(driftway_client* client, driftway_bytes state, int64_t now);

/* Keep this between runs: it is what refuses a rollback, and what keeps the checkpoint young.
 * Write it to a draft, sync that and rename it. Runs that share a file must hold a lock from their last resume to then.
 * `state` lasts until the next call with this client. */
int driftway_save(driftway_client* client, driftway_bytes* state);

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

/* When to refresh next. Ask once after each refresh, also one that failed: the time is drawn anew at each call. */
int driftway_next_refresh(driftway_client* client, int64_t now, int64_t* when);

/* Sends all of the library's HTTP through a proxy, such as "socks5h://127.0.0.1:9050", and never around it.
 * With NULL, as at first, a proxy variable for any scheme and in any case does the same, except for loopback and the
 * hosts in no_proxy. With neither, a call that has an .onion among its sources fails, and sends nothing. */
int driftway_set_proxy(driftway_client* client, const char* proxy);

/* A PEM file of the certificate authorities for HTTPS. With NULL, as at first, it is SSL_CERT_FILE or the system's. */
int driftway_set_ca_file(driftway_client* client, const char* path);

/* These fail if the verdict has expired. `filter` may be NULL. */
int driftway_summarize(driftway_client* client, int64_t now, driftway_summary* summary);

/* Of each country that the filter lists, visits only the relays with the strongest evidence that the country offers,
 * unless include_unverified is set. Their basis, within_km and possible_countries say what that evidence is.
 * If no relay passes, it returns DRIFTWAY_TOO_FEW_RELAYS, and the error names the setting that left none. */
int driftway_select(driftway_client* client, const driftway_filter* filter, int64_t now, driftway_visit visit,
                    void* user);

/* The same, with each country's other verified relays too. */
int driftway_select_any_evidence(driftway_client* client, const driftway_filter* filter, int64_t now,
                                 driftway_visit visit, void* user);

#ifdef __cplusplus
}
#endif

#endif
