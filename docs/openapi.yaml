openapi: 3.1.0
info:
  title: Driftway Audit node
  version: "1"
  description: >
    Routes tagged `local` are served only at the node's `local_http` address. So are those tagged `page`, unless it
    sets `public_page`. A `monitor_http` address serves all but the `local` ones, and only it and `local_http` serve those
    tagged `monitor`. Every GET also answers HEAD. A query parameter that a route does not list gets 400. Times are Unix milliseconds. See http.md.
servers:
  - {url: "http://127.0.0.1:7402", description: The local address.}
  - {url: "http://127.0.0.1:7401", description: The public address.}
paths:
  /v1/status:
    get:
      tags: [monitor]
      summary: How this node is doing.
      responses:
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/relays:
    get:
      tags: [monitor]
      summary: The health of each relay that this node hosts.
      responses:
        "200": {description: In the order of its settings., content: {application/json: {schema: {$ref: "#/components/schemas/HostedRelays"}}}}
        default: *error
  /metrics:
    get:
      tags: [monitor]
      summary: Gauges and counters for Prometheus.
      responses:
        "200": {description: The text format., content: {text/plain: {}}}
        default: *error
  /v1/genesis:
    get:
      tags: [public]
      summary: The genesis file. Compare its hash with one that you trust.
      responses: &bytes
        "200": {description: The canonical encoding., content: {application/octet-stream: {}}}
        "304": &unchanged {description: It matches If-None-Match.}
        default: *error
  /v1/handovers:
    get:
      tags: [public]
      summary: The last 32 handovers, or up to 32 from the committee of an epoch on. A Link header names the next page.
      parameters:
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Whole"}}
      responses: *bytes
  /v1/restarts/index:
    get: {tags: [public], summary: The records of the log's restarts. Nothing in it is proven., responses: *bytes}
  /v1/restarts/{first}:
    get:
      tags: [public]
      summary: A restart, with all that it takes to check it.
      parameters:
        - {name: first, in: path, required: true, description: Its first epoch., schema: {$ref: "#/components/schemas/Whole"}}
      responses: *bytes
  /v1/sightings:
    get:
      tags: [monitor]
      summary: For `restart`, the node's directory, and the places in the electorate that have pledged for its open epoch.
      responses:
        "200": {description: What it has seen., content: {application/json: {}}}
        default: *error
  /v1/endorsements:
    post:
      tags: [local]
      summary: Have the node endorse a restart. The body is the proposal, signed with the key of one of its relays.
      requestBody: {required: true, content: {text/plain: {}}}
      responses:
        "200": {description: The endorsement is on its disk., content: {application/json: {}}}
        default: *error
  /v1/epochs/{epoch}:
    parameters: &epoch [{$ref: "#/components/parameters/Epoch"}]
    get:
      tags: [public]
      summary: Where an epoch stands.
      responses:
        "200": {description: Its state., content: {application/json: {schema: {$ref: "#/components/schemas/Epoch"}}}}
        default: *error
  /v1/epochs/{epoch}/verdict:
    parameters: *epoch
    get: {tags: [public], summary: The verdict's canonical bytes. They are the same on every node., responses: *bytes}
  /v1/epochs/{epoch}/verdict.csv:
    parameters: *epoch
    get:
      tags: [public]
      summary: The verdict, with the fields of Relay as columns.
      parameters: &filter
        - {name: country, in: query, explode: false, description: "Only relays that claim one of these, or one of its territories. A group, such as `@eu`, stands for its countries.", schema: {type: array, items: {type: string}}}
        - {name: status, in: query, explode: false, schema: {type: array, items: {enum: [verified, rejected, unverified]}}}
        - {name: basis, in: query, explode: false, description: "`other-places` includes `proven`.", schema: {type: array, items: {enum: [proven, other-places, own-town]}}}
      responses:
        "200": {description: One row a relay., content: {text/csv: {}}}
        "304": *unchanged
        default: *error
  /v1/epochs/{epoch}/verdict.json:
    parameters: *epoch
    get:
      tags: [public]
      summary: The verdict as JSON.
      parameters: *filter
      responses:
        "200": {description: The table., content: {application/json: {schema: {$ref: "#/components/schemas/Verdict"}}}}
        "304": *unchanged
        default: *error
  /v1/epochs/{epoch}/verdict.geojson:
    parameters: *epoch
    get:
      tags: [public]
      summary: The verdict, with a point at each relay's claim.
      parameters: *filter
      responses:
        "200": {description: The map., content: {application/geo+json: {schema: {$ref: "#/components/schemas/Map"}}}}
        "304": *unchanged
        default: *error
  /v1/epochs/{epoch}/refresh/{step}:
    parameters: *epoch
    get:
      tags: [public]
      summary: All that a client needs to reach this epoch. Only the last complete epoch has these files.
      parameters:
        - name: step
          in: path
          required: true
          description: The most epochs that the client's table is behind. `new` and `all` need no table.
          schema: {enum: ["1", "3", "7", "26", "72", "180", new, all]}
      responses: *bytes
  /v1/epochs/{epoch}/statement:
    parameters: *epoch
    get: {tags: [public], summary: "What the seal signs, without the signatures.", responses: *bytes}
  /v1/epochs/{epoch}/bundle:
    parameters: *epoch
    get: {tags: [public], summary: The compressed table with its seal. It is what clients check., responses: *bytes}
  /v1/epochs/{epoch}/update:
    parameters: *epoch
    get: {tags: [public], summary: A bundle that refers to the last complete table before., responses: *bytes}
  /v1/epochs/{epoch}/handover:
    parameters: *epoch
    get: {tags: [public], summary: The one handover that brought the epoch's committee into office., responses: *bytes}
  /v1/epochs/{epoch}/seal:
    parameters: *epoch
    get: {tags: [public], summary: A quorum's signatures on the epoch's result., responses: *bytes}
  /v1/epochs/{epoch}/decision:
    parameters: *epoch
    get: {tags: [public], summary: The block's header and the votes that finalized it., responses: *bytes}
  /v1/epochs/{epoch}/block:
    parameters: *epoch
    get: {tags: [public], summary: The whole block., responses: *bytes}
  /v1/epochs/{epoch}/openings:
    parameters: *epoch
    get: {tags: [public], summary: The openings that gave the beacon., responses: *bytes}
  /v1/epochs/{epoch}/state:
    parameters: *epoch
    get: {tags: [public], summary: The roster and committee at the start of the open epoch or a recent one., responses: *bytes}
  /:
    get:
      tags: [page]
      summary: The web page.
      responses:
        "200": {description: Its document., content: {text/html: {}}}
        "304": *unchanged
        default: *error
  /page/{file}:
    get:
      tags: [page]
      summary: The page's script, style, icon, borders and licences.
      parameters: [{name: file, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The file.
          content: {text/javascript: {}, text/css: {}, text/html: {}, text/plain: {}, image/svg+xml: {}, application/json: {}}
        "304": *unchanged
        default: *error
  /v1/progress:
    get:
      tags: [page]
      summary: The open epoch's progress, and the last verdict's times.
      responses:
        "200": {description: Both., content: {application/json: {schema: {$ref: "#/components/schemas/Progress"}}}}
        default: *error
  /v1/epochs/{epoch}/overview:
    parameters: *epoch
    get:
      tags: [page]
      summary: The columns of the verdict that the page lists.
      responses:
        "200": {description: The table., content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}}
        "304": *unchanged
        default: *error
  /v1/epochs/{epoch}/explanation:
    parameters: *epoch
    get:
      tags: [public]
      summary: Why one relay got its finding. An id that is not enrolled gets an explanation too.
      parameters:
        - name: relay
          in: query
          required: true
          description: Its id, or its IP address with or without a port, percent-encoded. A plus sign is not a space.
          schema: &relayName {type: string, minLength: 1, maxLength: 64}
      responses:
        "200":
          description: The evidence, and sentences about it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        "304": *unchanged
        default: *error
  /v1/epochs/{epoch}/preview:
    parameters: *epoch
    get:
      tags: [public]
      summary: What a new relay's finding would likely have been in a complete epoch. It is rationed.
      parameters:
        - {name: lat, in: query, required: true, schema: {type: number, minimum: -90, maximum: 90}}
        - {name: lon, in: query, required: true, schema: {type: number, minimum: -180, maximum: 180}}
        - {name: country, in: query, description: "By default, the one at that point.", schema: {type: string}}
        - {name: ping, in: query, description: "Real round trips to listed witnesses, as `ADDRESS=MS,...`.", schema: {type: string}}
        - name: line
          in: query
          description: The milliseconds that its access line adds to a round trip.
          schema: {type: number, minimum: 0, maximum: 1000, default: 0.3}
      responses:
        "200":
          description: The commonest outcome of some trials, and the verified witnesses nearby.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                minProperties: 19
                properties:
                  network: {$ref: "#/components/schemas/Hash"}
                  epoch: {type: integer}
                  closed_at_ms: {type: integer}
                  claimed_country: {type: string}
                  claimed_lat: {type: number}
                  claimed_lon: {type: number}
                  line_ms: {type: number}
                  status: {enum: [verified, unverified, rejected]}
                  reason: {type: string}
                  basis: {enum: [proven, other-places, own-town, null]}
                  within_km: {type: [integer, "null"]}
                  offered: {type: boolean, description: "Whether `fetch --country` would offer it, in most trials."}
                  spare_ms: {type: [integer, "null"], description: "With so much more on every round trip, it was still verified."}
                  trials: {type: integer}
                  trials_verified: {type: integer}
                  trials_offered: {type: integer}
                  summary: {type: array, items: {type: string}}
                  witnesses_within: {type: array, items: {type: object, required: [km, witnesses]}}
                  witnesses:
                    type: array
                    description: The ten nearest.
                    items: {type: object, required: [id, address, country, lat, lon, distance_km, likely_ms]}
        "304": *unchanged
        default: *error
  /v1/epochs/{epoch}/partners:
    parameters: *epoch
    get:
      tags: [local]
      summary: Whom a relay is to time, in the open epoch or a recent one.
      parameters: [{name: relay, in: query, required: true, description: "Its id, percent-encoded.", schema: *relayName}]
      responses:
        "200": {description: Its partners., content: {application/json: {schema: {$ref: "#/components/schemas/Partners"}}}}
        default: *error
  /v1/reports:
    post:
      tags: [local]
      summary: Submit a signed report. Sending it again is harmless.
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses: &fate
        "200":
          description: Saved, refused or skipped.
          content: &fateBody {application/json: {schema: {$ref: "#/components/schemas/Fate"}}}
        "202": {description: Pending. Keep the report and ask again., content: *fateBody}
        default: *error
  /v1/epochs/{epoch}/reports/{relay}:
    parameters: *epoch
    get:
      tags: [local]
      summary: Ask what became of a report.
      parameters:
        - name: relay
          in: path
          required: true
          description: Its place in the epoch's roster.
          schema: {$ref: "#/components/schemas/Whole"}
        - {name: hash, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
      responses: *fate
  /v1/history/relay.json:
    get:
      tags: [public]
      summary: One relay's findings, as runs of epochs that said the same.
      parameters: &relayHistoryQuery
        - {name: relay, in: query, required: true, description: An id or an IP address., schema: {type: string}}
        - &from {name: from, in: query, description: "An epoch, a date or a UTC time. See history.md.", schema: {type: string}}
        - &to {name: to, in: query, description: Likewise. It is included., schema: {type: string}}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/RelayHistory"}}}}
        default: *error
  /v1/history/relay.csv:
    get:
      tags: [public]
      summary: The same as CSV.
      parameters: *relayHistoryQuery
      responses: &sheetCsv
        "200": {description: "The rows of the JSON form. Where that has `epochs_missing` or `behind`, this has the header `Driftway-Epochs-Missing` or `Driftway-Behind`.", content: {text/csv: {}}}
        default: *error
  /v1/history/epochs.json:
    get:
      tags: [public]
      summary: The date and counts of each epoch.
      parameters: &epochCountsQuery
        - &claimedCountries {name: country, in: query, explode: false, description: "Only relays that claim one of these, or one of its territories. A group, such as `@eu`, stands for its countries.", schema: {type: array, items: {type: string}}}
        - *from
        - *to
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/EpochCounts"}}}}
        default: *error
  /v1/history/epochs.csv:
    get:
      tags: [public]
      summary: The same as CSV.
      parameters: *epochCountsQuery
      responses: *sheetCsv
  /v1/history/changes.json:
    get:
      tags: [public]
      summary: The relays that differ between two verdicts.
      parameters: &changesQuery
        - *claimedCountries
        - *from
        - *to
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}}
        default: *error
  /v1/history/changes.csv:
    get:
      tags: [public]
      summary: The same as CSV.
      parameters: *changesQuery
      responses: *sheetCsv
  /v1/history/alarms.json:
    get:
      tags: [public]
      summary: The alarms of a period.
      parameters: &alarmsQuery
        - *claimedCountries
        - *from
        - *to
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/Alarms"}}}}
        default: *error
  /v1/history/alarms.csv:
    get:
      tags: [public]
      summary: The same as CSV.
      parameters: *alarmsQuery
      responses: *sheetCsv
  /v1/epochs/{epoch}/alarms.json:
    parameters: *epoch
    get:
      tags: [public]
      summary: The relays that an epoch's alarms list.
      parameters: &alarmedRelaysQuery
        - *claimedCountries
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/AlarmedRelays"}}}}
        default: *error
  /v1/epochs/{epoch}/alarms.csv:
    parameters: *epoch
    get:
      tags: [public]
      summary: The same as CSV.
      parameters: *alarmedRelaysQuery
      responses: *sheetCsv
  /v1/epochs/{epoch}/groups.json:
    parameters: *epoch
    get:
      tags: [public]
      summary: The groups that the rule formed, and who disputes each.
      parameters: &groupsQuery
        - {name: relay, in: query, description: Only the groups that it is in or disputes., schema: {type: string}}
        - *claimedCountries
        - {name: page, in: query, description: A list of more than `per_page` rows needs it., schema: {type: integer, minimum: 1}}
        - {name: per_page, in: query, schema: {type: integer, minimum: 1, maximum: 40000, default: 40000}}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/Groups"}}}}
        default: *error
  /v1/epochs/{epoch}/groups.csv:
    parameters: *epoch
    get:
      tags: [public]
      summary: The same as CSV.
      parameters: *groupsQuery
      responses: *sheetCsv
  /v1/epochs/{epoch}/round-trips.json:
    parameters: *epoch
    get:
      tags: [public]
      summary: What each relay reported about each partner.
      parameters: &roundTripsQuery
        - {name: relay, in: query, description: Only the pairs that it is in., schema: {type: string}}
        - *claimedCountries
        - {name: page, in: query, description: "The rows of 125 relays. A list of over 40,000 rows needs it.", schema: {type: integer, minimum: 1}}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/RoundTrips"}}}}
        default: *error
  /v1/epochs/{epoch}/round-trips.csv:
    parameters: *epoch
    get:
      tags: [public]
      summary: The same as CSV.
      parameters: *roundTripsQuery
      responses: *sheetCsv
components:
  parameters:
    Epoch:
      name: epoch
      in: path
      required: true
      description: A number, `latest` for the last complete epoch, or `held` for the last that this node has.
      schema: {type: string, pattern: "^([0-9]+|latest|held)$"}
  responses:
    Error:
      description: Any status from 400 up. Only the 429 of a busy line, for `refresh` and `statement`, has no body.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [field, cause]
                properties: {field: {type: string}, cause: {type: string}}
  schemas:
    Whole: &whole {type: integer, minimum: 0, maximum: 4294967295}
    Hash: &hash {type: string, pattern: "^[0-9a-f]{64}$"}
    Status:
      type: object
      additionalProperties: false
      properties:
        network: *hash
        name: {type: string}
        version: {type: string}
        settings: *hash
        time_ms: {type: integer}
        epoch: *whole
        stage: {enum: [open, closed, decided, sealed]}
        view: *whole
        closes_at_ms: {type: integer}
        caught_up: {type: boolean}
        newest_heard: *whole
        last_complete: &maybeInteger {type: [integer, "null"]}
        verdict_age_ms: *maybeInteger
        verdict_expired: {type: boolean}
        directory_published_ms: *maybeInteger
        directory_stale: {type: boolean, description: Only a signed directory has dates.}
        troubles: {type: array, items: {type: string}, description: What the operator must see to.}
        last_epoch_incomplete: {type: boolean}
        incomplete_because: {type: string, description: "What the last epoch lacked. Empty once the node has been stopped and started."}
        seats: {type: array, items: *whole}
        leader: *whole
        is_leader: {type: boolean}
        voting: {type: boolean}
        abstains_because: {type: string}
        waits_because: {type: string, description: "What keeps a closed epoch from being decided, if the node can tell."}
        restart:
          type: object
          additionalProperties: false
          minProperties: 9
          properties:
            pledged_percent: {type: integer, description: "Of the regular relays, for the open epoch so far. It takes 60."}
            last_pledged_percent: *maybeInteger
            lacks_pledges: {type: boolean}
            stalled: {type: boolean, description: The open epoch is so overdue that the node would endorse a restart.}
            pledges_from: *whole
            endorsed: &restartRecord {type: [object, "null"], properties: {hash: *hash, base: *whole, first_epoch: *whole}}
            endorsed_percent: *whole
            files: {type: array, items: {type: string}, description: "In a stall, what the node makes of each maintainer's `.restart` file."}
            last: *restartRecord
        expected_relays: *maybeInteger
        network_relays: *maybeInteger
        rules: *whole
        upgrade: {type: [object, "null"], properties: {rules: *whole, starts: *whole}}
        roster_size: *whole
        enrolled_relays: *whole
        reports_held: *whole
        peers: *whole
        waiting_changes: *whole
        probe_warning: {type: string}
        counters: {type: object, additionalProperties: {type: integer}}
      minProperties: 36
    RelayHistory:
      type: object
      additionalProperties: false
      required: [network, rows]
      properties:
        network: *hash
        id: {type: string}
        first_epoch: *whole
        last_epoch: *whole
        epochs_missing: &epochsMissing {type: integer, description: Those of the period that this node cannot answer for.}
        missing: &missingRuns {type: array, description: "Those epochs, as the first and last of each run.", items: {type: array, items: {type: integer}}}
        behind: &behind {type: boolean, description: "The node lacks the newest epochs that were asked for, so the answer is out of date."}
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            minProperties: 10
            properties:
              first_epoch: *whole
              last_epoch: *whole
              first_closed_at: &pastText {type: [string, "null"]}
              last_closed_at: *pastText
              claimed_country: *pastText
              claimed_lat: &pastNumber {type: [number, "null"]}
              claimed_lon: *pastNumber
              status: &pastStatus {enum: [verified, rejected, unverified, not-enrolled, incomplete, not-kept, skipped]}
              reason: *pastText
              basis: *pastText
    EpochCounts:
      type: object
      additionalProperties: false
      required: [network, rows]
      properties:
        network: *hash
        first_epoch: *whole
        last_epoch: *whole
        epochs_missing: *epochsMissing
        missing: *missingRuns
        behind: *behind
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            minProperties: 9
            properties:
              epoch: *whole
              closed_at: &utcTime {type: string, format: date-time}
              state: {enum: [complete, incomplete]}
              relays: *maybeInteger
              verified: *maybeInteger
              by_other_places: *maybeInteger
              unverified: *maybeInteger
              rejected: *maybeInteger
              alarms: *maybeInteger
    Changes:
      type: object
      additionalProperties: false
      required: [network, rows]
      properties:
        network: *hash
        first_epoch: *whole
        last_epoch: *whole
        first_closed_at: *utcTime
        last_closed_at: *utcTime
        behind: *behind
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            minProperties: 14
            properties:
              change: {enum: [joined, left, new-claim, lost, gained, new-reason, new-basis]}
              id: {type: string}
              old_country: *pastText
              old_lat: *pastNumber
              old_lon: *pastNumber
              old_status: *pastStatus
              old_reason: *pastText
              old_basis: *pastText
              claimed_country: *pastText
              claimed_lat: *pastNumber
              claimed_lon: *pastNumber
              status: *pastStatus
              reason: *pastText
              basis: *pastText
    Alarms:
      type: object
      additionalProperties: false
      required: [network, rows]
      properties:
        network: *hash
        first_epoch: *whole
        last_epoch: *whole
        epochs_missing: *epochsMissing
        missing: *missingRuns
        behind: *behind
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            minProperties: 5
            properties:
              epoch: *whole
              closed_at: *utcTime
              claimed_country: {type: string}
              signs: &signs {type: string, description: "Any of beats-light, shifted, mass-join, went-dark, doubted and turnover, with spaces between them."}
              relays: *whole
    AlarmedRelays:
      type: object
      additionalProperties: false
      required: [network, rows]
      properties:
        network: *hash
        epoch: *whole
        closed_at: *utcTime
        behind: *behind
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            minProperties: 6
            properties:
              epoch: *whole
              id: {type: string}
              claimed_country: {type: string}
              claimed_lat: {type: number}
              claimed_lon: {type: number}
              signs: *signs
    RoundTrips:
      type: object
      additionalProperties: false
      minProperties: 5
      properties:
        network: *hash
        epoch: *whole
        behind: *behind
        pages: *whole
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            minProperties: 7
            properties:
              from: {type: string}
              to: {type: string}
              rtt_ms: *pastNumber
              distance_km: *whole
              from_country: {type: string}
              to_country: {type: string}
              epoch: *whole
    Groups:
      type: object
      additionalProperties: false
      required: [network, rows]
      properties:
        network: *hash
        epoch: *whole
        complete: {type: boolean, description: "An incomplete epoch has no verdict, and so no rows."}
        behind: *behind
        pages: *whole
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            minProperties: 12
            properties:
              group: *whole
              size: *whole
              outcome: {enum: [anchor, stands, refused]}
              charges: *pastText
              role: {enum: [member, dissenter, objector]}
              id: {type: string}
              claimed_country: *pastText
              claimed_lat: *pastNumber
              claimed_lon: *pastNumber
              status: *pastStatus
              reason: *pastText
              basis: *pastText
    HostedRelays:
      type: object
      required: [relays]
      properties:
        relays:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              id: {type: string}
              address: {type: string, description: "As the node was started with, like the claim in the next three."}
              country: {type: string}
              lat: {type: number}
              lon: {type: number}
              settings: {type: string, description: A hash of the settings that the node was started with.}
              health: {enum: [pending, verified, not-verified, not-enrolled, leaving]}
              assessed: {type: boolean, description: The node has looked it up since it last caught up.}
              refused: {type: boolean, description: Blocks with room for its request have left it out.}
              failing: {type: boolean, description: It is not-verified or not-enrolled.}
              runs_elsewhere: {type: boolean, description: Another node has signed with its key in the open epoch or the two before.}
              removable: {type: boolean, description: "It is leaving, and the network no longer needs it."}
              summary: {type: string}
              epoch: *maybeInteger
              since: *maybeInteger
              margin: *maybeInteger
              withheld: {type: string, description: "The address, if any, that is not verified although the other is."}
              offered: &offered {type: [boolean, "null"], description: "Whether `fetch --country` lists it for the country that it claims. Null with no finding."}
            minProperties: 18
    Epoch:
      type: object
      additionalProperties: false
      properties:
        epoch: *whole
        state: {enum: [open, closed, decided, complete, incomplete, skipped]}
        final: {type: boolean}
        skipped_by: &skippedBy
          type: [integer, "null"]
          description: The restart that left this epoch out of the log. If the epoch is final too, it is an orphan.
        late: {type: [boolean, "null"]}
        closed_at_ms: *maybeInteger
        sealed_at_ms: *maybeInteger
        cutoff_ms: *maybeInteger
        valid_until_ms: *maybeInteger
        age_ms: *maybeInteger
        block: &maybeHash {type: [string, "null"], pattern: "^[0-9a-f]{64}$"}
        verdict: *maybeHash
        scheduled_by: *maybeHash
        beacon: *maybeHash
        relays: *maybeInteger
        reports: *maybeInteger
      minProperties: 15
    Relay:
      type: object
      additionalProperties: false
      properties:
        id: {type: string}
        address: {type: string}
        claimed_country: &country {type: string, pattern: "^[A-Z]{2}$"}
        claimed_lat: {type: number}
        claimed_lon: {type: number}
        status: &status {enum: [verified, rejected, unverified]}
        reason: {type: string}
        score: &share {type: number, minimum: 0, maximum: 1}
        lat: &maybeNumber {type: [number, "null"]}
        lon: *maybeNumber
        radius_km: {type: [integer, "null"], description: "Null, as are lat and lon, if it would be over 3,000."}
        countries: {type: array, items: *country}
        since: *maybeInteger
        margin: *whole
        within_km: *maybeInteger
        basis: &basis {enum: [proven, other-places, own-town, null]}
      minProperties: 16
    Heading:
      type: object
      required: [network, epoch, complete, closed_at_ms, enrolled, directory_size]
      properties:
        network: *hash
        epoch: *whole
        complete: {type: boolean}
        closed_at_ms: {type: integer}
        enrolled: *whole
        directory_size: {type: integer, minimum: 0, description: "The relays of the whole network, also those that take no part."}
    Verdict:
      allOf: [{$ref: "#/components/schemas/Heading"}]
      required: [relays]
      properties:
        relays: {type: array, items: {$ref: "#/components/schemas/Relay"}}
    Map:
      allOf: [{$ref: "#/components/schemas/Heading"}]
      required: [type, features]
      properties:
        type: {const: FeatureCollection}
        features:
          type: array
          items:
            required: [type, geometry, properties]
            properties:
              properties: {$ref: "#/components/schemas/Relay"}
    Overview:
      allOf: [{$ref: "#/components/schemas/Heading"}]
      required: [relays]
      properties:
        relays:
          type: array
          items:
            description: id, address, claimed_country, claimed_lat, claimed_lon, status, reason, score, basis and offered, which is as in an explanation.
            type: array
            prefixItems:
              [{type: string}, {type: string}, *country, {type: number}, {type: number}, *status, {type: string}, *share, *basis, *offered]
            minItems: 10
    Progress:
      type: object
      additionalProperties: false
      properties:
        network: *hash
        name: {type: string}
        time_ms: {type: integer}
        caught_up: {type: boolean}
        epoch: *whole
        epoch_length_ms: {type: integer}
        deadline_ms: {type: integer}
        closes_at_ms: {type: integer}
        roster_size: *whole
        reports_held: *whole
        verdict:
          type: [object, "null"]
          required: [epoch, closed_at_ms, valid_until_ms]
          additionalProperties: {type: integer}
      minProperties: 11
    Explanation:
      type: object
      additionalProperties: false
      properties:
        id: {type: string}
        network: {type: string}
        epoch: *whole
        closed_at_ms: {type: integer}
        summary: {type: array, items: {type: string}, minItems: 1, description: The first sentence is the answer.}
        advice: {type: array, items: {type: string}, minItems: 1}
        finding:
          description: Null if the relay was not in the roster, several have the address, or the epoch is incomplete.
          oneOf: [{$ref: "#/components/schemas/Relay"}, {type: "null"}]
        at_address: {type: array, items: {$ref: "#/components/schemas/Relay"}, description: "The relays at the address that was asked for, if there are several."}
        spell:
          description: Since when it has had its status. Null if it has no finding, or is verified, which the finding's `since` dates.
          type: [object, "null"]
          additionalProperties: false
          properties:
            since: *whole
            before:
              description: What came just before. With `not-kept` the node lacks that verdict, so the spell may be longer.
              enum: [other-status, not-enrolled, no-verdict, not-kept]
          minProperties: 2
        offered: *offered
        location: {enum: [near, far, likely-far, unknown], description: "What can be said of where it is. `likely-far` is an opinion, and no proof."}
        proving:
          description: How it fared under version 5. Null before that version.
          type: [object, "null"]
          additionalProperties: false
          properties:
            step:
              description: Where its claim ended. The last two are verified, and the three before them were admitted by the proof.
              enum: [barred, resting, no-witness, witnesses-in-doubt, too-slow, outvoted, lost-witnesses, jurors, elders, provers-refused, no-address, refused, earlier-proof, proved]
            proved_now: {type: boolean, description: "This epoch's times prove it, if every witness is believed."}
            epochs_left: {type: integer, description: Later epochs in which it can stand on its last proof.}
            far_chance: {type: [number, "null"], description: "The fitted part's chance that it is over 1,000 km from its claim."}
            estranged: {type: boolean}
            town_split: {type: boolean}
            town_witnesses: *whole
            town_dissenters: {type: array, items: {type: string}}
          minProperties: 8
        has_proof: {type: boolean, description: Some witness stands behind the finding's within_km and margin.}
        reported: {type: boolean, description: The epoch's block holds a report of its own.}
        witnesses: {type: array, items: {$ref: "#/components/schemas/Witness"}, description: The nearest first.}
        rivals:
          description: The far places that the claim was told from, the least ruled out first. Version 5 has none.
          type: array
          items:
            additionalProperties: false
            properties:
              place: {type: string}
              distance_km: *whole
              bearing: {type: number, description: Degrees clockwise from north.}
              score: *share
              ruled_out: {type: boolean, description: Its score alone would verify the claim.}
            minProperties: 5
        group:
          description: The witnesses that it stands or falls with, which in version 5 are its town's main party. Null if it is judged alone.
          type: [object, "null"]
          additionalProperties: false
          properties:
            members: *whole
            members_in_town: *whole
            dissenters: {type: array, items: {type: string}, description: Witnesses of its town who are slow with the group.}
            absent: {type: array, items: {type: string}, description: "Its town's witnesses who are absent or have timed none of it, if that counts against it."}
            late: {type: [number, "null"], description: The share of its pairs with other towns that are far too slow.}
            proof: {type: [number, "null"], description: The share of other towns' vote that proves its place.}
            anchor: {type: boolean, description: It is too large to be colluders. Both shares are then null.}
            refused: {type: boolean}
          minProperties: 8
        objectors: {type: array, items: {type: string}, description: "If its town's objection kept it unverified, the witnesses who object."}
        history_from: {type: integer, description: The first of the 48 epochs that end with this one.}
        skipped: {type: array, description: "Only if restarts skipped some of those: the first and last of each run.", items: {type: array, items: {type: integer}}}
        history:
          description: Its findings in those epochs, as far as the node's history has them.
          type: array
          items:
            additionalProperties: false
            properties: {epoch: *whole, status: *status, reason: {type: string}, score: *share, basis: *basis}
            minProperties: 5
        model:
          description: The latency model's knots. It is straight between them.
          type: array
          items: {required: [distance_km, fastest_ms, typical_ms, slow_ms], additionalProperties: {type: number}}
      minProperties: 20
    Witness:
      type: object
      additionalProperties: false
      properties:
        id: {type: string}
        country: *country
        lat: {type: number}
        lon: {type: number}
        asked: {type: boolean}
        rtt_ms: {type: [number, "null"], description: What it measured. Null if it did not ask or got no answer.}
        own_rtt_ms: {type: [number, "null"], description: What the explained relay measured.}
        earlier_rtt_ms: {type: [number, "null"], description: "The pair's least time in earlier epochs, if the rule remembers it."}
        needed_ms: {type: [number, "null"], description: "From version 5 on, the slowest rtt_ms with which it would prove the claim."}
        mute:
          description: From version 5 on, why no time of its would count.
          enum: [too-far, no-witness, barred, in-doubt, unanchored, distrusted, null]
        role: {enum: [juror, stranger, null], description: "Set if this epoch drew it evenly from the region's witnesses, or from all."}
        voice: {type: number, description: "1 if it is believed, and 0 if not."}
        weight: {type: number, description: "Its share of the vote on the first rival. In version 5, all who could prove the claim weigh alike."}
        vote: {enum: [for, against, cannot tell, not believed, not asked, no report]}
        distance_km: *whole
        fastest_ms: {type: number, description: The model's 2nd percentile at that distance.}
        typical_ms: {type: number, description: Its median.}
        slow_ms: {type: number, description: Its 90th percentile.}
      minProperties: 18
    Partners:
      type: object
      additionalProperties: false
      properties:
        network: *hash
        epoch: *whole
        closes_at_ms: {type: integer}
        rules: *whole
        relay: {$ref: "#/components/schemas/Whole", description: Its place in the epoch's roster.}
        partners:
          description: In the order of a report's round trips.
          type: array
          items:
            additionalProperties: false
            properties: {relay: *whole, id: {type: string}, address: {type: string}, probe_port: *whole, key: *hash}
            minProperties: 5
      minProperties: 6
    Fate:
      type: object
      additionalProperties: false
      required: [state, epoch, relay, hash, receipt, skipped_by]
      properties:
        state: {enum: [pending, saved, refused, skipped]}
        skipped_by: *skippedBy
        epoch: *whole
        relay: *whole
        hash: *hash
        receipt: {type: [string, "null"], description: The encoded Receipt in hex., pattern: "^[0-9a-f]+$"}
