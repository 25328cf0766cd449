import { geoDistance, type GeoPermissibleObjects } from "d3-geo";
import { feature } from "topojson-client";
import type { Topology } from "topojson-specification";
import { get, type Place } from "./api";

export const EARTH_RADIUS_KM = 6371;

export const pointOf = ({ lat, lon }: Place): [number, number] => [lon, lat];
export const distanceKm = (a: Place, b: Place): number => EARTH_RADIUS_KM * geoDistance(pointOf(a), pointOf(b));

/** The coarse borders are a seventh of the size, and do for the whole world. */
export type Detail = "110m" | "50m";
const fetched = new Map<Detail, GeoPermissibleObjects>();

export async function borders(detail: Detail): Promise<GeoPermissibleObjects> {
  const known = fetched.get(detail);
  if (known) return known;
  const topology = await get<Topology>(`page/countries-${detail}.json`);
  const countries = feature(topology, topology.objects.countries);
  fetched.set(detail, countries);
  return countries;
}
