// The alarms of a period, each with the relays that it lists.
import { card, type Child, html, setText } from "./dom";
import { coordinates, counted, countryName } from "./format";
import { type Alarm, type AlarmedRelay, getSheet, type PeriodSheet, type Request, type Sheet } from "./history-api";
import { closeOf, folded, lagNotice, periodText, withFiles } from "./history-parts";
import { later } from "./later";
import { addressOf, relayLink } from "./links";
import { glyph } from "./marks";
import { Table } from "./table";

const RECENT_EPOCHS = 24;
const COUNTRIES_NAMED = 3;

const SIGNS = new Map([
  ["beats-light", "Round trips are faster than light could make them to the claimed place."],
  ["shifted", "Round trips changed together, and unevenly from country to country, as they do when machines move."],
  ["mass-join", "Many relays began to claim one place in one epoch."],
  ["went-dark", "Most of the country's verified relays have been offline or gone for two epochs."],
  ["doubted", "Most of the country's relays answer but are not verified, or far more of the network's than lately."],
  ["turnover", "Most of the country's relays are new, and far more of them than elsewhere."],
]);

function listed(request: Request, { network, rows }: Sheet<AlarmedRelay>, epoch: number): Child[] {
  const table = new Table<AlarmedRelay>(
    [
      { title: "Relay", key: ({ id }) => id, cell: (row) => relayLink(row, { network, epoch }) },
      { title: "Claim", style: "wide", key: (row) => coordinates({ lat: row.claimed_lat, lon: row.claimed_lon }) },
      { title: "Signs", key: ({ signs }) => signs.replaceAll(" ", ", ") },
    ],
    0,
    "alarmed-by",
  );
  table.show(rows);
  return [table.element, withFiles(request, `${counted(rows.length, "relay")}.`)];
}

function alarmCard(alarm: Alarm, isOpen: boolean): HTMLElement {
  const { claimed_country: country, signs, relays } = alarm;
  const epoch = String(alarm.epoch);
  const request: Request = [`epochs/${epoch}/alarms`, { country }];
  const link = (fields: Record<string, string>, text: string) =>
    html("a", { href: addressOf({ ...fields, country }) }, text);
  const meaning = (sign: string) => html("li", {}, html("code", {}, sign), ` ${SIGNS.get(sign) ?? ""}`);
  return folded(
    [`${epoch} ${country}`],
    [glyph("raised"), ` ${countryName(country)}: ${counted(relays, "relay")}`],
    `Epoch ${epoch}, ${closeOf(alarm.closed_at)}: ${signs.replaceAll(" ", ", ")}`,
    isOpen,
    () => [
      html("ul", { class: "sentences" }, ...signs.split(" ").map(meaning)),
      html(
        "p",
        { class: "ways" },
        link({ view: "timeline" }, "The country's timeline"),
        link({ view: "changes", to: epoch }, "What changed in that epoch"),
        link({ view: "groups", epoch }, "How the rule grouped them"),
      ),
      later(
        () => getSheet<Sheet<AlarmedRelay>>(request),
        // The node adds the country's territories, which have cards of their own.
        (sheet) =>
          listed(request, { ...sheet, rows: sheet.rows.filter((row) => row.claimed_country === country) }, alarm.epoch),
        { isFinal: true },
      ),
    ],
  );
}

/** The newest first, and of one epoch the largest. */
const byUrgency = (alarms: Alarm[]): Alarm[] => [...alarms].sort((a, b) => b.epoch - a.epoch || b.relays - a.relays);

function headline({ rows, behind, epochs_missing, first_epoch, last_epoch }: PeriodSheet<Alarm>): string {
  if (rows.length > 0) return counted(rows.length, "alarm");
  if (behind || epochs_missing > last_epoch - first_epoch) return "This node cannot tell";
  return epochs_missing === 0 ? "No alarm" : `No alarm known, with ${counted(epochs_missing, "epoch")} unexamined`;
}

export function alarmsView(query: Record<string, string>): HTMLElement {
  const request: Request = ["history/alarms", query];
  const cards = new Map<string, HTMLElement>(); // So that an open one does not ask again when more come.
  const cardOf = (alarm: Alarm, place: number): HTMLElement => {
    const name = JSON.stringify(alarm);
    if (!cards.has(name)) cards.set(name, alarmCard(alarm, place === 0));
    return cards.get(name)!;
  };
  return later(
    () => getSheet<PeriodSheet<Alarm>>(request),
    (sheet) => [
      ...lagNotice(sheet),
      card(headline(sheet), withFiles(request, periodText(sheet))),
      ...byUrgency(sheet.rows).map(cardOf),
    ],
  );
}

function countriesOf(alarms: Alarm[]): string {
  const countries = [...new Set(byUrgency(alarms).map((alarm) => countryName(alarm.claimed_country)))];
  const others = countries.splice(COUNTRIES_NAMED).length;
  return countries.join(", ") + (others === 0 ? "" : " and elsewhere");
}

const dayUpTo = (epoch: number) => ({ from: String(Math.max(epoch + 1 - RECENT_EPOCHS, 0)), to: String(epoch) });

/** Tells the overview's reader of the alarms in the day up to its epoch. */
export class AlarmNotice {
  readonly element = html("p", { class: "notice raised" });
  private readonly link = html("a");
  private readonly note = html("span");
  private epoch?: number;
  private sheet?: PeriodSheet<Alarm>; // May be of the epoch before, whose alarms are then no longer new.
  private isSettled = false;

  show(epoch?: number): void {
    if (epoch === this.epoch) return;
    const isNext = this.sheet && epoch === this.sheet.last_epoch + 1;
    this.epoch = epoch;
    this.isSettled = false;
    if (isNext) this.draw(epoch);
    else this.element.replaceChildren();
    if (!isNext) this.sheet = undefined;
    void this.refresh();
  }

  /** A node examines an epoch a little after it has the verdict, so this is worth calling again. */
  async refresh(): Promise<void> {
    const { epoch } = this;
    if (epoch === undefined || this.isSettled) return;
    const sheet = await getSheet<PeriodSheet<Alarm>>(["history/alarms", dayUpTo(epoch)]).catch(() => undefined);
    if (epoch !== this.epoch) return;
    this.sheet = sheet;
    this.isSettled = sheet?.last_epoch === epoch && sheet.epochs_missing === 0;
    this.draw(epoch);
  }

  private draw(epoch: number): void {
    const { sheet } = this;
    const rows = sheet?.rows ?? [];
    const hasGaps = !sheet || sheet.behind || sheet.epochs_missing > 1; // The newest is examined in a moment.
    if (rows.length === 0 && !hasGaps) return this.element.replaceChildren();
    const fresh = rows.filter((alarm) => alarm.epoch === epoch);
    const relays = fresh.reduce((sum, alarm) => sum + alarm.relays, 0);
    this.link.href = addressOf({ view: "alarms", ...dayUpTo(epoch) });
    setText(
      this.link,
      rows.length === 0
        ? "Alarms are unknown"
        : `${counted(rows.length, "alarm")} since epoch ${sheet?.first_epoch}: ${countriesOf(rows)}`,
    );
    setText(
      this.note,
      (fresh.length === 0 ? "" : ` New in this epoch: ${counted(relays, "relay")} in ${countriesOf(fresh)}.`) +
        (hasGaps ? " This node cannot answer for all of the recent epochs." : ""),
    );
    if (!this.link.isConnected) this.element.append(glyph("raised"), " ", this.link, ".", this.note);
  }
}
