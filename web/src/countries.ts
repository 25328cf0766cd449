// Which country a reader means.
import { countryName } from "./format";

/** By code: a country's code of three letters, and then its names in ISO 3166, which the node's sentences use. */
declare const ISO_NAMES: Record<string, string[] | undefined>;

/** Names in common use that neither ISO 3166 nor browsers have. */
const OTHER_NAMES: Record<string, string[] | undefined> = {
  AE: ["UAE"],
  CD: ["DRC", "DR Congo", "Democratic Republic of the Congo"],
  CI: ["Ivory Coast"],
  GB: ["Britain", "Great Britain", "England", "Scotland", "Wales", "Northern Ireland"],
  KR: ["Korea"],
  MM: ["Burma"],
  MO: ["Macau"],
  NL: ["Holland"],
  SZ: ["Swaziland"],
  TL: ["East Timor"],
  TR: ["Turkey"],
  US: ["America"],
};

export const plain = (text: string): string => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

/** "U.S." is "us", and "The Netherlands" is "netherlands". */
const asName = (words: string): string =>
  plain(words)
    .replace(/[.'’]/g, "")
    .replaceAll("&", " and ")
    .replace(/[\s,()-]+/g, " ")
    .trim()
    .replace(/^the /, "");

/** ISO 3166 has "Korea, Republic of" for the Republic of Korea. */
const bothWays = (name: string): string[] => [name, name.split(", ").reverse().join(" ")];

const NAMES = new Map(
  [...Object.keys(ISO_NAMES), "XK"].map((code) => {
    const names = [countryName(code), ...(ISO_NAMES[code] ?? []), ...(OTHER_NAMES[code] ?? [])];
    return [code, names.flatMap(bothWays).map(asName)];
  }),
);

/** The country with this code or whole name. The browser's tables also know codes that are not standard, such as UK. */
export function countryCalled(words: string): string | undefined {
  const name = asName(words);
  const code = /^[a-z]{2}$/.test(name) ? new Intl.Locale(`und-${name}`).region : undefined;
  if (code !== undefined && NAMES.has(code)) return code;
  return [...NAMES].find(([, names]) => names.includes(name))?.[0];
}

/** Those with a name in which some word starts so. */
export function countriesLike(words: string): string[] {
  const start = asName(words);
  const fits = (name: string): boolean => start !== "" && ` ${name}`.includes(` ${start}`);
  return [...NAMES].filter(([, names]) => names.some(fits)).map(([code]) => code);
}
