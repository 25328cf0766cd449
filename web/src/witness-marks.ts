// How a witness looks, in the plot, on the map and in the table.
import type { Explanation, Witness } from "./api";
import { html } from "./dom";
import { countryName, millis, percent, whole } from "./format";
import { relayLink } from "./links";
import { badge, type Kind, mark } from "./marks";
import { Table } from "./table";

const kindOf = ({ vote }: Witness): Kind => (vote === "for" || vote === "against" ? vote : "idle");

function measured({ rtt_ms, asked }: Witness): string {
  if (rtt_ms !== null) return `${millis(rtt_ms)} ms`;
  return asked ? "no answer" : "–";
}

const reported = ({ own_rtt_ms }: Witness): string => (own_rtt_ms === null ? "–" : `${millis(own_rtt_ms)} ms`);

/** The weightiest are drawn last, and so on top. */
export function witnessMarks(
  witnesses: Witness[],
  place: (witness: Witness) => [number, number],
  size: number,
): SVGElement[] {
  return witnesses
    .filter(({ asked }) => asked)
    .sort((a, b) => a.weight - b.weight)
    .map((witness) => {
      const tip = `${witness.id}: ${measured(witness)} over ${whole(witness.distance_km)} km (${witness.vote})`;
      return mark(kindOf(witness), ...place(witness), size * (3 + 8 * Math.sqrt(witness.weight)), tip);
    });
}

export function witnessLegend(): HTMLElement[] {
  return [badge("for", "for the claim"), badge("against", "against it"), badge("idle", "no vote")];
}

export function witnessTable(explanation: Explanation): HTMLElement {
  const table = new Table<Witness>(
    [
      { title: "Witness", key: ({ id }) => id, cell: (witness) => relayLink(witness, explanation) },
      { title: "Claim", style: "wide", key: ({ country }) => countryName(country) },
      {
        title: "Distance",
        style: explanation.proving ? "number wide" : "number", // A phone has room for this or "Needed".
        key: (row) => row.distance_km,
        cell: (row) => `${whole(row.distance_km)} km`,
      },
      { title: "Witness measured", style: "number wrapped", key: (row) => row.rtt_ms ?? Infinity, cell: measured },
      {
        title: "This relay measured",
        style: "number wrapped",
        key: (row) => row.own_rtt_ms ?? Infinity,
        cell: reported,
      },
      {
        title: "Least before",
        style: "number wide",
        key: (row) => row.earlier_rtt_ms ?? Infinity,
        cell: (row) => (row.earlier_rtt_ms === null ? "–" : `${millis(row.earlier_rtt_ms)} ms`),
      },
      {
        title: "Usual",
        style: "number wide",
        key: (row) => row.typical_ms,
        cell: (row) => `${millis(row.fastest_ms)} to ${millis(row.slow_ms)} ms`,
      },
      explanation.proving
        ? {
            title: "Needed",
            style: "number",
            key: (row) => row.needed_ms ?? 0,
            cell: (row) => (row.needed_ms === null ? "–" : `${millis(row.needed_ms)} ms`),
          }
        : { title: "Weight", style: "number wide", key: ({ weight }) => weight, cell: ({ weight }) => percent(weight) },
      {
        title: "Vote",
        key: ({ vote }) => vote,
        cell: (row) => (kindOf(row) === "idle" ? html("span", { class: "quiet" }, row.vote) : badge(kindOf(row))),
      },
    ],
    7,
    "witnesses-by",
  );
  table.show(explanation.witnesses);
  table.element.classList.add("witnesses");
  return table.element;
}
