// The node's answers, as docs/openapi.yaml describes them. Paths are relative, so a proxy may mount the page anywhere.

export const STATUSES = ["verified", "unverified", "rejected"] as const;
export type Status = (typeof STATUSES)[number];

export type Basis = "proven" | "other-places" | "own-town" | null;

export interface Place {
  lat: number;
  lon: number;
}

/** Names one verdict for good. A number alone does not, since another network may come to be served at this address. */
export interface VerdictId {
  network: string;
  epoch: number;
}

export interface Sealed {
  epoch: number;
  closed_at_ms: number;
  valid_until_ms: number;
}

export interface Progress {
  network: string;
  name: string;
  time_ms: number;
  caught_up: boolean;
  epoch: number;
  epoch_length_ms: number;
  deadline_ms: number;
  closes_at_ms: number;
  roster_size: number;
  reports_held: number;
  verdict: Sealed | null;
}

export interface Relay extends Place {
  id: string;
  address: string;
  country: string;
  status: Status;
  reason: string;
  basis: Basis;
  /** To a client who asks for the country that it claims. Null if the node cannot tell. */
  offered: boolean | null;
}
export interface Verdict extends VerdictId {
  complete: boolean;
  closed_at_ms: number;
  directory_size: number;
  relays: Relay[];
}

export interface Finding {
  id: string;
  address: string;
  claimed_country: string;
  claimed_lat: number;
  claimed_lon: number;
  status: Status;
  reason: string;
  score: number;
  lat: number | null;
  lon: number | null;
  radius_km: number | null;
  since: number | null;
  margin: number;
  within_km: number | null;
  basis: Basis;
}

export interface Expected {
  distance_km: number;
  fastest_ms: number;
  typical_ms: number;
  slow_ms: number;
}

export interface Witness extends Place, Expected {
  id: string;
  country: string;
  asked: boolean;
  rtt_ms: number | null;
  own_rtt_ms: number | null;
  earlier_rtt_ms: number | null;
  needed_ms: number | null;
  weight: number;
  vote: "for" | "against" | "cannot tell" | "not believed" | "not asked" | "no report";
}

export interface Rival {
  place: string;
  distance_km: number;
  bearing: number;
  score: number;
  ruled_out: boolean;
}

export interface Group {
  members_in_town: number;
  dissenters: string[];
  absent: string[];
  late: number | null;
  refused: boolean;
  anchor: boolean;
}

export interface Explanation extends VerdictId {
  id: string;
  closed_at_ms: number;
  summary: string[];
  advice: string[];
  finding: Finding | null;
  at_address: Finding[];
  offered: boolean | null;
  has_proof: boolean;
  location: "near" | "far" | "likely-far" | "unknown";
  /** Null before version 5 of the rule, which had a vote in its place. */
  proving: { step: string; epochs_left: number } | null;
  witnesses: Witness[];
  rivals: Rival[];
  group: Group | null;
  objectors: string[];
  history_from: number;
  history: { epoch: number; status: Status; reason: string; score: number; basis: Basis }[];
  model: Expected[];
}

const LONGEST_RATION_MS = 15_000;
const RETRY_MS = 1000;
const PATIENCE_MS = 5000;
const JUDGING_PATIENCE_MS = 60_000; // A large network takes seconds to judge, and the node's own work goes first.
const NEEDS_JUDGING = /^v1\/epochs\/[^/]+\/(explanation|groups|preview)/;
const BAD_REQUEST = 400;
const NOT_FOUND = 404;
const TOO_MANY_REQUESTS = 429;

export const capitalized = (text: string): string => text.charAt(0).toUpperCase() + text.slice(1);

/** The node's own answer that it does not have something, as against a failure to ask it. */
export class Missing extends Error {}

/** No node would understand what the page's address asks for. */
export class BadLink extends Error {
  /** The same for a reader who has filled in a form. */
  readonly ofField: string;

  constructor(field: string, cause: string) {
    super(`The link's ${field} is wrong: ${cause}`, { cause });
    this.ofField = `“${capitalized(field)}” is wrong: ${cause}`;
  }
}

/** It gives up on silence, and not on length, so a slow line gets its answer and a dead one is soon tried again. */
async function exchange(path: string, patienceMs: number, onAnswer?: () => void): Promise<[Response, ArrayBuffer]> {
  const control = new AbortController();
  let timer = 0;
  const bePatient = (): void => {
    clearTimeout(timer);
    timer = window.setTimeout(() => control.abort(), patienceMs);
  };
  try {
    bePatient();
    const response = await fetch(path, { signal: control.signal, cache: "no-cache" });
    onAnswer?.();
    const watch = new TransformStream<Uint8Array, Uint8Array>({
      transform(chunk, onward) {
        bePatient();
        onward.enqueue(chunk);
      },
    });
    return [response, await new Response(response.body?.pipeThrough(watch)).arrayBuffer()];
  } catch {
    throw new Error(control.signal.aborted ? "The node does not answer in time" : "The node cannot be reached");
  } finally {
    clearTimeout(timer);
  }
}

/** A lost request looks like a slow one. To withdraw it would cancel the node's work, so a second goes beside it. */
async function hedged(path: string, patienceMs: number): Promise<[Response, ArrayBuffer]> {
  let timer = 0;
  const silence = new Promise((resume) => {
    if (patienceMs > PATIENCE_MS) timer = window.setTimeout(resume, PATIENCE_MS);
  });
  const callOff = (): void => {
    clearTimeout(timer);
  };
  const first = exchange(path, patienceMs, callOff).finally(callOff);
  return Promise.race([first, silence.then(() => exchange(path, patienceMs))]);
}

function parsed(body: ArrayBuffer): { error?: { field?: string; cause?: string } } | null {
  try {
    return JSON.parse(new TextDecoder().decode(body)) as object | null;
  } catch {
    return null;
  }
}

/** Waits out a node that is rationing its work. Whatever it throws has a sentence for the reader, less the full stop. */
async function ask<Answer>(
  path: string,
  read: (body: ArrayBuffer) => Answer | null,
  isWanted = (): boolean => true,
): Promise<Answer> {
  const patienceMs = NEEDS_JUDGING.test(path) ? JUDGING_PATIENCE_MS : PATIENCE_MS;
  const giveUpAt = Date.now() + Math.max(LONGEST_RATION_MS, patienceMs);
  for (;;) {
    const [{ ok, status }, body] = await hedged(path, patienceMs);
    const answer = ok ? read(body) : null;
    if (answer !== null) return answer;
    if (status !== TOO_MANY_REQUESTS || Date.now() > giveUpAt) {
      const { cause, field = "query" } = parsed(body)?.error ?? {};
      if (cause === undefined) throw new Error(`Something other than the node answers (HTTP ${status})`);
      if (status === BAD_REQUEST) throw new BadLink(field, cause);
      throw new (status === NOT_FOUND ? Missing : Error)(capitalized(cause));
    }
    await new Promise((resume) => setTimeout(resume, RETRY_MS));
    if (!isWanted()) throw new Error("The question was withdrawn");
  }
}

export const get = <Answer>(path: string, { isWanted }: { isWanted?: () => boolean } = {}): Promise<Answer> =>
  ask(path, (body) => parsed(body) as Answer | null, isWanted);

export const getBytes = (path: string): Promise<Uint8Array | undefined> =>
  ask(path, (body) => new Uint8Array(body)).catch((error) => {
    if (error instanceof Missing) return undefined;
    throw error;
  });

export async function getVerdict(epoch: string): Promise<Verdict> {
  type Row = [string, string, string, number, number, Status, string, number, Basis, boolean | null];
  const answer = await get<Omit<Verdict, "relays"> & { relays: Row[] }>(
    `v1/epochs/${encodeURIComponent(epoch)}/overview`,
  );
  const relays = answer.relays.map(([id, address, country, lat, lon, status, reason, , basis, offered]) => {
    return { id, address, country, lat, lon, status, reason, basis, offered };
  });
  return { ...answer, relays };
}

export function getExplanation(id: string, epoch: string): Promise<Explanation> {
  return get(`v1/epochs/${encodeURIComponent(epoch)}/explanation?relay=${encodeURIComponent(id)}`);
}
