import type { Relay } from "./api";
import { basisOf, gradeOf, GRADES, isPassedOver, statusBadge } from "./basis";
import { type Counts, countsOf, gradesOf, grouped } from "./clusters";
import { button, html, svg } from "./dom";
import { countryName, percent, whole } from "./format";
import { type Column, Table } from "./table";

export interface CountryRow extends Counts {
  code: string;
  relays: number;
  proved: number; // Verified by other places.
  passedOver: number;
}

export function countryRows(relays: Relay[]): CountryRow[] {
  return grouped(relays, ({ country }) => country).map((group) => ({
    code: group[0].country,
    relays: group.length,
    proved: gradesOf(group).verified,
    passedOver: group.filter(isPassedOver).length,
    ...countsOf(group),
  }));
}

function meter({ relays, verified, proved, passedOver }: CountryRow): HTMLElement {
  const share = verified / relays;
  const bar = svg(
    "svg",
    { class: "meter wide", "aria-hidden": true },
    svg("rect", { class: "vouched", width: `${100 * share}%`, height: "100%" }),
    svg("rect", { class: "verified", width: `${(100 * proved) / relays}%`, height: "100%" }),
  );
  return html(
    "span",
    {},
    bar,
    html("span", { class: 2 * proved < verified ? "share vouched" : "share" }, percent(share)),
    ...(passedOver === 0 ? [] : [html("div", { class: "quiet" }, `${whole(passedOver)} not offered`)]),
  );
}

export function countryTable(choose: (code: string) => void): Table<CountryRow> {
  const count = (title: string, field: keyof Counts | "relays" | "proved", style = "number"): Column<CountryRow> => {
    return { title, style, key: (row) => row[field], cell: (row) => whole(row[field]) };
  };
  return new Table<CountryRow>(
    [
      {
        title: "Claimed country",
        key: ({ code }) => countryName(code),
        cell: ({ code }) => button({}, () => choose(code), countryName(code)),
      },
      count("Relays", "relays"),
      {
        title: "Verified",
        style: "number",
        key: (row) => row.verified / row.relays,
        cell: (row) => meter(row),
      },
      count("By other places", "proved", "number wrapped wide"),
      count("Unverified", "unverified", "number wide"),
      count("Rejected", "rejected"),
    ],
    1,
    "countries-by",
  );
}

const statusCell = (relay: Relay): HTMLElement =>
  html("div", {}, statusBadge(relay), ...(isPassedOver(relay) ? [html("div", { class: "quiet" }, "not offered")] : []));

export function relayTable(link: (relay: Relay) => HTMLElement): Table<Relay> {
  return new Table<Relay>(
    [
      { title: "Relay", key: ({ id }) => id, cell: link },
      { title: "Claim", key: ({ country }) => countryName(country) },
      {
        title: "Status",
        key: (relay) => 2 * GRADES.indexOf(gradeOf(relay)) + Number(isPassedOver(relay)),
        cell: statusCell,
      },
      { title: "Reason", style: "wide", key: ({ reason }) => reason },
      { title: "Basis", style: "wide", key: basisOf },
    ],
    0,
    "relays-by",
  );
}
