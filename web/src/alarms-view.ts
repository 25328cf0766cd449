// The alarms of a period, each with the relays that it lists.
import { card, type Child, html } from "./dom";
import { coordinates, counted, countryName } from "./format";
import { type Alarm, type AlarmedRelay, getSheet, type PeriodSheet, type Request, type Sheet } from "./history-api";
import { closeOf, folded, later, periodText, withFiles } from "./history-parts";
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
]);

async function listed({ epoch, claimed_country: country }: Alarm): Promise<Child[]> {
  const request: Request = [`epochs/${epoch}/alarms`, { country }];
  const { network, rows } = await getSheet<Sheet<AlarmedRelay>>(request);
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
  const link = (fields: Record<string, string>, text: string) =>
    html("a", { href: addressOf({ ...fields, country }) }, text);
  const meaning = (sign: string) => html("li", {}, html("code", {}, sign), ` ${SIGNS.get(sign) ?? ""}`);
  return folded(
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
      later(() => listed(alarm)),
    ],
  );
}

export async function alarmsView(query: Record<string, string>): Promise<Child[]> {
  const request: Request = ["history/alarms", query];
  const sheet = await getSheet<PeriodSheet<Alarm>>(request);
  return [
    card(
      sheet.rows.length === 0 ? "No alarm" : counted(sheet.rows.length, "alarm"),
      withFiles(request, periodText(sheet)),
    ),
    ...sheet.rows.reverse().map((alarm, place) => alarmCard(alarm, place === 0)),
  ];
}

/** Tells the overview's reader of the alarms in the day up to its epoch. */
export class AlarmNotice {
  readonly element = html("p", { class: "notice raised" });
  private epoch?: number;
  private isSettled = false;

  show(epoch?: number): void {
    if (epoch === this.epoch) return;
    this.epoch = epoch;
    this.isSettled = false;
    if (epoch === undefined) this.element.replaceChildren();
    void this.refresh();
  }

  /** A node examines an epoch a little after it has the verdict, so this is worth calling again. */
  async refresh(): Promise<void> {
    const { epoch } = this;
    if (epoch === undefined || this.isSettled) return;
    const period = { from: String(Math.max(epoch + 1 - RECENT_EPOCHS, 0)), to: String(epoch) };
    const sheet = await getSheet<PeriodSheet<Alarm>>(["history/alarms", period]).catch(() => undefined);
    if (epoch !== this.epoch || !sheet) return;
    this.isSettled = sheet.last_epoch === epoch && sheet.epochs_missing === 0;
    if (sheet.rows.length === 0) return this.element.replaceChildren();
    const countries = [...new Set(sheet.rows.reverse().map((alarm) => countryName(alarm.claimed_country)))];
    const others = countries.splice(COUNTRIES_NAMED).length;
    const text =
      `${counted(sheet.rows.length, "alarm")} since epoch ${sheet.first_epoch}: ${countries.join(", ")}` +
      (others === 0 ? "" : " and elsewhere");
    const href = addressOf({ view: "alarms", ...period });
    const link = this.element.querySelector("a") ?? html("a");
    link.href = href;
    link.textContent = text;
    if (!link.isConnected) this.element.append(glyph("raised"), " ", link);
  }
}
