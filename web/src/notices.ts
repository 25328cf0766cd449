// What surrounds the evidence: why it is missing, the offer of a newer verdict, and the links to the verdict's files.
import { BadLink, Missing } from "./api";
import { html, setText } from "./dom";
import { amended } from "./links";

export class Notices {
  private readonly trouble = html("p", { class: "notice alarm", role: "alert" });
  private readonly newer = html("p", { class: "notice", role: "status" });
  private readonly older = html("p", { class: "notice" });
  private readonly link = html("a");
  readonly element = html("div", {}, this.trouble, this.newer, this.older);

  report(error?: Error): void {
    const prospect =
      error instanceof BadLink
        ? "Check that it was copied whole."
        : error instanceof Missing
          ? "So this node cannot show the evidence that the link is to. Another node may have it."
          : "The page will try again.";
    setText(this.trouble, error ? `${error.message}. ${prospect}` : "");
  }

  /** While the newest verdict is wanted, and has not come. */
  lag(shown?: number): void {
    setText(this.older, shown === undefined ? "" : `This is still epoch ${shown}. The newest is being fetched.`);
  }

  /** The link has no epoch, so that it leads to the node's newest even after the next has come. */
  offer(epoch?: number): void {
    if (epoch === undefined) return this.newer.replaceChildren();
    this.link.href = amended({ epoch: "", network: "" });
    setText(this.link, `Open this node's newest verdict, of epoch ${epoch}`);
    if (!this.link.isConnected) this.newer.append(this.link);
  }
}

export function linkFiles(epoch?: number): void {
  for (const link of document.querySelectorAll<HTMLAnchorElement>("footer a[href^='v1/epochs/']")) {
    link.setAttribute("href", link.getAttribute("href")!.replace(/(?<=epochs\/)\w+/, String(epoch ?? "held")));
  }
}
