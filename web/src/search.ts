// What the words in the search box mean.
import { type Relay, STATUSES } from "./api";
import { countryName } from "./format";

/** By code: a country's names in ISO 3166, which the node's sentences use, and last its code of three letters. */
declare const ISO_NAMES: Record<string, string[] | undefined>;

const plain = (text: string): string => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();
const namesOf = (code: string): string[] => [countryName(code), ...(ISO_NAMES[code] ?? [])].map(plain);
const asName = (words: string): string => plain(words.trim()).replace(/^the /, "");

/** The country with this code or whole name. The browser's tables also know codes that are not standard, such as UK. */
function countryCalled(words: string): string | undefined {
  const name = asName(words);
  const code = /^[a-z]{2}$/.test(name) ? new Intl.Locale(`und-${name}`).region : undefined;
  if (code !== undefined && countryName(code) !== code) return code;
  return Object.keys(ISO_NAMES).find((each) => namesOf(each).slice(0, -1).includes(name));
}

const namesStartingWith = (words: string) => (code: string) =>
  namesOf(code).some((name) => ` ${name}`.includes(` ${asName(words)}`));

/** If not, finding nothing does not show that a country has no relays. */
export const knowsCountry = (words: string): boolean =>
  countryCalled(words) !== undefined || Object.keys(ISO_NAMES).some(namesStartingWith(words));

/** A whole code, country or status finds just that, so that Oman is not in Romania, nor "verified" in "unverified". */
export function searched(relays: Relay[], words: string): Relay[] {
  const sought = plain(words.trim());
  if (sought === "") return relays;
  const country = countryCalled(words);
  if (country !== undefined || STATUSES.some((status) => status === sought)) {
    return relays.filter((relay) => relay.country === country || relay.status === sought || plain(relay.id) === sought);
  }
  const countries = [...new Set(relays.map((relay) => relay.country))].filter(namesStartingWith(words));
  return relays.filter(
    (relay) =>
      countries.includes(relay.country) ||
      [plain(relay.id), relay.address, relay.status, relay.reason].some((text) => text.includes(sought)),
  );
}
