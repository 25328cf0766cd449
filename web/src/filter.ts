// What the reader has narrowed the overview to. It lives in the page's address, so that it can be shared.
import { type Place, type Relay, STATUSES } from "./api";
import { countryCalled } from "./countries";
import { coordinates, counted } from "./format";
import { currentQuery } from "./links";

/** An empty field lets everything pass. `places` lists claimed points, as "50.1_8.7*52.4_4.9". */
export type Filter = Record<"search" | "status" | "country" | "places", string>;

const POINT = /^-?\d{1,2}(\.\d)?_-?\d{1,3}(\.\d)?$/;

/** What a link gives that makes no sense is left out. */
export function currentFilter(): Filter {
  const query = currentQuery();
  const field = (name: keyof Filter): string => query.get(name) ?? "";
  return {
    search: field("search"),
    status: STATUSES.find((status) => status === field("status").toLowerCase()) ?? "",
    country: countryCalled(field("country")) ?? "",
    places: field("places")
      .split("*")
      .every((place) => POINT.test(place))
      ? field("places")
      : "",
  };
}

/** A sentence for each part of the link that `currentFilter` leaves out. */
export function filterProblems(): string[] {
  const query = currentQuery();
  return Object.entries(currentFilter())
    .filter(([name, value]) => value === "" && query.get(name))
    .map(([name]) => `The link's “${name}=${query.get(name)}” is not understood, so that filter is left out.`);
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
