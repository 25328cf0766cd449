// The world around one claim, with true distances and bearings from it. Version 4's rival places lie on its rings.
import { geoAzimuthalEquidistant, geoCircle, geoPath, type GeoPermissibleObjects } from "d3-geo";
import type { Explanation, Finding, Place, Rival } from "./api";
import { html, svg, whenSized } from "./dom";
import { borders, distanceKm, EARTH_RADIUS_KM, pointOf } from "./earth";
import { percent, whole } from "./format";
import { badge, mark } from "./marks";
import { witnessLegend, witnessMarks } from "./witness-marks";

const FALSE_KM = 1000;
const LEAST_REACH_KM = 2050;
const MOST_REACH_KM = 19_900;
const DETAILED_WITHIN_KM = 3000;

export const claimOf = (finding: Finding): Place => ({ lat: finding.claimed_lat, lon: finding.claimed_lon });

/** The node gives none where it would be too wide to be a place. */
export function estimateOf({ lat, lon, radius_km }: Finding): (Place & { km: number }) | undefined {
  return lat === null || lon === null || radius_km === null ? undefined : { lat, lon, km: radius_km };
}

function reachOf(finding: Finding): number {
  const estimate = estimateOf(finding);
  const away = estimate ? 1.2 * distanceKm(claimOf(finding), estimate) : 0;
  return Math.min(Math.max(away, LEAST_REACH_KM), MOST_REACH_KM);
}

function drawing(
  explanation: Explanation,
  finding: Finding,
  land: GeoPermissibleObjects | undefined,
  width: number,
  height: number,
): SVGElement[] {
  const [x, y] = [width / 2, height / 2];
  const pxPerKm = Math.min(x, y) / reachOf(finding);
  const projection = geoAzimuthalEquidistant()
    .rotate([-finding.claimed_lon, -finding.claimed_lat])
    .translate([x, y])
    .scale(pxPerKm * EARTH_RADIUS_KM)
    .clipAngle(175)
    .clipExtent([
      [-2, -2],
      [width + 2, height + 2],
    ]);
  const path = geoPath(projection);
  const at = (place: Place): [number, number] => projection(pointOf(place)) ?? [x, y];
  const rivalMark = ({ distance_km, bearing, ruled_out, place, score }: Rival): SVGElement => {
    const [reach, angle] = [distance_km * pxPerKm, (bearing * Math.PI) / 180];
    const tip = `${place}: ${percent(score)} of the vote rules it out`;
    return mark(
      ruled_out ? "closed" : "open",
      x + reach * Math.sin(angle),
      y - reach * Math.cos(angle),
      Math.min(reach / 9, 4.5),
      tip,
    );
  };

  const parts: SVGElement[] = [svg("path", { class: "land", d: (land && path(land)) ?? "" })];
  for (const km of new Set([FALSE_KM, ...explanation.rivals.map((rival) => rival.distance_km)])) {
    parts.push(svg("circle", { class: "ring", cx: x, cy: y, r: km * pxPerKm }));
    if (km * pxPerKm > 70)
      parts.push(svg("text", { x, y: y + km * pxPerKm + 16, "text-anchor": "middle" }, `${whole(km)} km`));
  }
  parts.push(...explanation.rivals.map(rivalMark), ...witnessMarks(explanation.witnesses, at, 0.75));
  const estimate = estimateOf(finding);
  if (estimate) {
    const region = geoCircle()
      .center(pointOf(estimate))
      .radius((Math.max(estimate.km, 4 / pxPerKm) / EARTH_RADIUS_KM) * (180 / Math.PI));
    const [left, top] = at(estimate);
    parts.push(svg("path", { class: "region", d: path(region()) ?? "" }));
    if (Math.hypot(left - x, top - y) > 40) {
      parts.push(
        mark("estimate", left, top, 4),
        svg("text", { class: "label", x: left, y: top - 10, "text-anchor": "middle" }, "Estimate"),
      );
    }
  }
  return [
    ...parts,
    mark("claim", x, y, 7),
    svg("text", { class: "label", x, y: y - 13, "text-anchor": "middle" }, "Claim"),
  ];
}

export function compass(explanation: Explanation, finding: Finding): HTMLElement {
  const canvas = svg("svg", {
    class: "compass",
    role: "img",
    "aria-label": "Map of the claim, the estimate and the witnesses.",
  });
  whenSized(canvas, (width, height) => {
    void borders(reachOf(finding) < DETAILED_WITHIN_KM ? "50m" : "110m").then((land) =>
      canvas.replaceChildren(...drawing(explanation, finding, land, width, height)),
    );
  });
  return html(
    "figure",
    { class: "card" },
    html("h2", {}, "Claim and estimate"),
    canvas,
    html(
      "figcaption",
      {},
      ...witnessLegend(),
      ...(explanation.rivals.length === 0
        ? []
        : [badge("closed", "far place that its own witnesses rule out"), badge("open", "one that they do not")]),
      estimateOf(finding) ? "The shaded circle is the estimate." : "",
    ),
  );
}
