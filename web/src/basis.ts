// Who vouches for a verified relay. Liars who have a town to themselves vouch for each other, so only what other places
// prove is drawn as plainly verified.
import type { Relay } from "./api";
import { badge } from "./marks";

type Judged = Pick<Relay, "status" | "reason" | "basis">;

export const GRADES = ["verified", "vouched", "unverified", "rejected"] as const;
export type Grade = (typeof GRADES)[number];

export const GRADE_NAMES: Record<Grade, string> = {
  verified: "verified by other places",
  vouched: "verified only by its own town or its record",
  unverified: "unverified",
  rejected: "rejected",
};

export function basisOf({ status, reason, basis }: Judged): string {
  if (status !== "verified") return "";
  if (basis === "proven") return "proven";
  return basis === null || reason === "carried-over"
    ? "its record"
    : basis === "own-town"
      ? "own town only"
      : "other places";
}

export const gradeOf = (relay: Judged): Grade =>
  relay.status === "verified" && !["proven", "other places"].includes(basisOf(relay)) ? "vouched" : relay.status;

export const isPassedOver = ({ status, offered }: Pick<Relay, "status" | "offered">): boolean =>
  status === "verified" && offered === false;

export function statusBadge(relay: Judged): HTMLElement {
  const made = badge(gradeOf(relay), relay.status);
  made.title = GRADE_NAMES[gradeOf(relay)];
  return made;
}
