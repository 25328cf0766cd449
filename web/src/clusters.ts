// Gathers the claims that would overlap on the screen, so that the map draws hundreds of marks and not thousands.
import type { Place, Relay, Status } from "./api";
import { type Grade, gradeOf } from "./basis";

export type Counts = Record<Status, number>;

/** All the relays that claim one point. `x` and `y` are on the unzoomed map. */
export interface Site {
  x: number;
  y: number;
  relays: Relay[];
}

/** `x` and `y` are on the screen, at its largest site. */
export interface Cluster extends Site {
  centre: Place;
}

export function countsOf(relays: Relay[]): Counts {
  const counts = { verified: 0, unverified: 0, rejected: 0 };
  for (const relay of relays) ++counts[relay.status];
  return counts;
}

export function gradesOf(relays: Relay[]): Record<Grade, number> {
  const counts = { verified: 0, vouched: 0, unverified: 0, rejected: 0 };
  for (const relay of relays) ++counts[gradeOf(relay)];
  return counts;
}

export function grouped(relays: Relay[], key: (relay: Relay) => string): Relay[][] {
  const groups = new Map<string, Relay[]>();
  for (const relay of relays) {
    const group = groups.get(key(relay)) ?? [];
    group.push(relay);
    groups.set(key(relay), group);
  }
  return [...groups.values()];
}

/** `sites` are on the screen, the largest first. Each joins the first cluster within `reach`, or starts one. */
export function clustersOf(sites: Site[], reach: number): Cluster[] {
  const clusters: Cluster[] = [];
  for (const { x, y, relays } of sites) {
    const near = clusters.find((cluster) => (cluster.x - x) ** 2 + (cluster.y - y) ** 2 < reach ** 2);
    if (near) near.relays.push(...relays);
    else clusters.push({ x, y, relays: [...relays], centre: relays[0] });
  }
  return clusters;
}
