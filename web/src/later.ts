// Parts of a page that are fetched by themselves, so that the rest does not wait for them. Each belongs to one question
// for life, follows the node, and keeps no error for good.
import { BadLink, Missing, type Progress } from "./api";
import { type Child, html, setText } from "./dom";
import { redraw } from "./redraw";

/** A node's history and alarms come some time after its verdict, so a part looks again after this many polls. */
const LOOKS_AFTER = new Set([0, 1, 2, 4, 8, 16, 32, 64]);

const listeners = new WeakMap<Element, (hasNews: boolean) => void>();
const loaders = new WeakMap<Element, () => Promise<void>>();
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

/** For a part whose question has moved on to another epoch. The old answer stays until the new one has come. */
export function askAgain(place: HTMLElement): void {
  void loaders.get(place)?.();
}

/** `isFinal` is for a question about one sealed epoch, whose answer cannot change and may be dear to the node. */
export function later<Answer>(
  ask: () => Promise<Answer>,
  draw: (answer: Answer) => Child[],
  { isFinal = false } = {},
): HTMLElement {
  const trouble = html("p", { class: "notice alarm", role: "alert" });
  const parts = html("div", { tabindex: -1 }, html("p", { class: "quiet" }, "Looking back…"));
  const place = html("div", { "data-news": lastNews }, trouble, parts);
  let drawn = "";
  let again: "never" | "after news" | "at once" = "never";
  let polls = 0;
  let turn = 0;

  async function load(): Promise<void> {
    again = "never";
    const own = ++turn;
    try {
      const answer = await ask();
      if (own !== turn) return;
      const text = JSON.stringify(answer);
      if (text !== drawn) redraw(parts, draw(answer));
      drawn = text;
      again = isFinal ? "never" : "after news";
      setText(trouble, "");
    } catch (error) {
      if (own !== turn) return;
      again = error instanceof BadLink ? "never" : error instanceof Missing ? "after news" : "at once";
      if (drawn === "") parts.replaceChildren();
      const cause = error instanceof BadLink ? error.ofField : (error as Error).message;
      const doubt = drawn === "" ? "" : ", so this may be out of date";
      setText(trouble, `${cause}${doubt}.${again === "at once" ? " The page will try again." : ""}`);
    }
  }

  listeners.set(place, (hasNews) => {
    if (hasNews) polls = 0;
    if (again === "at once" || (again === "after news" && LOOKS_AFTER.has(polls++))) void load();
  });
  loaders.set(place, load);
  void load();
  return place;
}
