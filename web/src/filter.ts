// What the reader has narrowed the overview to. It lives in the page's address, so that it can be shared.
import type { Place, Relay } from "./api";
import { distanceKm } from "./earth";
import { coordinates, countryName, whole } from "./format";
import { currentQuery } from "./links";

/** An empty field lets everything pass. `near` is "latitude,longitude,kilometres". */
export type Filter = Record<"search" | "status" | "country" | "near", string>;

export function currentFilter(): Filter {
  const query = currentQuery();
  const field = (name: keyof Filter): string => query.get(name) ?? "";
  return {
    search: field("search"),
    status: field("status"),
    country: /^[A-Z]{2}$/.exec(field("country"))?.[0] ?? "",
    near: field("near"),
  };
}

export function circleAround(centre: Place, relays: Relay[]): string {
  const radius = relays.reduce((most, relay) => Math.max(most, distanceKm(centre, relay)), 1);
  return [centre.lat, centre.lon, Math.ceil(radius)].join();
}

function circleOf(near: string): Place & { km: number } {
  const [lat, lon, km] = near.split(",").map(Number);
  return { lat, lon, km };
}

export function describeCircle(near: string): string {
  const circle = circleOf(near);
  return `Within ${whole(circle.km)} km of ${coordinates(circle)}`;
}

export function filtered(
  relays: Relay[],
  { search = "", status = "", country = "", near = "" }: Partial<Filter>,
): Relay[] {
  const sought = search.trim().toLowerCase();
  const circle = circleOf(near);
  const matches = (relay: Relay): boolean =>
    [relay.id, relay.address, countryName(relay.country), relay.reason].some((text) =>
      text.toLowerCase().includes(sought),
    );
  return relays.filter(
    (relay) =>
      (status === "" || relay.status === status) &&
      (country === "" || relay.country === country) &&
      (near === "" || distanceKm(circle, relay) <= circle.km) &&
      (sought === "" || matches(relay)),
  );
}
