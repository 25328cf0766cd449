// Parts of a page that are fetched by themselves, so that the rest does not wait for them. None keeps an error for good,
// and one that is live follows the node.
import { BadLink, type Progress } from "./api";
import { type Child, html, noteFocus, setText } from "./dom";

/** A node's history and alarms come some time after its verdict, so a live part looks again after this many polls. */
const LOOKS_AFTER = new Set([0, 1, 2, 4, 8, 16, 32, 64]);

const listeners = new WeakMap<Element, (hasNews: boolean) => void>();
let lastNews = "";

/** Call it after each poll of the node. */
export function refreshLater(progress: Progress): void {
  const { epoch, caught_up, verdict, time_ms, closes_at_ms, epoch_length_ms } = progress;
  lastNews = [epoch, caught_up, verdict?.epoch, Math.floor((time_ms - closes_at_ms) / epoch_length_ms)].join();
  for (const place of document.querySelectorAll<HTMLElement>("[data-news]")) {
    listeners.get(place)?.(place.dataset.news !== lastNews);
    place.dataset.news = lastNews;
  }
}

/** `draw` is called again only if the answer has changed, since that disturbs the reader. */
export function later<Answer>(
  ask: () => Promise<Answer>,
  draw: (answer: Answer) => Child[],
  { isLive = false } = {},
): HTMLElement {
  const trouble = html("p", { class: "notice alarm", role: "alert" });
  const parts = html("div", {}, html("p", { class: "quiet" }, "Looking back…"));
  const place = html("div", { "data-news": lastNews }, trouble, parts);
  let drawn = "";
  let state: "asking" | "answered" | "failed" | "refused";
  let polls = 0;

  async function load(): Promise<void> {
    state = "asking";
    try {
      const answer = await ask();
      const text = JSON.stringify(answer);
      if (text !== drawn) {
        const refocus = noteFocus(parts);
        parts.replaceChildren(...draw(answer));
        refocus();
      }
      drawn = text;
      state = "answered";
      setText(trouble, "");
    } catch (error) {
      state = error instanceof BadLink ? "refused" : "failed";
      if (drawn === "") parts.replaceChildren();
      const prospect = `${drawn === "" ? "" : ", so this may be out of date"}. The page will try again.`;
      setText(trouble, error instanceof BadLink ? `${error.ofField}.` : (error as Error).message + prospect);
    }
  }

  listeners.set(place, (hasNews) => {
    if (hasNews) polls = 0;
    if (state === "failed" || (state === "answered" && isLive && LOOKS_AFTER.has(polls++))) void load();
  });
  void load();
  return place;
}
