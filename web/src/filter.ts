// What the reader has narrowed the overview to. It lives in the page's address, so that it can be shared.
import type { Place, Relay } from "./api";
import { coordinates, counted } from "./format";
import { currentQuery } from "./links";

/** An empty field lets everything pass. `places` lists claimed points, as "50.1_8.7*52.4_4.9". */
export type Filter = Record<"search" | "status" | "country" | "places", string>;

export function currentFilter(): Filter {
  const query = currentQuery();
  const field = (name: keyof Filter): string => query.get(name) ?? "";
  return {
    search: field("search"),
    status: field("status"),
    country: /^[A-Z]{2}$/.exec(field("country").toUpperCase())?.[0] ?? "",
    places: field("places"),
  };
}

const placeOf = ({ lat, lon }: Place): string => `${lat}_${lon}`;

/** The points themselves, since any shape drawn around a mark's relays would take in a neighbour's too. */
export const placesOf = (relays: Relay[]): string => [...new Set(relays.map(placeOf))].join("*");

export function describePlaces(places: string): string {
  const [first, ...others] = places.split("*");
  const [lat, lon] = first.split("_").map(Number);
  return coordinates({ lat, lon }) + (others.length === 0 ? "" : ` and ${counted(others.length, "place")} near it`);
}

export function filtered(
  relays: Relay[],
  { status = "", country = "", places = "" }: Partial<Omit<Filter, "search">>,
): Relay[] {
  const chosen = new Set(places.split("*"));
  return relays.filter(
    (relay) =>
      (status === "" || relay.status === status) &&
      (country === "" || relay.country === country) &&
      (places === "" || chosen.has(placeOf(relay))),
  );
}
