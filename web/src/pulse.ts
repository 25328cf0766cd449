// The open epoch's progress, and the verdict's age. Times follow the node's clock, since the reader's may be wrong.
import type { Progress } from "./api";
import { html } from "./dom";
import { duration, whole } from "./format";

const TICK_MS = 1000;

function epochWords(progress: Progress, now: number): string {
  const left = progress.closes_at_ms - now;
  if (!progress.caught_up) return "This node is catching up";
  if (left > 0) return `Epoch ${progress.epoch} closes in ${duration(left)}`;
  if (-left < progress.deadline_ms) return `Epoch ${progress.epoch} is being decided`;
  return `Epoch ${progress.epoch} is incomplete, ${duration(-left)} after its close`;
}

export class Pulse {
  private progress?: Progress;
  private heardAt = 0;
  private lost = false;

  constructor(private readonly element: Element) {
    setInterval(() => this.draw(), TICK_MS);
  }

  hear(progress: Progress): void {
    this.progress = progress;
    this.heardAt = Date.now();
    this.lost = false;
    this.draw();
  }

  lose(): void {
    this.lost = true;
    this.draw();
  }

  private draw(): void {
    const parts = this.progress ? this.describe(this.progress) : [];
    if (this.lost) parts.unshift(html("strong", { class: "alarm" }, "The node does not answer"));
    this.element.replaceChildren(...parts);
  }

  private describe(progress: Progress): HTMLElement[] {
    const now = progress.time_ms + Date.now() - this.heardAt;
    const { verdict } = progress;
    const expired = verdict !== null && now > verdict.valid_until_ms;
    const age = verdict
      ? `${expired ? "Expired verdict" : "Verdict"} of epoch ${verdict.epoch}, ${duration(now - verdict.closed_at_ms)} old`
      : "No verdict yet";
    const passed = 1 - (progress.closes_at_ms - now) / progress.epoch_length_ms;
    return [
      html(
        "div",
        {},
        html("strong", { class: expired ? "alarm" : "" }, age),
        html("span", { class: "quiet" }, `Network “${progress.name}”`),
      ),
      html(
        "div",
        {},
        html("strong", {}, epochWords(progress, now)),
        html(
          "span",
          { class: "quiet" },
          `${whole(progress.reports_held)} of ${whole(progress.roster_size)} reports are in`,
        ),
        html("progress", { value: Math.min(Math.max(passed, 0), 1), "aria-label": "Time passed in this epoch" }),
      ),
    ];
  }
}
