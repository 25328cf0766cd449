// What the audit would make of a new relay, at a place that is typed or clicked on the map. The question is kept in the
// page's address, as `preview=LAT_LON_LINE_COUNTRY_PING`.
import { BadLink, type Basis, get, Missing, type Place, type Status, type VerdictId } from "./api";
import { statusBadge } from "./basis";
import { type Child, html, setText } from "./dom";
import { coordinates, countryName, millis, whole } from "./format";
import { amendAddress, currentQuery, relayLink } from "./links";
import { Table } from "./table";

interface Witness {
  id: string;
  address: string;
  country: string;
  distance_km: number;
  likely_ms: number;
}

interface Answer extends VerdictId {
  claimed_country: string;
  claimed_lat: number;
  claimed_lon: number;
  line_ms: number;
  status: Status;
  reason: string;
  basis: Basis;
  summary: string[];
  witnesses_within: { km: number; witnesses: number }[];
  witnesses: Witness[];
}

const numberInput = (min: number, max: number, value = ""): HTMLInputElement =>
  html("input", { type: "number", step: "any", required: true, min, max, value });

const pinnedEpoch = (): string => currentQuery().get("epoch") ?? "";

const withCode = (sentence: string): Child[] =>
  sentence.split("`").map((part, index) => (index % 2 === 0 ? part : html("code", {}, part)));

function partsOf(answer: Answer): Node[] {
  const place = coordinates({ lat: answer.claimed_lat, lon: answer.claimed_lon });
  const counts = answer.witnesses_within.map(({ km, witnesses }) => `${whole(witnesses)} within ${whole(km)} km`);
  const table = new Table<Witness>(
    [
      {
        title: "Nearest witness",
        key: (witness) => answer.witnesses.indexOf(witness),
        cell: (witness) => relayLink(witness, answer),
      },
      { title: "Country", style: "wide", key: ({ country }) => countryName(country) },
      { title: "Address", style: "address", key: ({ address }) => address },
      { title: "km", style: "number wide", key: (row) => row.distance_km, cell: (row) => whole(row.distance_km) },
      { title: "Likely ms", style: "number", key: (row) => row.likely_ms, cell: (row) => millis(row.likely_ms) },
    ],
    0,
    "nearest",
  );
  table.show(answer.witnesses);
  return [
    html(
      "p",
      {},
      statusBadge(answer),
      ` ${countryName(answer.claimed_country)}, ${place}, with a line of ${answer.line_ms} ms, `,
      `had it joined in epoch ${answer.epoch}.`,
    ),
    html("ul", {}, ...answer.summary.map((sentence) => html("li", {}, ...withCode(sentence)))),
    html("p", { class: "quiet" }, `Witnesses: ${counts.join(", ")}.`),
    table.element,
  ];
}

export class Preview {
  readonly element: HTMLDetailsElement;
  private readonly inputs = {
    lat: numberInput(-90, 90),
    lon: numberInput(-180, 180),
    line: numberInput(0, 1000, "0.3"),
    country: html("input", { pattern: "[A-Za-z]{2}", placeholder: "optional", spellcheck: false }),
    ping: html("input", { class: "pings", placeholder: "ADDRESS=MS, …", spellcheck: false }),
  };
  private readonly status = html("p", { class: "quiet", "aria-live": "polite" });
  private readonly answer = html("div");
  private verdict?: VerdictId;
  private asked = "";
  private askedOf = { epoch: -1, pinned: "" };
  private turn = 0;
  private failure?: Error;

  constructor(private readonly mark: (place?: Place) => void) {
    const form = html(
      "form",
      {},
      html("label", {}, "Latitude", this.inputs.lat),
      html("label", {}, "Longitude", this.inputs.lon),
      html("label", {}, "Line, in ms", this.inputs.line),
      html("label", {}, "Country code", this.inputs.country),
      html("label", {}, "Pings, if any", this.inputs.ping),
      html("button", { class: "button" }, "Preview"),
    );
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.submit();
    });
    const help =
      "Click an empty spot on the map, or type a place. The line is what the relay's connection adds to a round " +
      "trip: about 0.3 ms in a data centre, 3 on fibre at home, and 11 on cable or DSL. If you can ping the listed " +
      "witnesses from there, give those times too.";
    this.element = html(
      "details",
      { class: "card preview" },
      html("summary", {}, "Preview a new relay"),
      html("p", { class: "quiet" }, help),
      form,
      this.status,
      this.answer,
    );
  }

  /** Follows the page's address. Each answer is dear to the node, so only a verdict that the reader opens asks again. */
  show(verdict?: VerdictId): void {
    this.verdict = verdict;
    const question = verdict ? (currentQuery().get("preview") ?? "") : "";
    const { epoch, pinned } = this.askedOf;
    const hasOpenedAnother = question !== "" && epoch !== verdict?.epoch && pinned !== pinnedEpoch();
    if (question === this.asked && !hasOpenedAnother) return;
    const values = question.split("_");
    Object.values(this.inputs).forEach((input, index) => (input.value = values[index] ?? input.defaultValue));
    this.ask(question);
  }

  /** Asks again if the node could not be heard, or lacked an epoch that is no longer the one shown. */
  retry(): void {
    const isSameRefusal = this.failure instanceof Missing && this.askedOf.epoch === this.verdict?.epoch;
    if (this.failure && !(this.failure instanceof BadLink) && !isSameRefusal) void this.fetch();
  }

  /** Fills in the place, without asking. The answer for the last place goes. */
  suggest({ lat, lon }: Place): void {
    this.inputs.lat.value = lat.toFixed(1);
    this.inputs.lon.value = lon.toFixed(1);
    this.inputs.country.value = this.inputs.ping.value = "";
    amendAddress({ preview: "" });
    this.ask("");
    this.mark();
  }

  askAt(place: Place): void {
    this.suggest(place);
    this.element.open = true;
    this.inputs.lat.form?.requestSubmit();
    this.status.scrollIntoView({ block: "nearest" });
  }

  private submit(): void {
    this.inputs.ping.value = this.inputs.ping.value.trim().replace(/[\s,]+/g, ",");
    const values = Object.values(this.inputs).map((input) => input.value);
    const preview = values.join("_").replace(/_+$/, "");
    amendAddress({ preview });
    this.ask(preview);
  }

  private ask(question: string): void {
    this.asked = question;
    this.answer.replaceChildren();
    const place = { lat: this.inputs.lat.valueAsNumber, lon: this.inputs.lon.valueAsNumber };
    this.mark(Number.isFinite(place.lat + place.lon) ? place : undefined);
    this.status.textContent = question === "" ? "" : "Judging the epoch again, with a relay there…";
    if (question !== "") this.element.open = true;
    void this.fetch();
  }

  /** Of the question that was asked, whatever has been typed since. */
  private async fetch(): Promise<void> {
    const turn = ++this.turn;
    this.failure = undefined;
    this.askedOf = { epoch: this.verdict?.epoch ?? -1, pinned: pinnedEpoch() };
    if (this.asked === "" || !this.verdict) return;
    const values = this.asked.split("_");
    const query = new URLSearchParams(
      Object.entries(this.inputs).flatMap(([name, { defaultValue, required }], index) => {
        const value = values[index] ?? defaultValue;
        return value !== "" || required ? [[name, value]] : [];
      }),
    );
    try {
      const answer = await get<Answer>(`v1/epochs/${this.verdict.epoch}/preview?${query.toString()}`, {
        isWanted: () => turn === this.turn,
      });
      if (turn !== this.turn) return;
      this.status.textContent = `Likely ${answer.status}.`;
      this.answer.replaceChildren(...partsOf(answer));
    } catch (error) {
      if (turn !== this.turn) return;
      this.failure = error as Error;
      setText(this.status, `No preview: ${error instanceof BadLink ? String(error.cause) : this.failure.message}.`);
    }
  }
}
