// Every meaning has a shape as well as a colour, and the same one everywhere.
import { html, svg } from "./dom";

const disc = (r: number): string => `m${-r},0a${r},${r} 0 1 0 ${2 * r},0a${r},${r} 0 1 0 ${-2 * r},0`;
const ring = (r: number): string => `${disc(r)}m${r},0${disc(r / 2)}`;
const square = (r: number): string => `m${-0.87 * r},${-0.87 * r}h${1.74 * r}v${1.74 * r}h${-1.74 * r}z`;
const triangle = (r: number): string => `m0,${-1.2 * r}l${1.2 * r},${2.1 * r}h${-2.4 * r}z`;
const diamond = (r: number): string =>
  `m0,${-1.2 * r}l${1.2 * r},${1.2 * r} ${-1.2 * r},${1.2 * r} ${-1.2 * r},${-1.2 * r}z`;
const dash = (r: number): string => `m${-r},${-r / 4}h${2 * r}v${r / 2}h${-2 * r}z`;

function star(r: number): string {
  const corners = Array.from({ length: 10 }, (_, corner) => {
    const reach = corner % 2 === 0 ? 1.25 * r : 0.55 * r;
    return [reach * Math.sin((corner * Math.PI) / 5), -reach * Math.cos((corner * Math.PI) / 5)];
  });
  const steps = corners.map(([x, y], at) => (at === 0 ? [x, y] : [x - corners[at - 1][0], y - corners[at - 1][1]]));
  return `m${steps.join(" ")}z`;
}

const SHAPES = {
  verified: disc,
  vouched: ring,
  unverified: square,
  rejected: triangle,
  for: disc,
  against: triangle,
  idle: disc,
  open: diamond,
  closed: dash,
  raised: diamond,
  claim: star,
  estimate: disc,
};
export type Kind = keyof typeof SHAPES;

export function mark(kind: Kind, x: number, y: number, radius: number, tip?: string): SVGElement {
  const made = svg("path", { class: `mark ${kind}`, d: `M${x},${y}${SHAPES[kind](radius)}` });
  if (tip !== undefined) made.append(svg("title", {}, tip));
  return made;
}

export function glyph(kind: Kind): SVGElement {
  return svg("svg", { class: "glyph", viewBox: "-7 -7 14 14", "aria-hidden": true }, mark(kind, 0, 0, 5.5));
}

export function badge(kind: Kind, label: string = kind): HTMLElement {
  return html("span", { class: `badge ${kind}` }, glyph(kind), label);
}
