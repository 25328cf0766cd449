/* Driftway Audit's client library: relays that are where they say, without trusting the node that answers.
 *
 * A client is for one thread at a time. A function that fails returns nonzero, and driftway_error says why.
 * Times are Unix seconds, from the caller's clock. */
#ifndef DRIFTWAY_AUDIT_H
#define DRIFTWAY_AUDIT_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-use-using,readability-identifier-naming): this is C. */
typedef struct driftway_client driftway_client;

typedef struct {
  const uint8_t* data;
  size_t size;
} driftway_bytes;

/* Gets `path` from `source`, over a circuit for instance, and returns 0. `file` must last until the next call. */
typedef int (*driftway_download)(void* user, const char* source, const char* path, driftway_bytes* file);

/* All zero passes every verified relay. Country lists are ISO codes with commas between them, such as "IS,NO".
 * NULL is no list, and an empty one is an error. A territory counts under its state too. */
typedef struct {
  const char* countries;          /* The claim is in one of these. */
  const char* excluded_countries; /* The evidence rules out every one of these. */
  uint16_t least_margin;
  int include_unverified;
} driftway_filter;

/* Valid during the call that receives it. */
typedef struct {
  const char* id;
  const char* addresses; /* As measured, with a space between IPv4 and IPv6. */
  const char* country;   /* As claimed. */
  const char* status;    /* Only "verified" is acceptance. */
  const char* reason;
  const char* possible_countries; /* Empty if the evidence rules out none. */
  double score;                   /* These four are NaN without driftway_add_diagnostics. */
  double latitude;                /* Estimated. These three are NaN if there is no estimate. */
  double longitude;
  double radius_km;
  int64_t verified_since_epoch; /* Or -1. */
  uint16_t margin;
  uint16_t within_km; /* It is no farther from its claim. 20015 if nothing is proven, 0 unless verified. */
  const char* basis;  /* Who vouches for the claim: "other-places", only its "own-town", or "none". */
} driftway_relay;

typedef struct {
  uint32_t epoch;
  int64_t closed_at;
  int64_t valid_until;
  uint32_t enrolled; /* The bound on colluders holds for these relays, out of the directory's. */
  uint32_t directory_size;
} driftway_summary;

typedef void (*driftway_visit)(void* user, const driftway_relay* relay);
/* NOLINTEND(modernize-use-using,readability-identifier-naming) */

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
 * verdict. It succeeds if the client then holds a valid one.
 * With `download` NULL the library uses HTTP, and asks the next mirror beside one that is slow. Otherwise it calls
 * `download` on this thread, with ADDRESS:PORT as the source, and a slow mirror costs as long as `download` waits. */
int driftway_refresh_from_mirrors(driftway_client* client, driftway_download download, void* user, int64_t now);

/* The same with these sources only, in order. With `download` NULL they are URLs. */
int driftway_refresh(driftway_client* client, const char* const* sources, size_t source_count,
                     driftway_download download, void* user, int64_t now);

/* Downloads the full verdict, a hundred times the size of a refresh, from these sources, or with none from a mirror.
 * Selections use it until the next refresh or load. */
int driftway_add_diagnostics(driftway_client* client, const char* const* sources, size_t source_count,
                             driftway_download download, void* user);

/* When to refresh next. Ask once after each refresh, also one that failed: the time is drawn anew at each call. */
int driftway_next_refresh(driftway_client* client, int64_t now, int64_t* when);

/* Sends all of the library's HTTP through a proxy, such as "socks5h://127.0.0.1:9050", and never around it.
 * With NULL, as at first, the environment's http_proxy, https_proxy, all_proxy and no_proxy apply, except to a source
 * on loopback, which then may not redirect. */
int driftway_set_proxy(driftway_client* client, const char* proxy);

/* These fail if the verdict has expired. `filter` may be NULL. */
int driftway_summarize(driftway_client* client, int64_t now, driftway_summary* summary);

/* Of each country that the filter lists, visits only the relays with the strongest evidence that the country offers,
 * unless include_unverified is set. Their basis, within_km and possible_countries say what that evidence is. */
int driftway_select(driftway_client* client, const driftway_filter* filter, int64_t now, driftway_visit visit,
                    void* user);

/* The same, with each country's other verified relays too. */
int driftway_select_any_evidence(driftway_client* client, const driftway_filter* filter, int64_t now,
                                 driftway_visit visit, void* user);

#ifdef __cplusplus
}
#endif

#endif
