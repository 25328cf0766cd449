// The front page: one verdict as figures, a map and two tables, which one filter narrows.
import { AlarmNotice } from "./alarms-view";
import { STATUSES, type Verdict } from "./api";
import { isPassedOver } from "./basis";
import { countsOf } from "./clusters";
import { button, card, html, setText } from "./dom";
import { currentFilter, describePlaces, type Filter, filtered, filterProblems, placesOf } from "./filter";
import { counted, countryName, utc, whole } from "./format";
import { amendAddress, amended, pinTo, relayLink } from "./links";
import { badge } from "./marks";
import { countryRows, countryTable, relayTable } from "./overview-tables";
import { Preview } from "./preview";
import { searched } from "./search";
import { CountryCard } from "./timeline-views";
import { WorldMap } from "./world-map";

function headlines(verdict?: Verdict): [string, string] {
  if (!verdict) return ["Waiting for a verdict", "Relays time each other to check where they are."];
  const closed = `closed at ${utc(verdict.closed_at_ms)}`;
  if (!verdict.complete) {
    return [`Epoch ${verdict.epoch} has no verdict`, `It ${closed}, with too few measurements to judge any relay.`];
  }
  const passedOver = verdict.relays.filter(isPassedOver).length;
  return [
    `${whole(countsOf(verdict.relays).verified)} of ${counted(verdict.relays.length, "relay")} verified`,
    `In epoch ${verdict.epoch}, which ${closed}.` +
      (verdict.directory_size ? ` Driftway has ${counted(verdict.directory_size, "relay")}.` : "") +
      (passedOver === 0 ? "" : ` Clients who ask for a country are not offered ${whole(passedOver)} of the verified.`),
  ];
}

export class Overview {
  readonly element: HTMLElement;
  private readonly alarms = new AlarmNotice();
  private readonly overTime = html("div", { class: "over-time" });
  private readonly heading = html("h1", { tabindex: -1 });
  private readonly subheading = html("span");
  private readonly permalink = html("a", {}, "Link to this verdict");
  private readonly search = html("input", {
    type: "search",
    "aria-label": "Search",
    placeholder: "Search id, address, country, status",
    spellcheck: false,
    autocapitalize: "off",
  });
  private readonly found = html("p", { class: "quiet", role: "status" });
  private readonly unfilter = button({ class: "button" }, () => {
    this.narrow({ status: "", country: "", places: "" }, true);
    this.relays.element.querySelector("a")?.focus();
  });
  private readonly problems = html("p", { class: "notice alarm", role: "alert" });
  private readonly countriesFound = html("p", { class: "quiet" });
  private readonly relays = relayTable((relay) => relayLink(relay, this.verdict!));
  private readonly countries = countryTable((country) => {
    this.narrow({ country, places: "" }, true);
    this.chips.country.focus();
  });
  private readonly results = html(
    "div",
    { class: "columns results" },
    this.overTime,
    card("Relays", this.found, this.unfilter, this.relays.element),
    card("Countries", this.countriesFound, this.countries.element),
  );
  private readonly map = new WorldMap(
    ({ relays, centre }) => {
      this.narrow({ places: placesOf(relays) }, true);
      this.found.scrollIntoView({ block: "center" });
      this.preview.suggest(centre);
    },
    (place) => this.preview.askAt(place),
  );
  private readonly preview: Preview = new Preview((place) => this.map.pin(place));
  private readonly mapped = html("div", {}, this.map.element, this.preview.element);
  private readonly chips = { country: this.chip("country"), places: this.chip("places") };
  private readonly tiles = STATUSES.map((status) => {
    const figure = html("strong");
    const toggle = (): void => this.narrow({ status: currentFilter().status === status ? "" : status });
    return { status, figure, element: button({ class: `tile ${status}` }, toggle, badge(status), figure) };
  });
  private verdict?: Verdict;
  private countryCard?: CountryCard;

  constructor() {
    const tiles = html(
      "div",
      { class: "tiles", role: "group", "aria-label": "Filter by status" },
      ...this.tiles.map((tile) => tile.element),
    );
    this.element = html(
      "div",
      { class: "overview" },
      this.problems,
      this.alarms.element,
      html(
        "div",
        { class: "intro" },
        html("div", {}, this.heading, html("p", { class: "quiet" }, this.subheading, " ", this.permalink)),
        tiles,
      ),
      html("div", { class: "search", role: "search" }, this.search, this.chips.country, this.chips.places),
      this.mapped,
      this.results,
    );
    addEventListener("addressamended", () => this.linkVerdict());
    this.search.addEventListener("input", () => {
      this.narrow({ search: this.search.value });
      this.map.reveal();
    });
    this.search.addEventListener("keydown", (event) => {
      if (event.key !== "Enter") return;
      event.preventDefault();
      this.relays.element.querySelector("a")?.focus();
    });
  }

  /** With no verdict it shows no figures, since a zero would be a statement too. */
  show(verdict?: Verdict): void {
    this.verdict = verdict;
    this.alarms.show(verdict?.epoch);
    this.element.classList.toggle("empty", !verdict?.complete);
    [this.heading.textContent, this.subheading.textContent] = headlines(verdict);
    this.preview.show(verdict);
    this.draw();
  }

  /** Call it after each poll of the node. */
  refresh(): void {
    void this.alarms.refresh();
    if (!this.element.hidden) this.preview.retry();
  }

  private draw(): void {
    const filter = currentFilter();
    const all = this.verdict?.relays ?? [];
    const { relays: matches, note } = searched(all, filter.search);
    const placed = filtered(matches, { country: filter.country, places: filter.places });
    const listed = filtered(placed, { status: filter.status });
    const counts = countsOf(placed);
    this.linkVerdict();
    setText(this.problems, filterProblems().join(" "));
    for (const { status, figure, element } of this.tiles) {
      figure.textContent = whole(counts[status]);
      element.setAttribute("aria-pressed", String(filter.status === status));
    }
    if (this.search.value !== filter.search) this.search.value = filter.search;
    this.label(this.chips.country, filter.country && countryName(filter.country));
    this.label(this.chips.places, filter.places && describePlaces(filter.places));

    // What a search finds belongs under the box, where the map would push it off the screen.
    const last = filter.search === "" ? this.results : this.mapped;
    if (this.element.lastChild !== last) this.element.append(last);

    // A country's row counts all its relays, or a search for a status would make every share 0 or 100%.
    const claimed = new Set(placed.map(({ country }) => country));
    const countries = countryRows(all.filter(({ country }) => claimed.has(country)));
    const hidden = filter.search === "" ? 0 : matches.length - listed.length;
    const count =
      listed.length === all.length
        ? `All ${whole(all.length)}`
        : `${whole(listed.length)} of ${whole(all.length)} match`;
    this.found.textContent = note === "" ? count : `${count}. ${note}`;
    this.unfilter.hidden = hidden === 0;
    this.unfilter.textContent = `Show ${whole(hidden)} more that the filters hide`;
    this.countriesFound.textContent = `${whole(countries.length)} claimed, with all their relays`;
    this.drawTimeline(filter.country);
    this.relays.show(listed);
    this.countries.show(countries);
    this.map.show(filtered(matches, { country: filter.country, status: filter.status }));
  }

  private drawTimeline(country: string): void {
    if (this.verdict && this.countryCard?.country === country) return this.countryCard.endAt(this.verdict.epoch);
    this.countryCard = this.verdict && country !== "" ? new CountryCard(country, this.verdict.epoch) : undefined;
    this.overTime.replaceChildren(...(this.countryCard ? [this.countryCard.element] : []));
  }

  private linkVerdict(): void {
    if (this.verdict) this.permalink.href = amended(pinTo(this.verdict));
  }

  private narrow(change: Partial<Filter>, reframe = false): void {
    amendAddress(change);
    this.draw();
    const { country, places } = currentFilter();
    if (reframe) this.map.frame(country || places ? filtered(this.verdict?.relays ?? [], { country, places }) : []);
  }

  private chip(field: keyof Filter): HTMLElement {
    return button({ class: "button" }, () => {
      this.narrow({ [field]: "" }, true);
      this.map.element.querySelector("svg")?.focus();
    });
  }

  private label(chip: HTMLElement, text: string): void {
    chip.hidden = text === "";
    chip.textContent = `${text} ×`;
    chip.setAttribute("aria-label", `Remove the filter: ${text}`);
  }
}
