// The open epoch's progress, and the verdict's age. Times follow the node's clock, since the reader's may be wrong.
import type { Progress } from "./api";
import { html, setText } from "./dom";
import { duration, whole } from "./format";

const TICK_MS = 1000;
const NEWS_FOR_MS = 15_000; // After that, as when the reader's machine has slept, an answer tells only of the past.

const lines = (headline: string, note: string, alarming = false): HTMLElement =>
  html("div", {}, html("strong", { class: alarming ? "alarm" : "" }, headline), html("span", { class: "quiet" }, note));

function verdictLines({ verdict, name }: Progress, now: number): HTMLElement {
  const network = `Network “${name}”`;
  if (!verdict) return lines("No verdict from this node", network);
  const expired = now > verdict.valid_until_ms;
  const age = duration(now - verdict.closed_at_ms);
  return lines(
    `${expired ? "Expired newest verdict" : "Newest verdict"}: epoch ${verdict.epoch}, ${age} old`,
    network,
    expired,
  );
}

/** A node that lacks a verdict may only be cut off, so nothing is said of what the network has decided. */
function epochLines(progress: Progress, now: number): HTMLElement {
  const { epoch, closes_at_ms, reports_held, roster_size } = progress;
  if (!progress.caught_up) return lines("This node is not level with its peers", "There may be a newer verdict", true);
  const left = closes_at_ms - now;
  const overdue = progress.time_ms - closes_at_ms > progress.deadline_ms;
  const made = lines(
    left > 0 ? `Epoch ${epoch} closes in ${duration(left)}` : `Epoch ${epoch} was to close ${duration(-left)} ago`,
    overdue
      ? "This node has no verdict for it"
      : `This node has ${whole(reports_held)} of ${whole(roster_size)} reports`,
    overdue,
  );
  const passed = Math.min(Math.max(1 - left / progress.epoch_length_ms, 0), 1);
  made.append(html("progress", { value: passed, "aria-label": "Time passed in this epoch" }));
  return made;
}

export class Pulse {
  private readonly alarm = html("strong", { class: "alarm", role: "alert" });
  private readonly figures = html("div", { class: "figures" });
  private progress?: Progress;
  private heardAt = 0;

  constructor(element: Element) {
    element.append(this.alarm, this.figures);
    setInterval(() => this.draw(), TICK_MS);
  }

  hear(progress: Progress): void {
    this.progress = progress;
    this.heardAt = Date.now();
    setText(this.alarm, "");
    this.draw();
  }

  lose(cause: string): void {
    setText(this.alarm, cause);
    this.draw();
  }

  private draw(): void {
    if (!this.progress) return;
    const silence = Date.now() - this.heardAt;
    const now = this.progress.time_ms + silence;
    this.figures.replaceChildren(
      verdictLines(this.progress, now),
      this.alarm.textContent === "" && silence < NEWS_FOR_MS
        ? epochLines(this.progress, now)
        : lines(`Last heard ${duration(silence)} ago`, "There may be a newer verdict"),
    );
  }
}
