// The views of the past. The page's address names one as `view`, and holds its question.
//
// The form is only for the next question, and is always made from the address. An answer carries its own in words.
import { alarmsView } from "./alarms-view";
import { changesView } from "./changes-view";
import { countryCalled } from "./countries";
import { card, html } from "./dom";
import { countryName } from "./format";
import { groupsView } from "./groups-view";
import { addressOf, currentQuery } from "./links";
import { countsHistory, relayHistory } from "./timeline-views";

const FIELDS = {
  country: ["Country", "All, or IS, @eu"],
  relay: ["Relay", "Any id or address"],
  from: ["From", "Date or epoch"],
  to: ["To", "The newest epoch"],
  epoch: ["Epoch", "The newest"],
};

interface View {
  title: string;
  purpose: string;
  fields: (keyof typeof FIELDS)[];
  make: (query: Record<string, string>) => HTMLElement;
}

const namesIn = (codes: string): string =>
  codes
    .split(",")
    .filter(Boolean)
    .map((item) => (/^[a-z]{2}$/i.test(item) ? countryName(item.toUpperCase()) : item))
    .join(", ");

function timelineView({ relay, country, ...period }: Record<string, string>): HTMLElement {
  if (relay !== "") {
    const note = html("p", { class: "notice" }, country === "" ? "" : "Country does not count while a relay is named.");
    return card(relay, note, relayHistory({ relay, ...period }));
  }
  return card(country === "" ? "All relays" : namesIn(country), countsHistory({ country, ...period }));
}

/** "Iceland, Norway, EU" is "IS,NO,@eu". Some names have a comma of their own. */
const codesIn = (list: string): string =>
  countryCalled(list) ??
  list
    .split(",")
    .map((item) => countryCalled(item) ?? item.trim().replace(/^(eu|eea)$/i, "@$1"))
    .join(",");

const VIEWS = new Map<string, View>([
  [
    "timeline",
    {
      title: "Timeline",
      purpose: "The findings of a relay, a country or the whole network, epoch by epoch.",
      fields: ["country", "relay", "from", "to"],
      make: timelineView,
    },
  ],
  [
    "changes",
    {
      title: "What changed",
      purpose: "The relays that differ between two verdicts: by default, the last two.",
      fields: ["country", "from", "to"],
      make: changesView,
    },
  ],
  [
    "alarms",
    {
      title: "Alarms",
      purpose:
        "An alarm asks for a closer look, and changes no verdict. Every node computes the same ones from the sealed log.",
      fields: ["country", "from", "to"],
      make: alarmsView,
    },
  ],
  [
    "groups",
    {
      title: "Groups",
      purpose: "Witnesses that answer each other quickly form a group, which stands or falls together.",
      fields: ["country", "relay", "epoch"],
      make: groupsView,
    },
  ],
]);

function form(name: string, view: View, again: () => void): HTMLElement {
  const inputs = view.fields.map((field) =>
    html("input", {
      name: field,
      value: currentQuery().get(field) ?? "",
      placeholder: FIELDS[field][1],
      spellcheck: false,
      autocapitalize: "off",
    }),
  );
  const labels = inputs.map((input, place) => html("label", {}, FIELDS[view.fields[place]][0], input));
  const made = html("form", { class: "asking" }, ...labels, html("button", { class: "button" }, "Show"));
  made.addEventListener("submit", (event) => {
    event.preventDefault();
    const address = addressOf({
      view: name,
      ...Object.fromEntries(inputs.map((input) => [input.name, input.value.trim()])),
    });
    if (address === location.hash) return again();
    location.hash = address;
  });
  return made;
}

function answerTo(view: View): HTMLElement {
  const query = Object.fromEntries(view.fields.map((field) => [field, currentQuery().get(field) ?? ""]));
  query.country = codesIn(query.country);
  const terms = view.fields
    .filter((field) => query[field] !== "")
    .map((field) => (field === "country" ? namesIn(query.country) : `${field} ${query[field]}`));
  if (!query.country && !query.relay) terms.unshift("all countries");
  const question = html("p", { class: "asked" }, `For ${terms.join(", ")}:`);
  return html("div", {}, question, view.make(query));
}

export class LookBack {
  readonly element = html("div", { class: "look-back" });
  private readonly links = new Map([
    ["", html("a", { href: "#/" }, "Verdict")],
    ...[...VIEWS].map(([view, { title }]) => [view, html("a", { href: addressOf({ view }) }, title)] as const),
  ]);
  readonly menu = html("nav", { class: "ways", "aria-label": "Views" }, ...this.links.values());

  /** With its question. */
  answer?: HTMLElement;

  get isAskedFor(): boolean {
    return VIEWS.has(currentQuery().get("view") ?? "");
  }

  /** Shows what the page's address asks for, which may be nothing. `kept` is its answer as the reader left it. */
  follow(kept?: HTMLElement): void {
    const name = this.isAskedFor ? currentQuery().get("view")! : "";
    for (const [each, link] of this.links) link.ariaCurrent = each === name ? "page" : null;
    const view = VIEWS.get(name);
    this.answer = view && (kept ?? answerTo(view));
    if (!view) return this.element.replaceChildren();
    document.title = `${view.title} · Driftway Audit`;
    const heading = html("h1", { tabindex: -1 }, view.title);
    this.element.replaceChildren(
      html("div", { class: "intro" }, heading, html("p", { class: "quiet" }, view.purpose)),
      form(name, view, () => this.follow()),
      this.answer!,
    );
    heading.focus({ preventScroll: true });
  }
}
