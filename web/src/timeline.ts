// Findings over time, from left to right: one relay's as a strip, and a country's as stacked counts.
import { type Grade, GRADE_NAMES } from "./basis";
import { html, svg, whenSized } from "./dom";
import { counted, whole } from "./format";
import type { EpochRow, PeriodSheet, Stretch } from "./history-api";
import { closeOf, gradeOfMark, markCell } from "./history-parts";
import { badge, mark } from "./marks";

const LAYERS = ["verified", "vouched", "unverified", "rejected"] as const;
const LABEL_ROOM = 20;
const LEAST_BAR_WIDTH = 14; // Narrower epochs have no gaps between them.

/** Of the strip. Height tells the grades apart for a reader who cannot tell the colours. */
const HEIGHTS: Partial<Record<Grade | "blank", number>> = {
  vouched: 0.75,
  unverified: 0.45,
  rejected: 0.22,
  blank: 0.06,
};

const epochsText = (first: number, last: number): string => (first === last ? `${first}` : `${first} to ${last}`);
export const stretchText = ({ first_epoch, last_epoch }: Stretch): string => epochsText(first_epoch, last_epoch);

/** `draw` gets the left edge of each epoch, and the height of the baseline. */
function figure(
  { first_epoch, last_epoch }: PeriodSheet<unknown>,
  attributes: { class: string; "aria-label": string },
  key: HTMLElement[],
  closeAt: (epoch: number) => string | null | undefined,
  draw: (x: (epoch: number) => number, base: number) => SVGElement[],
): HTMLElement {
  const drawing = svg("svg", { role: "img", ...attributes });
  const label = (epoch: number): string => [`Epoch ${epoch}`, closeAt(epoch)?.split("T")[0]].filter(Boolean).join(", ");
  whenSized(drawing, (width, height) => {
    const x = (epoch: number): number => (width * (epoch - first_epoch)) / (last_epoch + 1 - first_epoch);
    drawing.replaceChildren(
      ...draw(x, height - LABEL_ROOM),
      svg("text", { x: 0, y: height - 4 }, label(first_epoch)),
      svg("text", { x: width, y: height - 4, "text-anchor": "end" }, label(last_epoch)),
    );
  });
  const grades = LAYERS.map((grade) => badge(grade, GRADE_NAMES[grade]));
  return html("figure", { class: "timeline" }, drawing, html("figcaption", {}, ...grades, ...key));
}

export function relayTimeline(sheet: PeriodSheet<Stretch>): HTMLElement {
  const attributes = { class: "strip", "aria-label": "The relay's findings over time, which the table below lists" };
  const closeAt = (epoch: number) =>
    epoch === sheet.first_epoch ? sheet.rows[0].first_closed_at : sheet.rows[sheet.rows.length - 1].last_closed_at;
  return figure(sheet, attributes, [], closeAt, (x, base) =>
    sheet.rows.map((stretch) => {
      const grade = gradeOfMark(stretch) ?? "blank";
      const height = base * (HEIGHTS[grade] ?? 1);
      const left = x(stretch.first_epoch);
      return svg(
        "rect",
        { class: `span ${grade}`, x: left, y: base - height, width: x(stretch.last_epoch + 1) - left, height },
        svg("title", {}, `Epoch ${stretchText(stretch)}: ${markCell(stretch).textContent}`),
      );
    }),
  );
}

function layersOf({ verified, by_other_places, unverified, rejected }: EpochRow): number[] {
  return [by_other_places ?? 0, (verified ?? 0) - (by_other_places ?? 0), unverified ?? 0, rejected ?? 0];
}

function tipOf(row: EpochRow): string {
  const counts = layersOf(row).map((count, layer) => `${whole(count)} ${GRADE_NAMES[LAYERS[layer]]}`);
  return [`Epoch ${row.epoch}, ${closeOf(row.closed_at)}`, ...(row.relays === null ? ["No verdict"] : counts)].join(
    "\n",
  );
}

export function countsTimeline(sheet: PeriodSheet<EpochRow>): HTMLElement {
  const most = sheet.rows.reduce((largest, row) => Math.max(largest, row.relays ?? 0), 0);
  const attributes = { class: "counts", "aria-label": "The counts of each epoch, which the table below lists" };
  const closeAt = (epoch: number) => sheet.rows.find((row) => row.epoch === epoch)?.closed_at;
  return figure(sheet, attributes, [badge("raised", "alarm")], closeAt, (x, base) => {
    const top = 2 * LABEL_ROOM;
    const scale = (base - top) / Math.max(most, 1);
    const filled = x(1) - x(0) < LEAST_BAR_WIDTH ? 1 : 0.92;
    const outlines = LAYERS.map(() => "");
    for (const row of sheet.rows) {
      let floor = base;
      layersOf(row).forEach((count, layer) => {
        outlines[layer] +=
          `M${x(row.epoch)},${floor}H${x(row.epoch + filled)}V${(floor -= count * scale)}H${x(row.epoch)}z`;
      });
    }
    const width = x(sheet.last_epoch + 1);
    const tip = svg("title");
    const sensor = svg("rect", { class: "sensor", width, height: base }, tip);
    sensor.addEventListener("pointermove", ({ offsetX }) => {
      const row = sheet.rows.find(({ epoch }) => x(epoch) <= offsetX && offsetX < x(epoch + 1));
      tip.textContent = row ? tipOf(row) : "Not kept here";
    });
    return [
      svg("path", { class: "grid", d: `M0,${top}H${width}M0,${base}H${width}` }),
      svg("text", { x: 0, y: top - 5 }, most === 0 ? "No relays" : counted(most, "relay")),
      ...LAYERS.map((grade, layer) => svg("path", { class: `span ${grade}`, d: outlines[layer] })),
      ...sheet.rows.filter(({ alarms }) => alarms).map(({ epoch }) => mark("raised", x(epoch + filled / 2), 9, 6)),
      sensor,
    ];
  });
}
