// The page's own addresses. They are fragments, so the node serves one document.
import type { VerdictId } from "./api";
import { html } from "./dom";

const NETWORK_DIGITS = 8;

const queryOf = (address: string): URLSearchParams => new URLSearchParams(address.replace(/^#\/?/, ""));
export const currentQuery = (): URLSearchParams => queryOf(location.hash);

export function addressOf(fields: Record<string, string>): string {
  const query = new URLSearchParams(Object.entries(fields).filter(([, value]) => value !== "")).toString();
  return query === "" ? "#/" : `#/?${query}`;
}

/** The fields that make an address open the same evidence on any later day. */
export function pinTo({ network, epoch }: VerdictId): Record<string, string> {
  return { epoch: String(epoch), network: network.slice(0, NETWORK_DIGITS) };
}

/** An address with some fields changed. An empty value removes one. */
export const amended = (change: Record<string, string>, address = location.hash): string =>
  addressOf({ ...Object.fromEntries(queryOf(address)), ...change });

/** Adds no step to the browser's history. */
export function amendAddress(change: Record<string, string>): void {
  history.replaceState(history.state, "", amended(change));
  dispatchEvent(new Event("addressamended"));
}

export function relayLink({ id }: { id: string }, verdict: VerdictId): HTMLElement {
  return html("a", { class: "id", href: addressOf({ relay: id, ...pinTo(verdict) }) }, id);
}
