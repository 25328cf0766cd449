// One relay: the node's explanation, laid out. The sentences are those that `driftway-audit explain` prints.
import type { Explanation, Finding } from "./api";
import { GRADE_NAMES, gradeOf, isPassedOver, statusBadge } from "./basis";
import { claimOf, compass, estimateOf } from "./compass";
import { card, html } from "./dom";
import { coordinates, counted, countryName, percent, utc, whole } from "./format";
import { addressOf, pinTo, relayLink } from "./links";
import { glyph } from "./marks";
import { plot } from "./plot";
import { relayCard } from "./timeline-views";
import { witnessTable } from "./witness-marks";

const LOCATIONS = {
  near: "It is not verified",
  far: "It is not at its claim",
  "likely-far": "It is likely far from its claim",
  unknown: "The audit cannot tell where it is",
};

function proofOf({ finding, group, has_proof, location, proving }: Explanation): [value: string, note: string] {
  if (proving?.step.endsWith("refused")) return ["Not believed", LOCATIONS[location]];
  if (finding?.status !== "verified") return ["None", LOCATIONS[location]];
  if (proving?.step === "earlier-proof")
    return ["Earlier", `It can last for ${counted(proving.epochs_left, "more epoch")}`];
  if (proving && !finding.within_km) return ["Loose", "Its other times put it farther off"];
  if (finding.reason === "carried-over") return ["Its record", "Not proved in this epoch"];
  if (!has_proof || !finding.within_km) return ["None of its own", "It stands with its group"];
  const within = `Within ${whole(finding.within_km)} km`;
  if (finding.basis === "proven") return [within, "A random jury proves it within 1,000 km"];
  if (group?.anchor) return [within, "Its group is too large to be colluders"];
  return [within, finding.basis === "other-places" ? "Other places prove it" : "Only its own town vouches"];
}

function facts(explanation: Explanation, finding: Finding): HTMLElement {
  const fact = (name: string, value: string, note: string): HTMLElement =>
    html("div", {}, html("dt", {}, name), html("dd", {}, value, html("small", {}, note)));
  const estimate = estimateOf(finding);
  const verified = finding.since !== null;
  const margin = explanation.has_proof ? finding.margin : 0;
  return html(
    "dl",
    { class: "facts card" },
    fact("Claim", countryName(finding.claimed_country), coordinates(claimOf(finding))),
    fact("Proof", ...proofOf(explanation)),
    estimate
      ? fact("Estimate", `± ${whole(estimate.km)} km`, `Around ${coordinates(estimate)}`)
      : fact("Estimate", "None", "The round trips give no position"),
    fact(
      "Score",
      percent(finding.score),
      explanation.proving
        ? "The fitted part's belief in a proved claim, which needs over half"
        : "Of the vote, in which half a witness always counts against",
    ),
    fact(
      "Margin",
      margin > 0 ? whole(margin) : "None",
      margin > 0 ? "Witnesses who would have to lie" : verified ? "No number is known" : "It is not verified",
    ),
    fact("Address", finding.address, verified ? "As its witnesses timed it" : "As it is enrolled"),
  );
}

/** Advice has names of commands and settings in backticks, and no text from a relay. */
function adviceList(advice: string[]): HTMLElement {
  const pieces = (sentence: string) =>
    sentence.split("`").map((piece, index) => (index % 2 === 1 ? html("code", {}, piece) : piece));
  return html("ul", { class: "sentences" }, ...advice.map((sentence) => html("li", {}, ...pieces(sentence))));
}

function historyList({ id, network, epoch, history, history_from }: Explanation): HTMLElement {
  const entries = history.flatMap((past, place) => {
    const skipped = place === 0 ? 0 : past.epoch - history[place - 1].epoch - 1;
    const gap = skipped === 0 ? [] : [html("li", { class: "quiet" }, `${counted(skipped, "epoch")} with no finding`)];
    const label = `Epoch ${past.epoch}: ${GRADE_NAMES[gradeOf(past)]} (${past.reason})`;
    const link = html(
      "a",
      { href: addressOf({ relay: id, ...pinTo({ network, epoch: past.epoch }) }), title: label, "aria-label": label },
      glyph(gradeOf(past)),
      String(past.epoch),
    );
    if (past.epoch === epoch) link.setAttribute("aria-current", "true");
    return [...gap, html("li", {}, link)];
  });
  const first = history[0].epoch;
  if (first > 1) {
    const href = addressOf({ relay: id, ...pinTo({ network, epoch: first - 1 }) });
    const earlier =
      first === history_from
        ? html("a", { href }, "Earlier")
        : `No finding for the ${counted(first - history_from, "epoch")} before`;
    entries.unshift(html("li", { class: "quiet" }, earlier));
  }
  return html("ol", { class: "history" }, ...entries);
}

function relaysAtAddress(explanation: Explanation): HTMLElement {
  const items = explanation.at_address.map((relay) =>
    html("li", {}, relayLink(relay, explanation), " ", statusBadge(relay)),
  );
  return card("Relays at this address", html("ul", { class: "sentences" }, ...items));
}

/** Those who contradict the relay or its group, each a link to their side of it. */
function dispute(explanation: Explanation): HTMLElement[] {
  const { finding, group, witnesses, objectors } = explanation;
  const contested = finding?.reason === "contested";
  const side = (sentence: string, ids: string[]): HTMLElement[] => {
    const links = ids.map((id) => html("li", {}, relayLink({ id }, explanation)));
    return ids.length === 0 ? [] : [html("p", {}, sentence), html("ul", { class: "dissenters" }, ...links)];
  };
  if (objectors.length > 0) {
    return [card("Who disputes it", ...side("These witnesses find some relays of its town far too slow:", objectors))];
  }
  if (!group || !(contested || group.dissenters.length > 0)) return [];
  const against = witnesses.filter(({ vote }) => contested && vote === "against").map(({ id }) => id);
  const outcome = explanation.proving
    ? `Its town is ${group.refused ? "split, so only other towns can prove it" : "not split"}.`
    : group.refused
      ? "Its group is refused."
      : `Its group stands${contested ? ", but does not speak for this relay" : ""}.`;
  const sides = [
    ...side(
      `Its group has ${counted(group.members_in_town, "relay")} in this town. These claim the same town, but have ` +
        "shown no time with the group that lets both sides be there:",
      group.dissenters,
    ),
    ...side(
      "These witnesses of its town have timed none of its group in this epoch, or are absent now. They " +
        "count against a side with no record:",
      group.refused ? group.absent : [],
    ),
    ...side(`Of its own partners, ${whole(against.length)} voted against its claim:`, against),
  ];
  if (sides.length === 0) {
    sides.push(html("p", {}, "No witness of its town dissents. “The evidence” says what counts against it."));
  }
  if (group.refused && group.late) {
    sides.push(html("p", {}, `From other towns, ${percent(group.late)} of the group's round trips are far too slow.`));
  }
  return [card("Who disputes it", html("p", { class: "quiet" }, outcome), ...sides)];
}

/** What every state of a relay's page starts with. `back` is the overview as the reader left it. */
export function relayIntro(id: string, back: string, ...lines: HTMLElement[]): HTMLElement {
  return html(
    "div",
    { class: "relay intro" },
    html("a", { href: back }, "← All relays"),
    html("h1", { class: "id", tabindex: -1 }, id),
    ...lines,
  );
}

export function relayPage(explanation: Explanation, back: string): HTMLElement[] {
  const { id, finding, summary, rivals } = explanation;
  const [answer, ...details] = summary;
  const heading = html(
    "p",
    { class: "quiet" },
    finding ? statusBadge(finding) : "No finding",
    finding && isPassedOver({ ...finding, offered: explanation.offered })
      ? html("strong", {}, ", but not offered")
      : "",
    `${finding ? ` (${finding.reason})` : ""} in epoch ${explanation.epoch}, which closed at ${utc(explanation.closed_at_ms)}`,
  );
  const intro = relayIntro(id, back, heading, html("p", { class: "answer" }, answer));
  const advice = card("What the operator can do", adviceList(explanation.advice));
  if (!finding) return [intro, explanation.at_address.length > 0 ? relaysAtAddress(explanation) : advice];

  advice.append(html("h2", {}, "History, by epoch"), historyList(explanation));
  const question = explanation.proving
    ? "A near witness is for the claim if it got an answer within the time needed."
    : rivals.length === 0
      ? "The claim was not put to the vote."
      : `Each votes on whether the relay answered too fast to be at the far place that was least ruled out: ${rivals[0].place}.`;
  return [
    intro,
    facts(explanation, finding),
    html("div", { class: "columns" }, compass(explanation, finding), plot(explanation)),
    html(
      "div",
      { class: "columns" },
      card("The evidence", html("ul", { class: "sentences" }, ...details.map((line) => html("li", {}, line)))),
      advice,
    ),
    ...dispute(explanation),
    card("Witnesses", html("p", { class: "quiet" }, question), witnessTable(explanation)),
    relayCard(id, explanation.epoch),
  ];
}
