// What the views of the past share.
import type { Status } from "./api";
import { basisOf, type Grade, gradeOf, statusBadge } from "./basis";
import { type Child, html } from "./dom";
import { coordinates, counted, countryName, utc } from "./format";
import { type Blank, type Mark, type PeriodSheet, type Request, type Sheet, sheetAddress } from "./history-api";
import { outlastRedraws } from "./redraw";

const BLANKS: Record<Blank, string> = {
  "not-enrolled": "not enrolled",
  incomplete: "no verdict",
  "not-kept": "not kept here",
  "not-sealed": "not sealed here yet",
  skipped: "skipped by a restart",
};

const isBlank = (status: Status | Blank): status is Blank => status in BLANKS;

export const closeOf = (time: string | null): string => (time === null ? "" : utc(Date.parse(time)));

export function gradeOfMark({ status, reason, basis }: Mark): Grade | undefined {
  return isBlank(status) ? undefined : gradeOf({ status, reason: reason ?? "", basis });
}

/** The status, and then the basis of a verified relay or the reason of another. */
export function markCell({ status, reason, basis }: Mark): HTMLElement {
  if (isBlank(status)) return html("span", { class: "quiet" }, BLANKS[status]);
  const judged = { status, reason: reason ?? "", basis };
  return html("span", {}, statusBadge(judged), " ", html("span", { class: "quiet" }, basisOf(judged) || judged.reason));
}

export function claimText({ claimed_country, claimed_lat, claimed_lon }: Mark): string {
  if (claimed_country === null) return "";
  return `${countryName(claimed_country)}, ${coordinates({ lat: claimed_lat ?? 0, lon: claimed_lon ?? 0 })}`;
}

export function periodText({ first_epoch, last_epoch, epochs_missing, behind }: PeriodSheet<unknown>): string {
  if (first_epoch > last_epoch) return "No epoch closed in that period.";
  const advice = behind ? "" : " An archive node may."; // Otherwise `lagNotice` has it.
  const lack = ` This node cannot answer for ${counted(epochs_missing, "epoch")} of those.${advice}`;
  return `Epoch ${first_epoch} to ${last_epoch}.${epochs_missing === 0 ? "" : lack}`;
}

/** A quiet line that ends with links to the list as files. */
export function withFiles(request: Request, ...before: Child[]): HTMLElement {
  const link = (ending: "csv" | "json") => html("a", { href: sheetAddress(request, ending) }, ending.toUpperCase());
  return html("p", { class: "quiet" }, ...before, " As ", link("csv"), " or ", link("json"), ".");
}

export function lagNotice({ behind }: Sheet<unknown>): Child[] {
  const words = "This node is behind, or the log has stalled, so the newest epochs are missing here. Ask another node.";
  return behind ? [html("p", { class: "notice alarm" }, words)] : [];
}

/** A card that opens. Its contents are made only then, since a view may have hundreds. `names` find its successor. */
export function folded(
  names: string[],
  title: Child[],
  note: string,
  isOpen: boolean,
  contents: () => Child[],
): HTMLElement {
  const summary = html("summary", {}, html("strong", {}, ...title), " ", html("span", { class: "quiet" }, note));
  const details = html("details", { class: "card" }, summary);
  const unfold = (open: boolean): void => {
    details.open = open;
    if (open && details.lastChild === summary) details.append(...contents());
  };
  details.addEventListener("toggle", () => unfold(details.open));
  outlastRedraws(details, { names, get: () => Number(details.open), set: (open) => unfold(open === 1) });
  unfold(isOpen);
  return details;
}
