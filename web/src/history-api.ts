// The node's lists of the past, as docs/openapi.yaml describes them.
import { type Basis, get, type Status } from "./api";

export interface Sheet<Row> {
  network: string;
  /** The node lacks the newest epochs that were asked for. */
  behind?: boolean;
  rows: Row[];
}

export interface PeriodSheet<Row> extends Sheet<Row> {
  first_epoch: number;
  last_epoch: number;
  epochs_missing: number;
}

/** "not-sealed" is the page's own word, for some that the node calls "not-kept". */
export type Blank = "not-enrolled" | "incomplete" | "not-kept" | "not-sealed" | "skipped";

/** With a blank status, every other field is null. */
export interface Mark {
  claimed_country: string | null;
  claimed_lat: number | null;
  claimed_lon: number | null;
  status: Status | Blank;
  reason: string | null;
  basis: Basis;
}

export interface Stretch extends Mark {
  first_epoch: number;
  last_epoch: number;
  first_closed_at: string | null;
  last_closed_at: string | null;
}

export interface EpochRow {
  epoch: number;
  closed_at: string;
  relays: number | null;
  verified: number | null;
  by_other_places: number | null;
  unverified: number | null;
  rejected: number | null;
  alarms: number | null;
}

export interface Change extends Mark {
  change: string;
  id: string;
  old_country: string | null;
  old_lat: number | null;
  old_lon: number | null;
  old_status: Status | Blank;
  old_reason: string | null;
  old_basis: Basis;
}

export interface Changes extends Sheet<Change> {
  first_epoch: number;
  last_epoch: number;
  first_closed_at: string;
  last_closed_at: string;
}

export interface Alarm {
  epoch: number;
  closed_at: string;
  claimed_country: string;
  signs: string;
  relays: number;
}

export interface AlarmedRelay {
  id: string;
  claimed_country: string;
  claimed_lat: number;
  claimed_lon: number;
  signs: string;
}

export interface GroupRow extends Mark {
  group: number;
  size: number;
  outcome: "anchor" | "stands" | "refused";
  charges: string | null;
  role: "member" | "dissenter" | "objector";
  id: string;
}

/** A list's route without its ending, and its query. An empty value is left out. */
export type Request = [path: string, query: Record<string, string>];

export function sheetAddress([path, query]: Request, ending: "csv" | "json"): string {
  const fields = Object.entries(query).filter(([, value]) => value !== "");
  return `v1/${path}.${ending}?${fields.map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&")}`;
}

export const getSheet = <Answer>(request: Request): Promise<Answer> => get(sheetAddress(request, "json"));
