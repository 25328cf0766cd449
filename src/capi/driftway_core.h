/* Driftway Audit's client, without I/O, threads or a clock: relays that are where they say, from bytes and the time.
 *
 * Every build of the library has these functions, WebAssembly too. driftway_audit.h adds those that download.
 * Times are Unix seconds, unless their names end in _ms. */
#ifndef DRIFTWAY_CORE_H
#define DRIFTWAY_CORE_H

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

enum { DRIFTWAY_ENTROPY_BYTES = 32 }; /* Secret random bytes, fresh for each call that takes them. */

typedef struct driftway_client driftway_client;

typedef struct {
  const char* name;
  const char* value; /* Numbers are decimal, and a switch is "1" or "0". An unknown name or value is an error. */
} driftway_setting;

typedef struct {
  const uint8_t* data;
  size_t size;
} driftway_bytes;

/* A relay as a Tor consensus has it. All zero unless the choice was made with one. */
typedef struct {
  const char* fingerprint;
  const char* nickname;
  const char* flags;  /* With commas between them. */
  uint32_t bandwidth; /* Its weight, which is about kilobytes a second. */
} driftway_router;

/* The library makes these, and a later release may add fields at the end. */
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
  double weight; /* Pick in proportion to this. The chosen relays of one IPv4 /24 or IPv6 /48 have at most 1 in all. */
  double claimed_latitude;
  double claimed_longitude;
} driftway_relay;

typedef struct {
  uint32_t epoch;
  int64_t closed_at;
  int64_t valid_until;
  uint32_t enrolled;       /* The bound on colluders holds for these relays, out of the directory's. */
  uint32_t directory_size; /* All of the network's relays, also those that take no part. 0 if not stated. */
} driftway_summary;

/* The relays that passed a filter. It never changes, so threads may share it, and it outlives what it came from. */
typedef struct {
  size_t count;        /* Never 0. */
  const char* account; /* What each filter removed, in words. */
  driftway_summary summary;
  int64_t successor_due;      /* From then on a later verdict may exist. */
  int64_t expired_for;        /* Seconds since valid_until, when it was chosen. Always 0 without allow_expired. */
  int64_t restarted_at_epoch; /* The first epoch after the last restart that the client has followed, or -1. */
  const char* network;        /* Its id, in hex. */
} driftway_choice;

enum {
  DRIFTWAY_DONE = 0, /* The refresh is over, and every download has been answered or dropped. */
  DRIFTWAY_GET = 1,  /* Start to download `url`, beside any others, and step again. */
  DRIFTWAY_DROP = 2, /* Break off that download, and step again. */
  DRIFTWAY_WAIT = 3  /* Step again once a download has ended, or after `wait_ms`. */
};

typedef struct {
  uint32_t kind;
  uint32_t download;   /* Its number, which no other download of this client has. */
  const char* url;     /* Follow no redirect yourself, and send no cookie. */
  uint32_t most_bytes; /* Once the body is longer, break off and deliver status 0. */
  uint32_t wait_ms;
} driftway_action;
/* NOLINTEND(modernize-use-using,readability-identifier-naming) */

/* A client is for one thread at a time. If a function fails, driftway_error says why. */
driftway_client* driftway_new(void); /* NULL if memory has run out. */
void driftway_free(driftway_client* client);
const char* driftway_error(const driftway_client* client); /* Lasts until the next call with this client. */

/* Replaces the client's settings:
 *   from           A URL to ask in place of the network's mirrors. It may be repeated.
 *   https_only     A switch, for browsers: of the network's mirrors, ask only those that the checkpoint names by URL.
 *   proxied        A switch: the caller's downloads take a proxy or a circuit, so sound mirrors are slower.
 *   timeout        Seconds that a source may stall, 20 by default. A whole refresh may take twelve times that,
 *                  or up to sixty if mirrors fill a slow line with junk. The next after that gets 15 minutes more.
 *   allow_expired  Hours, up to 24, for which to go on with an expired verdict if no source has a later one. */
int driftway_configure(driftway_client* client, const driftway_setting* settings, size_t setting_count);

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

/* The same two, for languages that pass no struct by value. */
int driftway_load_bytes(driftway_client* client, const uint8_t* trusted, size_t size);
int driftway_resume_bytes(driftway_client* client, const uint8_t* state, size_t size, int64_t now);

/* After a new launch, the kept state is another network's, and neither may be lost. So a client's state is under the
 * usual name with this suffix if there is one there, or if the one under the usual name is foreign.
 * `suffix` lasts until the next call with this client. The second fails if the state is damaged. */
int driftway_state_suffix(driftway_client* client, const char** suffix);
int driftway_is_foreign_state(driftway_client* client, const uint8_t* state, size_t size, int* is_foreign);

/* Ask this before each download that takes no proxy. `environment` is the process's, each as NAME=VALUE.
 * DRIFTWAY_BAD_ARGUMENT: the user has named a proxy there. DRIFTWAY_FAILED: only this URL needs one, being an onion. */
int driftway_check_direct(driftway_client* client, const char* url, const char* const* environment, size_t count);

/* A REFRESH, STEP BY STEP. Begin it, and call driftway_step until that fails or says DRIFTWAY_DONE. The client draws
 * the mirrors, asks a second beside a slow one, gives up on those that stall, and renews a checkpoint that is too old.
 * Meanwhile it can save, and choose from the verdict that it had before. To begin, load, resume or configure abandons
 * the refresh: drop its downloads. */
int driftway_begin_refresh(driftway_client* client, const uint8_t* entropy);

/* `steady_ms` is from any clock that is never set. `action` lasts until the next step. The last step succeeds if the
 * client then holds a verdict that it may use. Save the state after it, whether or not it does, and before you choose.
 */
int driftway_step(driftway_client* client, int64_t now_ms, int64_t steady_ms, const driftway_action** action);

/* How much of a download's body has come, and its Content-Length or -1. Say so before each step, or a long download
 * counts as stalled. Step after each MiB too, since all downloads share one budget. This and the next ignore a download
 * that was dropped. */
int driftway_progress(driftway_client* client, uint32_t download, size_t received_bytes, int64_t stated_bytes);

/* Ends a download with its HTTP status, its Retry-After header or NULL, and its body, also that of an error.
 * If there was no whole answer, `status` is 0 and `body` is the cause in words. */
int driftway_deliver(driftway_client* client, uint32_t download, int status, const char* retry_after,
                     const uint8_t* body, size_t size);

/* In place of that, for a status of 3xx with a Location header. If the client follows it, that is a new download. */
int driftway_redirect(driftway_client* client, uint32_t download, int status, const char* location);

/* What the user should know of the last refresh, a line each: sources that were passed over, a restart of the network,
 * a renewed checkpoint, an old or expired verdict. It lasts until the next refresh begins. */
const char* driftway_notices(const driftway_client* client);

/* When to refresh next. Ask once after each refresh, also one that failed: the time is drawn anew at each call. */
int driftway_plan_refresh(driftway_client* client, const uint8_t* entropy, int64_t now, int64_t* when);

/* The same for a loop, which sleeps for `sleep_ms` and asks again, and refreshes once that is 0. It goes by both
 * clocks, so neither a suspend nor a clock that is set back can put the refresh off. */
int driftway_sleep_before_refresh(driftway_client* client, const uint8_t* entropy, int64_t now_ms, int64_t steady_ms,
                                  uint32_t* sleep_ms);

/* CHOOSING. This and the next fail if there is no verdict, or it has expired. */
int driftway_summarize(driftway_client* client, int64_t now, driftway_summary* summary);

/* The relays that pass a filter. It fails if there are none, and names the setting that left none. The settings:
 *   country       ISO codes or groups, such as "IS,@eu". Of each, only the relays with the strongest evidence pass.
 *   not_in        A list of countries that the evidence must rule out. Repeated lists add up.
 *   least_basis   "own-town", "other-places" or "proven".
 *   least_margin  So many witnesses would have to be lying.
 *   least_count   Fail if fewer relays pass. At least 1, the default.
 *   any_evidence  A switch: a country's weaker relays pass too.
 *   all           A switch: so do those that are not verified. */
int driftway_choose_at(driftway_client* client, const driftway_setting* settings, size_t setting_count, int64_t now,
                       const driftway_choice** choice);
void driftway_choice_free(const driftway_choice* choice);

/* The place of one chosen relay, drawn by weight, so that many relays on one machine count as one.
 * SIZE_MAX if an argument is NULL, or memory has run out. */
size_t driftway_pick(const driftway_choice* choice, const uint8_t* entropy);

/* The chosen relays are in the order of their ids. NULL if there is no such place, or memory has run out. */
const driftway_relay* driftway_relay_at(const driftway_choice* choice, size_t place);
void driftway_relay_free(const driftway_relay* relay);

#ifdef __cplusplus
}
#endif

#endif
