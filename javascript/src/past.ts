// Checks any epoch's table, as a node's page does. It is for looking back: never pick a relay from it.
import { Choice, type Relay } from "./choice.js";
import { Core } from "./core.js";
import { CODES, DriftwayError } from "./error.js";

export interface PastRelay extends Relay {
  /** To a client who asked for the country that it claims. */
  offered: boolean;
}

export interface PastVerdict {
  epoch: number;
  closedAt: Date;
  /** If not, there were too few measurements, and it has no relays. */
  complete: boolean;
  directorySize: number | null;
  relays: PastRelay[];
}

/** A node's file at a path such as "/v1/genesis", or undefined if it has none. */
export type Get = (path: string) => Promise<Uint8Array | undefined>;

const NEEDS_FILE = -1;

/** It follows the committees from the genesis. So it trusts that no quorum's keys have ever leaked. */
export class Past {
  readonly #core: Core;
  #queue: Promise<unknown> = Promise.resolve();

  private constructor(core: Core) {
    this.#core = core;
  }

  /** `network` is its id, in hex. `saved` is from an earlier run, and is trusted. */
  static async open(network: string, saved: Uint8Array = new Uint8Array()): Promise<Past> {
    const core = await Core.start();
    const past = new Past(core);
    core.call((exports) =>
      past.#check(exports.driftway_past_open(core.lendText(network), core.lendBytes(saved), saved.length)),
    );
    return past;
  }

  /** If a file is forged, the error's code is BAD_FILE. */
  verdict(epoch: number, get: Get): Promise<PastVerdict> {
    const verdict = this.#queue.then(() => this.#fetch(epoch, get));
    this.#queue = verdict.catch(() => undefined);
    return verdict;
  }

  /** The latest committee that it has reached. */
  saved(): Uint8Array {
    return this.#core.call((exports) => {
      const saved = this.#core.lendRoom();
      this.#check(exports.driftway_past_save(saved));
      const { u32 } = this.#core.fields(saved);
      return this.#core.copy(u32(), u32());
    });
  }

  async #fetch(epoch: number, get: Get): Promise<PastVerdict> {
    const core = this.#core;
    if (epoch !== epoch >>> 0) throw new DriftwayError("BAD_ARGUMENT", "the epoch is not a whole number");
    try {
      for (;;) {
        const verdict = this.#attempt(epoch);
        if (verdict) return verdict;
        const path = this.#text();
        const file = await get(path);
        core.call((exports) =>
          this.#check(
            exports.driftway_past_give(core.lendText(path), file ? core.lendBytes(file) : 0, file?.length ?? 0),
          ),
        );
      }
    } finally {
      core.call((exports) => exports.driftway_past_forget_files());
    }
  }

  #attempt(epoch: number): PastVerdict | undefined {
    const core = this.#core;
    return core.call((exports) => {
      const [handle, isComplete] = [core.lendRoom(), core.lendRoom()];
      const code = exports.driftway_past_check(epoch, handle, isComplete);
      if (code === NEEDS_FILE) return undefined;
      this.#check(code);
      const [choice, offers] = [new Choice(core, core.fields(handle).u32()), this.#text()];
      return {
        epoch: choice.epoch,
        closedAt: choice.closedAt,
        complete: core.view.getUint8(isComplete) !== 0,
        directorySize: choice.directorySize,
        relays: Array.from(choice, (relay, place) => ({ ...relay, offered: offers[place] === "1" })),
      };
    });
  }

  #text(): string {
    return this.#core.call((exports) => this.#core.text(exports.driftway_past_text()));
  }

  #check(code: number): void {
    if (code !== 0) throw new DriftwayError(CODES[code - 1] ?? "FAILED", this.#text());
  }
}
