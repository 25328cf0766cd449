// Follows the node and the page's address, and shows the overview, one relay or a view of the past.
import {
  type Explanation,
  get,
  getExplanation,
  getVerdict,
  Missing,
  type Progress,
  type Verdict,
  type VerdictId,
} from "./api";
import { html, noteFocus } from "./dom";
import { refreshLater } from "./later";
import { amendAddress, amended, currentQuery, pinTo } from "./links";
import { LookBack } from "./look-back";
import { linkFiles, Notices } from "./notices";
import { Overview } from "./overview";
import { Pulse } from "./pulse";
import { relayIntro, relayPage } from "./relay-page";
import { SealNotice } from "./seal";
import { timelineLink } from "./timeline-views";

const POLL_MS = 3000;
const MOST_BOOKMARKS = 20;

/** An address as the reader left it. A relay's page or a view of the past is kept whole, with its tables' lengths. */
interface Bookmark {
  top: number;
  refocus: () => void;
  relay?: { shown: Verdict | Explanation; parts: Node[] };
  past?: HTMLElement;
}

const pulse = new Pulse(document.querySelector("#pulse")!);
const notices = new Notices();
const seal = new SealNotice();
const overview = new Overview();
const relayView = html("div");
const lookBack = new LookBack();
const main = document.querySelector("main")!;
main.replaceChildren(notices.element, seal.element, overview.element, relayView, lookBack.element);
main.before(lookBack.menu);

const bookmarks = new Map<string, Bookmark>();
let progress: Progress | undefined;
let verdict: Verdict | undefined; // The overview's, which is kept while a relay is shown.
let shown: Verdict | Explanation | undefined; // The evidence on the screen.
let overviewAddress = (history.state as { overviewAddress?: string } | null)?.overviewAddress ?? "#/"; // Outlasts a reload.
let visit = { loading: false, failed: false }; // Replaced when the reader moves on, which tells a slow answer so.

function drawNotices(): void {
  const newest = progress?.verdict?.epoch;
  const pinned = currentQuery().has("epoch");
  const differs = shown ? newest !== undefined && newest > shown.epoch : visit.failed;
  notices.offer(pinned && differs ? newest : undefined);
  notices.lag(!pinned && differs && (visit.failed || visit.loading) ? shown?.epoch : undefined);
  linkFiles(shown?.epoch);
  seal.follow(shown);
}

function isAskedFor(answer: VerdictId): boolean {
  return answer.network.startsWith(currentQuery().get("network") ?? "");
}

function showRelay(...parts: Node[]): void {
  const hadFocus = relayView.contains(document.activeElement);
  relayView.replaceChildren(...parts);
  if (hadFocus) relayView.querySelector("h1")?.focus({ preventScroll: true });
}

/** The overview as the reader left it, but of the epoch that the relay's address names. */
function wayBack(): string {
  const [epoch, network] = ["epoch", "network"].map((name) => currentQuery().get(name) ?? "");
  return epoch === verdict?.epoch.toString() ? overviewAddress : amended({ epoch, network }, overviewAddress);
}

/** The epoch to show: the address's, or else the node's newest. */
const wantedEpoch = (): string | undefined => currentQuery().get("epoch") ?? progress?.verdict?.epoch.toString();

/** Fetches what the address asks for, unless that is on the screen. */
async function load(): Promise<void> {
  const own = visit;
  const id = currentQuery().get("relay");
  const epoch = wantedEpoch() ?? (id !== null && progress ? "held" : undefined);
  if (lookBack.isAskedFor || own.loading || epoch === undefined || epoch === shown?.epoch.toString()) return;
  own.loading = true;
  const address = location.hash;
  try {
    const answer = await (id === null ? getVerdict(epoch) : getExplanation(id, epoch));
    if (own !== visit) return;
    if (!isAskedFor(answer)) throw new Missing("This node serves another network than the link names");
    shown = answer;
    if ("relays" in answer) {
      overview.show((verdict = answer));
    } else {
      showRelay(...relayPage(answer, wayBack()));
      if (location.hash === address) amendAddress(pinTo(answer)); // A new address comes a moment before its event.
    }
    own.failed = false;
    notices.report();
  } catch (error) {
    if (own !== visit) return;
    if (id !== null && !own.failed) showRelay(relayIntro(id, wayBack(), timelineLink(id)));
    own.failed = true;
    notices.report(error as Error);
  }
  own.loading = false;
  drawNotices();
}

function navigate(): void {
  const query = currentQuery();
  const id = query.get("relay");
  const isReturn = history.state !== null || (id === null && overview.element.hidden);
  const bookmark = isReturn ? bookmarks.get(location.hash) : undefined;
  const past = history.state === null ? undefined : bookmark?.past; // Only for Back and Forward.
  history.replaceState({ overviewAddress }, "");
  visit = { loading: false, failed: false };
  notices.report();
  overview.element.hidden = id !== null || lookBack.isAskedFor;
  document.title = id === null ? "Driftway Audit" : `${id} · Driftway Audit`;
  lookBack.follow(past);
  if (lookBack.isAskedFor) {
    shown = undefined;
    relayView.replaceChildren();
  } else if (id === null) {
    const suits = verdict && isAskedFor(verdict) && [null, String(verdict.epoch)].includes(query.get("epoch"));
    shown = verdict = suits ? verdict : undefined;
    relayView.replaceChildren();
    overview.show(verdict);
  } else {
    shown = bookmark?.relay?.shown;
    const waiting = relayIntro(id, wayBack(), html("p", { class: "quiet" }, "Gathering the evidence…"));
    relayView.replaceChildren(...(bookmark?.relay?.parts ?? [waiting]));
  }
  if (bookmarks.size > 0) (id === null ? overview.element : relayView).querySelector("h1")?.focus();
  bookmark?.refocus();
  scrollTo(0, bookmark?.top ?? 0);
  if (bookmark && progress) refreshLater(progress); // What was kept has missed the news.
  drawNotices();
  void load();
}

function leave(address: string): void {
  const isOverview = !overview.element.hidden;
  if (isOverview) overviewAddress = address;
  bookmarks.delete(address);
  bookmarks.set(address, {
    top: scrollY,
    refocus: noteFocus(main),
    relay: shown && !isOverview ? { shown, parts: [...relayView.childNodes] } : undefined,
    past: lookBack.answer,
  });
  if (bookmarks.size > MOST_BOOKMARKS) bookmarks.delete([...bookmarks.keys()][0]);
}

/** After a relaunch, the same numbers are other epochs. */
function forgetNetwork(): void {
  verdict = undefined;
  bookmarks.clear();
  navigate();
}

async function poll(): Promise<void> {
  try {
    const before = progress?.network;
    progress = await get<Progress>("v1/progress");
    if (before !== undefined && before !== progress.network) forgetNetwork();
    pulse.hear(progress);
    refreshLater(progress);
    overview.refresh();
    drawNotices();
    void load();
  } catch (error) {
    pulse.lose((error as Error).message);
  }
  setTimeout(() => void poll(), POLL_MS);
}

history.scrollRestoration = "manual";
if (location.hash === "") history.replaceState(null, "", "#/");
addEventListener("hashchange", ({ oldURL }) => {
  leave(new URL(oldURL).hash);
  navigate();
});
navigate();
void poll();
