// Follows the node and the page's address, and shows the overview or one relay.
import { get, getExplanation, getVerdict, type Progress } from "./api";
import { html } from "./dom";
import { currentQuery } from "./links";
import { Overview } from "./overview";
import { Pulse } from "./pulse";
import { relayIntro, relayPage } from "./relay-page";

const POLL_MS = 5000;

const pulse = new Pulse(document.querySelector("#pulse")!);
const overview = new Overview();
const relayView = html("div");
document.querySelector("main")!.replaceChildren(overview.element, relayView);

let shownClose: number | undefined;
let overviewAddress = "#/";
let visits = 0; // Tells a slow answer that the reader has moved on.

/** A relay's page stays as it is when a verdict comes, so that nothing moves under its reader. */
async function showRelay(id: string, epoch: string): Promise<void> {
  const visit = visits;
  const show = (...parts: HTMLElement[]): void => {
    if (visit !== visits) return;
    relayView.replaceChildren(...parts);
    relayView.querySelector("h1")?.focus({ preventScroll: true });
  };
  show(relayIntro(id, overviewAddress, html("p", { class: "quiet" }, "Gathering the evidence…")));
  try {
    const asked = epoch || String((await get<Progress>("v1/progress")).verdict?.epoch ?? "latest");
    show(...relayPage(await getExplanation(id, asked), epoch, overviewAddress));
  } catch (error) {
    show(relayIntro(id, overviewAddress, html("p", { role: "alert" }, `No explanation: ${(error as Error).message}.`)));
  }
}

function navigate(): void {
  const query = currentQuery();
  const id = query.get("relay");
  ++visits;
  overview.element.hidden = id !== null;
  document.title = id === null ? "Driftway Audit" : `${id} · Driftway Audit`;
  scrollTo(0, 0);
  if (id !== null) return void showRelay(id, query.get("epoch") ?? "");
  relayView.replaceChildren();
  overview.draw();
  if (visits > 1) overview.element.querySelector("h1")?.focus();
}

async function poll(): Promise<void> {
  try {
    const progress = await get<Progress>("v1/progress");
    pulse.hear(progress);
    if (progress.verdict && progress.verdict.closed_at_ms !== shownClose) {
      overview.show(await getVerdict(progress.verdict));
      shownClose = progress.verdict.closed_at_ms;
    }
  } catch {
    pulse.lose();
  }
  setTimeout(() => void poll(), POLL_MS);
}

addEventListener("hashchange", ({ oldURL }) => {
  if (!overview.element.hidden) overviewAddress = new URL(oldURL).hash || "#/";
  navigate();
});
navigate();
void poll();
