import type { Place } from "./api";

const regions = new Intl.DisplayNames("en", { type: "region" });
const numbers = new Intl.NumberFormat("en");
const countryNames = new Map<string, string>();

export const whole = (value: number): string => numbers.format(value);
export const millis = (ms: number): string => (Math.round(10 * ms) / 10).toFixed(1);
export const counted = (count: number, noun: string): string => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Never 100% unless it is all. */
export const percent = (share: number): string => `${Math.min(Math.round(100 * share), share < 1 ? 99 : 100)}%`;

export function countryName(code: string): string {
  const name = countryNames.get(code) ?? regions.of(code) ?? code;
  countryNames.set(code, name);
  return name;
}

export function coordinates({ lat, lon }: Place): string {
  return `${Math.abs(lat).toFixed(1)}°${lat < 0 ? "S" : "N"} ${Math.abs(lon).toFixed(1)}°${lon < 0 ? "W" : "E"}`;
}

export const utc = (ms: number): string => `${new Date(ms).toISOString().slice(0, 16).replace("T", " ")} UTC`;

export function duration(ms: number): string {
  const seconds = Math.max(Math.round(ms / 1000), 0);
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172_800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86_400)} days`;
}
