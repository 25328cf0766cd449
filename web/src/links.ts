// The page's own addresses. They are fragments, so the node serves one document.
import { html } from "./dom";

export const currentQuery = (): URLSearchParams => new URLSearchParams(location.hash.replace(/^#\/?/, ""));

export function addressOf(fields: Record<string, string>): string {
  const query = new URLSearchParams(Object.entries(fields).filter(([, value]) => value !== "")).toString();
  return query === "" ? "#/" : `#/?${query}`;
}

export function relayLink({ id }: { id: string }, epoch = ""): HTMLElement {
  return html("a", { class: "id", href: addressOf({ relay: id, epoch }) }, id);
}
