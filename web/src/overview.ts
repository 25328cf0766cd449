// The front page: one verdict as figures, a map and two tables, which one filter narrows.
import { STATUSES, type Verdict } from "./api";
import { countsOf } from "./clusters";
import { button, card, html } from "./dom";
import { circleAround, currentFilter, describeCircle, type Filter, filtered } from "./filter";
import { counted, countryName, whole } from "./format";
import { addressOf } from "./links";
import { badge } from "./marks";
import { countryRows, countryTable, relayTable } from "./overview-tables";
import { WorldMap } from "./world-map";

export class Overview {
  readonly element: HTMLElement;
  private readonly heading = html("h1", { tabindex: -1 }, "Waiting for a verdict");
  private readonly subheading = html(
    "p",
    { class: "quiet" },
    "The map fills in when this node holds a complete epoch.",
  );
  private readonly search = html("input", {
    type: "search",
    "aria-label": "Search",
    placeholder: "Search id, address, country, reason",
    spellcheck: false,
    autocapitalize: "off",
  });
  private readonly found = html("p", { class: "quiet", role: "status" });
  private readonly countriesFound = html("p", { class: "quiet" });
  private readonly relays = relayTable();
  private readonly countries = countryTable((country) => {
    this.narrow({ country, near: "" }, true);
    this.chips.country.focus();
  });
  private readonly map = new WorldMap(({ centre, relays }) =>
    this.narrow({ near: circleAround(centre, relays) }, true),
  );
  private readonly chips = { country: this.chip("country"), near: this.chip("near") };
  private readonly tiles = STATUSES.map((status) => {
    const figure = html("strong", {}, "0");
    const toggle = (): void => this.narrow({ status: currentFilter().status === status ? "" : status });
    return { status, figure, element: button({ class: `tile ${status}` }, toggle, badge(status), figure) };
  });
  private verdict?: Verdict;

  constructor() {
    const tiles = html(
      "div",
      { class: "tiles", role: "group", "aria-label": "Filter by status" },
      ...this.tiles.map((tile) => tile.element),
    );
    this.element = html(
      "div",
      { class: "overview" },
      html("div", { class: "intro" }, html("div", {}, this.heading, this.subheading), tiles),
      html("div", { class: "search", role: "search" }, this.search, this.chips.country, this.chips.near),
      this.map.element,
      html(
        "div",
        { class: "columns results" },
        card("Relays", this.found, this.relays.element),
        card("Countries", this.countriesFound, this.countries.element),
      ),
    );
    this.search.addEventListener("input", () => this.narrow({ search: this.search.value }));
    this.search.addEventListener("keydown", (event) => {
      if (event.key !== "Enter") return;
      event.preventDefault();
      this.relays.element.querySelector("a")?.focus();
    });
  }

  show(verdict: Verdict): void {
    this.verdict = verdict;
    const { relays } = verdict;
    this.heading.textContent = `${whole(countsOf(relays).verified)} of ${counted(relays.length, "relay")} verified`;
    this.subheading.textContent = `Relays time each other to check where they are. Driftway's directory lists ${whole(verdict.directory_size)}.`;
    this.draw();
  }

  draw(): void {
    const filter = currentFilter();
    const all = this.verdict?.relays ?? [];
    const searched = filtered(all, { search: filter.search });
    const placed = filtered(searched, { country: filter.country, near: filter.near });
    const listed = filtered(placed, { status: filter.status });
    const counts = countsOf(placed);
    for (const { status, figure, element } of this.tiles) {
      figure.textContent = whole(counts[status]);
      element.setAttribute("aria-pressed", String(filter.status === status));
    }
    if (this.search.value !== filter.search) this.search.value = filter.search;
    this.label(this.chips.country, filter.country && countryName(filter.country));
    this.label(this.chips.near, filter.near && describeCircle(filter.near));

    const countries = countryRows(searched);
    this.found.textContent =
      listed.length === all.length
        ? `All ${whole(all.length)}`
        : `${whole(listed.length)} of ${whole(all.length)} match`;
    this.countriesFound.textContent = `${whole(countries.length)} claimed`;
    this.relays.show(listed);
    this.countries.show(countries);
    this.map.show(filtered(searched, { country: filter.country, status: filter.status }));
  }

  private narrow(change: Partial<Filter>, reframe = false): void {
    const filter = { ...currentFilter(), ...change };
    history.replaceState(null, "", addressOf(filter));
    this.draw();
    const { country, near } = filter;
    if (reframe) this.map.frame(country || near ? filtered(this.verdict?.relays ?? [], { country, near }) : []);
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
