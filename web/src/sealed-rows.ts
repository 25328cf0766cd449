// Compares what the node says of an epoch with the table that was sealed for it.
import type { PastRelay, PastVerdict } from "../../javascript/src/past";
import type { Explanation, Finding, Relay, Verdict } from "./api";

const rowOf = (relay: PastRelay): Relay => ({
  id: relay.id,
  address: relay.addresses.join(" "),
  country: relay.country,
  lat: relay.claimedLatitude,
  lon: relay.claimedLongitude,
  status: relay.status,
  reason: relay.reason,
  basis: relay.basis === "none" ? null : relay.basis,
  offered: relay.offered,
});

const rowIn = (finding: Finding, offered: boolean | null): Relay => ({
  ...finding,
  country: finding.claimed_country,
  lat: finding.claimed_lat,
  lon: finding.claimed_lon,
  offered,
});

function difference(said: Relay | undefined, sealed: PastRelay | undefined): string | undefined {
  if (!said || !sealed) return said || sealed ? "Its relays are not those that were sealed" : undefined;
  const row = rowOf(sealed);
  const field = (Object.keys(row) as (keyof Relay)[]).find(
    (name) => said[name] !== row[name] && !(name === "offered" && said.offered === null),
  );
  return field && `Its “${field}” of a relay is not the one that was sealed`;
}

/** A sentence for the reader, less the full stop, unless all agrees. It quotes nothing that the node chose. */
export function contradiction(shown: Verdict | Explanation, sealed: PastVerdict): string | undefined {
  if (shown.epoch !== sealed.epoch || Math.floor(shown.closed_at_ms / 1000) * 1000 !== sealed.closedAt.getTime()) {
    return "Its date is not the one that was sealed";
  }
  if ("relays" in shown) {
    const hasSameSize = !sealed.complete || (shown.directory_size || null) === sealed.directorySize;
    if (shown.complete !== sealed.complete || shown.relays.length !== sealed.relays.length || !hasSameSize) {
      return "Its numbers of relays are not those that were sealed";
    }
    return shown.relays.map((relay, place) => difference(relay, sealed.relays[place])).find(Boolean);
  }
  const sealedRow = (id: string): PastRelay | undefined => sealed.relays.find((relay) => relay.id === id);
  return [
    difference(shown.finding ? rowIn(shown.finding, shown.offered) : undefined, sealedRow(shown.id)),
    ...shown.at_address.map((finding) => difference(rowIn(finding, null), sealedRow(finding.id))),
  ].find(Boolean);
}
