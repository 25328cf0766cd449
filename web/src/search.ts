// What the words in the search box mean.
import { type Relay, STATUSES } from "./api";
import { basisOf, isPassedOver } from "./basis";
import { countriesLike, countryCalled, plain } from "./countries";
import { countryName } from "./format";

export interface Found {
  relays: Relay[];
  /** How the words were taken, where a reader could doubt it. */
  note: string;
}

/** A whole IP address, with or without a port, as the node writes it. */
function addressIn(words: string): string | undefined {
  const ipv4 = /^(\d+\.\d+\.\d+\.\d+)(:\d*)?$/.exec(words);
  if (ipv4) return ipv4[1];
  const ipv6 = `http://${words.startsWith("[") ? words : `[${words}]`}`;
  if (!URL.canParse(ipv6)) return undefined;
  const usual = new URL(ipv6).hostname.slice(1, -1);
  const mapped = /^::ffff:(\w+):(\w+)$/.exec(usual)?.slice(1);
  return mapped?.flatMap((half) => [parseInt(half, 16) >> 8, parseInt(half, 16) & 255]).join(".") ?? usual;
}

const addressesOf = (relay: Relay): string[] => relay.address.split(" ");
const termsOf = (relay: Relay): string[] => [
  relay.status,
  relay.reason,
  relay.basis ?? "",
  basisOf(relay),
  isPassedOver(relay) ? "not offered" : "",
];

/**
 * A whole address, country or term of the verdict finds just that, and the relay with that very id. So EST is not in
 * "contested", nor "verified" in "unverified". Other words may be any part of an id, or the start of one of those.
 */
export function searched(relays: Relay[], words: string): Found {
  const sought = plain(words.trim());
  const just = (fits: (relay: Relay) => boolean, note = ""): Found => {
    return { relays: relays.filter((relay) => fits(relay) || plain(relay.id) === sought), note };
  };
  if (sought === "") return { relays, note: "" };
  const address = addressIn(sought);
  if (address !== undefined) return just((relay) => addressesOf(relay).includes(address));
  const country = countryCalled(words);
  if (country !== undefined) return just((relay) => relay.country === country, `Taken as ${countryName(country)}.`);
  const hasTerm = (relay: Relay): boolean => termsOf(relay).includes(sought);
  if (STATUSES.some((status) => status === sought) || relays.some(hasTerm)) return just(hasTerm);

  const countries = countriesLike(words);
  const found = just(
    (relay) =>
      countries.includes(relay.country) ||
      plain(relay.id).includes(sought) ||
      [...addressesOf(relay), ...termsOf(relay)].some((text) => text.startsWith(sought)),
  );
  const mayBeCountry = found.relays.length === 0 && /^[\p{L}\s.,'’-]+$/u.test(sought);
  return mayBeCountry ? { relays: [], note: "If that is a country, try its code." } : found;
}
