// Checks the answer on the screen against the committee's seal, and says just what that has shown.
//
// The outcome belongs to the very object that was drawn, so no other answer can come to stand under it.
import { capitalized, type Explanation, getBytes, type Verdict } from "./api";
import { html } from "./dom";
import { contradiction } from "./sealed-rows";

declare const HAS_CHECKER: boolean; // embed.ts defines it.

type Shown = Verdict | Explanation;
interface Outcome {
  kind: "checking" | "checked" | "unchecked" | "refuted";
  cause?: string;
  isWorthRetrying?: boolean;
}

const RETRY_MS = 15_000;

async function check(shown: Shown): Promise<Outcome> {
  if (!HAS_CHECKER) return { kind: "unchecked", cause: "This node was built without the checker" };
  try {
    const { sealedVerdict } = await import("./checker.js");
    const cause = contradiction(shown, await sealedVerdict(shown, getBytes));
    return cause === undefined ? { kind: "checked" } : { kind: "refuted", cause };
  } catch (error) {
    const { message, code } = error as Error & { code?: unknown };
    if (code === "BAD_FILE") return { kind: "refuted", cause: `The node's proof is false: ${message}` };
    return { kind: "unchecked", cause: capitalized(message), isWorthRetrying: true };
  }
}

function meaning(shown: Shown): HTMLElement {
  const paragraphs = [
    [
      "This browser followed the committees' signatures from the genesis of network ",
      html("code", { class: "id" }, shown.network),
      " to this epoch. Compare that id with the one that you know, since anybody can start a network.",
    ],
    [
      "The code that did so came from this same server. So the check exposes wrong data, but not a server that alters " +
        "the page too, or that has stolen an old committee's keys. Nor does it show that no newer verdict exists. For " +
        "that, run ",
      html("code", {}, "driftway-audit fetch"),
      " with a checkpoint of your own.",
    ],
  ];
  return html(
    "details",
    {},
    html("summary", {}, "What that proves, since this page came from the same server"),
    ...paragraphs.map((parts) => html("p", {}, ...parts)),
  );
}

function wording(shown: Shown, { kind, cause }: Outcome): (Node | string)[] {
  const line = (headline: string, rest: string): HTMLElement => html("p", {}, html("strong", {}, headline), " ", rest);
  if (kind === "checking") return [line("Checking the seal…", "Until then, this is the node's word.")];
  if (kind === "unchecked") return [line("Not checked.", `${cause}. So this is the node's word.`)];
  if (kind === "refuted") return [line("Do not believe this node.", `${cause}. Its answer is not shown.`)];
  const scope =
    "relays" in shown
      ? "these relays, with their addresses, claims and statuses. Alarms, timelines and previews are the node's word."
      : shown.finding
        ? "this relay's status, claim and address. The sentences, figures and drawings are the node's word."
        : "no finding for this relay. All else is the node's word.";
  return [line("Seal checked.", `For epoch ${shown.epoch}, the committee signed ${scope}`), meaning(shown)];
}

export class SealNotice {
  readonly element = html("section", { class: "notice seal", "aria-label": "Seal", "aria-live": "polite" });
  private readonly outcomes = new WeakMap<Shown, Outcome>();
  private shown?: Shown;
  private drawn = "";
  private meaning = { isOpen: false, hasFocus: false }; // As the reader left it. It is gone during each check.

  /** Call it in the same step as each change of what is on the screen. */
  follow(shown?: Shown): void {
    this.shown = shown;
    if (shown && !this.outcomes.has(shown)) {
      this.outcomes.set(shown, { kind: "checking" });
      void this.settle(shown);
    }
    const outcome = shown && this.outcomes.get(shown);
    const parts = outcome ? wording(shown, outcome) : [];
    const text = html("div", {}, ...parts).textContent ?? "";
    this.element.dataset.outcome = outcome?.kind ?? ""; // The style sheet hides what is refuted.
    if (text !== this.drawn) this.draw(parts);
    this.drawn = text;
  }

  private draw(parts: (Node | string)[]): void {
    const old = this.element.querySelector("details");
    if (old) this.meaning = { isOpen: old.open, hasFocus: old.contains(document.activeElement) };
    this.element.replaceChildren(...parts);
    const made = this.element.querySelector("details");
    if (!made) return;
    made.open = this.meaning.isOpen;
    if (this.meaning.hasFocus && document.activeElement === document.body) {
      made.querySelector("summary")!.focus({ preventScroll: true });
    }
  }

  private async settle(shown: Shown): Promise<void> {
    const outcome = await check(shown);
    this.outcomes.set(shown, outcome);
    this.follow(this.shown);
    if (!outcome.isWorthRetrying) return;
    setTimeout(() => (shown === this.shown ? void this.settle(shown) : this.outcomes.delete(shown)), RETRY_MS);
  }
}
