// Round trip against distance, over the band that the latency model expects.
import type { Expected, Explanation, Witness } from "./api";
import { html, svg, whenSized } from "./dom";
import { whole } from "./format";
import { witnessLegend, witnessMarks } from "./witness-marks";

const MARGIN = { left: 40, right: 12, top: 24, bottom: 38 };
const SILENCE_PX = 26; // A row above the scale, for the witnesses that got no answer.
const FARTHEST_KM = 20_015;
const KM_TICKS = [0, 100, 300, 1000, 3000, 10_000];
const MS_TICKS = [0, 2, 5, 10, 20, 50, 100, 200, 500, 1000];
const CURVE_POINTS = 80;

/** Logarithmic above `knee`, and straight below it, so that 0 has a place. */
function scale(knee: number, most: number, from: number, to: number): (value: number) => number {
  return (value) => from + ((to - from) * Math.log1p(value / knee)) / Math.log1p(most / knee);
}

/** The model is straight between its knots, which on these scales is a curve. */
function curve(model: Expected[], field: keyof Expected): [km: number, ms: number][] {
  return Array.from({ length: CURVE_POINTS + 1 }, (_, step) => {
    const km = FARTHEST_KM ** (step / CURVE_POINTS) - 1;
    const before = model.findLast((knot) => knot.distance_km <= km) ?? model[0];
    const after = model.find((knot) => knot.distance_km > km);
    if (!after) return [km, before[field]];
    const part = (km - before.distance_km) / (after.distance_km - before.distance_km);
    return [km, before[field] + part * (after[field] - before[field])];
  });
}

function drawing({ model, witnesses }: Explanation, width: number, height: number): SVGElement[] {
  const silent = witnesses.some(({ asked, rtt_ms }) => asked && rtt_ms === null);
  const mostMs = 1.1 * Math.max(...model.map((knot) => knot.slow_ms), ...witnesses.map((each) => each.rtt_ms ?? 0));
  const [left, right, bottom] = [MARGIN.left, width - MARGIN.right, height - MARGIN.bottom];
  const top = MARGIN.top + (silent ? SILENCE_PX : 0);
  const x = scale(60, FARTHEST_KM, left + 8, right);
  const y = scale(2, mostMs, bottom, top);
  const line = (points: [number, number][]): string => `M${points.map(([km, ms]) => [x(km), y(ms)].join()).join(" ")}`;
  const place = (each: Witness): [number, number] => [
    x(each.distance_km),
    each.rtt_ms === null ? top - SILENCE_PX / 2 : y(each.rtt_ms),
  ];

  return [
    ...KM_TICKS.flatMap((km) => [
      svg("path", { class: "grid", d: `M${x(km)},${top}V${bottom}` }),
      svg("text", { x: x(km), y: bottom + 16, "text-anchor": "middle" }, whole(km)),
    ]),
    ...MS_TICKS.filter((ms) => ms <= mostMs).flatMap((ms) => [
      svg("path", { class: "grid", d: `M${left},${y(ms)}H${right}` }),
      svg("text", { x: left - 6, y: y(ms) + 4, "text-anchor": "end" }, whole(ms)),
    ]),
    svg("text", { x: left - 6, y: top - SILENCE_PX / 2 + 4, "text-anchor": "end" }, silent ? "none" : ""),
    svg("text", { x: 0, y: 11 }, "Least round trip, ms"),
    svg("text", { x: right, y: height - 4, "text-anchor": "end" }, "Witness's distance from the claim, km"),
    svg("path", {
      class: "band",
      d: `${line([...curve(model, "fastest_ms"), ...curve(model, "slow_ms").reverse()])}z`,
    }),
    svg("path", { class: "typical", d: line(curve(model, "typical_ms")) }),
    ...witnessMarks(witnesses, place, 1),
  ];
}

export function plot(explanation: Explanation): HTMLElement {
  const canvas = svg("svg", {
    class: "plot",
    role: "img",
    "aria-label": "Round trip against distance. The table of witnesses has the figures.",
  });
  whenSized(canvas, (width, height) => canvas.replaceChildren(...drawing(explanation, width, height)));
  return html(
    "figure",
    { class: "card" },
    html("h2", {}, "Round trip against distance"),
    canvas,
    html("figcaption", {}, ...witnessLegend(), "The band is what is usual at each distance. Larger marks weigh more."),
  );
}
