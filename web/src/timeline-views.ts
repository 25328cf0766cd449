// The timeline of one relay, of a country or of all relays, each with its figures as a table.
import { card, type Child, html } from "./dom";
import { countryName, whole } from "./format";
import { type EpochRow, getSheet, type PeriodSheet, type Request, type Stretch } from "./history-api";
import { claimText, closeOf, gradeOfMark, lagNotice, markCell, periodText, withFiles } from "./history-parts";
import { askAgain, later } from "./later";
import { addressOf, pinTo } from "./links";
import { type Column, Table } from "./table";
import { countsTimeline, relayTimeline, stretchText } from "./timeline";

type Stretches = PeriodSheet<Stretch> & { id: string };

const WITHOUT_VERDICT = ["incomplete", "not-kept", "not-sealed", "skipped"];

/** A node that is behind counts by its clock the epochs that may have come since. In a stall, no node has those. */
function withUnsealedEnd(sheet: Stretches): Stretches {
  const last = sheet.rows.at(-1);
  if (!sheet.behind || last?.status !== "not-kept") return sheet;
  return { ...sheet, rows: [...sheet.rows.slice(0, -1), { ...last, status: "not-sealed" }] };
}

function stretchesOf(request: Request, sheet: Stretches): Child[] {
  if (sheet.rows.length === 0) return [withFiles(request, periodText(sheet))];
  const evidence = (stretch: Stretch): Child => {
    const href = addressOf({ relay: sheet.id, ...pinTo({ network: sheet.network, epoch: stretch.first_epoch }) });
    return gradeOfMark(stretch) ? html("a", { href }, stretchText(stretch)) : stretchText(stretch);
  };
  const others = ({ first_epoch, status }: Stretch): Child => {
    const hasTwoVerdicts = first_epoch > sheet.first_epoch && !WITHOUT_VERDICT.includes(status);
    const href = addressOf({ view: "changes", to: String(first_epoch) });
    return hasTwoVerdicts ? html("a", { href, "aria-label": `Changes in epoch ${first_epoch}` }, "Changes") : "";
  };
  const table = new Table<Stretch>(
    [
      { title: "Epochs", style: "number first wrapped", key: (row) => row.first_epoch, cell: evidence },
      { title: "From", key: (row) => closeOf(row.first_closed_at) },
      { title: "Finding", key: (row) => `${row.status} ${row.reason} ${row.basis}`, cell: markCell },
      { title: "Claim", style: "wide", key: claimText },
      { title: "Others", key: (row) => row.first_epoch, cell: others },
    ],
    0,
    "stretches-by",
  );
  table.show(sheet.rows);
  return [relayTimeline(sheet), withFiles(request, periodText(sheet)), table.element];
}

export function relayHistory(query: Record<string, string>): HTMLElement {
  const request: Request = ["history/relay", query];
  return later(
    () => getSheet<Stretches>(request),
    (sheet) => [...lagNotice(sheet), ...stretchesOf(request, withUnsealedEnd(sheet))],
  );
}

function epochTable({ network, rows }: PeriodSheet<EpochRow>, country: string): HTMLElement {
  type Counted = "relays" | "verified" | "by_other_places" | "unverified" | "rejected";
  const count = (title: string, field: Counted, style = "number"): Column<EpochRow> => {
    return {
      title,
      style,
      key: (row) => row[field] ?? -1,
      cell: (row) => (row[field] === null ? "–" : whole(row[field])),
    };
  };
  const alarmsOf = ({ epoch, alarms }: EpochRow): Child => {
    const href = addressOf({ view: "alarms", country, from: String(epoch), to: String(epoch) });
    return alarms ? html("a", { href }, whole(alarms)) : alarms === null ? "unknown" : "0";
  };
  const single = /^[a-z]{2}$/i.test(country) ? country : ""; // The overview takes no list or group.
  const table = new Table<EpochRow>(
    [
      {
        title: "Epoch",
        style: "number first",
        key: ({ epoch }) => epoch,
        cell: ({ epoch }) =>
          html("a", { href: addressOf({ country: single, ...pinTo({ network, epoch }) }) }, String(epoch)),
      },
      { title: "Closed at", key: (row) => closeOf(row.closed_at) },
      count("Relays", "relays"),
      count("Verified", "verified"),
      count("By other places", "by_other_places", "number wide"),
      count("Unverified", "unverified", "number wide"),
      count("Rejected", "rejected", "number wide"),
      { title: "Alarms", style: "number", key: (row) => row.alarms ?? -1, cell: alarmsOf },
    ],
    0,
    "epochs-by",
  );
  table.show(rows);
  return table.element;
}

export function countsHistory(query: Record<string, string>): HTMLElement {
  const request: Request = ["history/epochs", query];
  const draw = (sheet: PeriodSheet<EpochRow>): Child[] => {
    const scope = withFiles(request, periodText(sheet));
    if (sheet.rows.length === 0) return [...lagNotice(sheet), scope];
    return [...lagNotice(sheet), countsTimeline(sheet), scope, epochTable(sheet, query.country)];
  };
  return later(() => getSheet<PeriodSheet<EpochRow>>(request), draw);
}

const COUNTRY_VIEWS = { timeline: "Each epoch", changes: "Its changes", alarms: "Its alarms" };

/** For the overview, while it is narrowed to one country. */
export class CountryCard {
  readonly element: HTMLElement;
  private readonly counts: HTMLElement;
  private readonly links = Object.entries(COUNTRY_VIEWS).map(([view, text]) => ({ view, link: html("a", {}, text) }));

  constructor(
    readonly country: string,
    private epoch: number,
  ) {
    this.counts = later(
      () => getSheet<PeriodSheet<EpochRow>>(["history/epochs", { country, to: String(this.epoch) }]),
      (sheet) => [countsTimeline(sheet)],
    );
    const ways = html("p", { class: "ways" }, ...this.links.map(({ link }) => link));
    this.element = card(`${countryName(country)} over time`, this.counts, ways);
    this.aimLinks();
  }

  endAt(epoch: number): void {
    if (epoch === this.epoch) return;
    this.epoch = epoch;
    this.aimLinks();
    askAgain(this.counts);
  }

  private aimLinks(): void {
    for (const { view, link } of this.links)
      link.href = addressOf({ view, country: this.country, to: String(this.epoch) });
  }
}

/** For a relay's evidence. */
export function relayCard(relay: string, epoch: number): HTMLElement {
  return card(
    "Timeline",
    relayHistory({ relay }),
    html(
      "p",
      { class: "ways" },
      html("a", { href: addressOf({ view: "timeline", relay }) }, "Choose other dates"),
      html("a", { href: addressOf({ view: "groups", relay, epoch: String(epoch) }) }, "Its group, and who disputes it"),
    ),
  );
}

/** For a relay whose evidence is missing. A node remembers findings for longer. */
export const timelineLink = (relay: string): HTMLElement =>
  html("p", {}, html("a", { href: addressOf({ view: "timeline", relay }) }, "Its findings over time"));
