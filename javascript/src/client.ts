// Carries out what the core asks for. Every check, and every choice of a mirror or a relay, is the core's.
import { Choice, type Filter } from "./choice.js";
import { bytesOf, Core, type Pointer } from "./core.js";
import { Download, type Fetch } from "./download.js";
import { CODES, DriftwayError, wordsOf } from "./error.js";
import { settingsOf, valuesOf } from "./settings.js";

/** Keeps the state, which is what refuses a rollback and keeps the checkpoint young. */
export interface Store {
  /**
   * Calls `change` with what is kept, if anything, and keeps what it returns, if anything, durably and in one step.
   * If `change` throws, it rejects with that.
   *
   * Keep one state for each `suffix`, which tells networks apart. If you ignore it, a new launch replaces the state.
   */
  update(change: (kept: Uint8Array | undefined) => Uint8Array | undefined, suffix: string): Promise<void>;
}

export interface Options {
  /** A file's path in Node, a database's name in a browser, or your own store. With null, nothing outlasts the client. */
  state: string | Store | null;
  /** URLs to ask in place of the network's mirrors. */
  from?: string | readonly string[];
  /** Makes every request, such as through a proxy or over a circuit. */
  fetch?: Fetch;
  /** Whether that `fetch` takes a proxy or a circuit, so that sound mirrors are slower. */
  proxied?: boolean;
  /** Of the network's mirrors, ask only those with HTTPS. It is the default on an HTTPS page, which can reach no others. */
  httpsOnly?: boolean;
  /** Seconds that a source may stall, 20 by default. */
  timeout?: number;
  /** Hours, up to 24, for which to go on with an expired verdict if no source has a later one. */
  allowExpired?: number;
}

/** @internal What differs between Node and a browser. */
export interface Platform {
  storeAt(name: string): Store;
  /** Each variable as NAME=VALUE, where the standard `fetch` would go around a proxy that they name. */
  environment?: () => string[];
  /** Keeps a server from harming the process through `fetch`. */
  guarded: (fetch: Fetch) => Fetch;
  /** The standard `fetch` reaches only HTTPS. */
  isHttpsOnly: boolean;
}

const OPTIONS = {
  state: true,
  from: true,
  fetch: true,
  proxied: true,
  httpsOnly: true,
  timeout: true,
  allowExpired: true,
} as const;
const FILTERS = {
  country: true,
  notIn: true,
  leastBasis: true,
  leastMargin: true,
  leastCount: true,
  anyEvidence: true,
  all: true,
} as const;

const [DONE, GET, DROP] = [0, 1, 2];
const MOST_FILTERS = 1024;

const unixSeconds = (): bigint => BigInt(Math.floor(Date.now() / 1000));

const bothClocksMs = (): [now: bigint, steady: bigint] => [BigInt(Date.now()), BigInt(Math.floor(performance.now()))];

/** Until the time is up, the signal comes, or the function that `sooner` is given is called. */
async function nap(ms: number, signal?: AbortSignal, sooner?: (wake: () => void) => void): Promise<void> {
  let wake = (): void => undefined;
  const woken = new Promise<void>((resolve) => (wake = resolve));
  const timer = setTimeout(wake, ms);
  signal?.addEventListener("abort", wake);
  sooner?.(wake);
  await woken;
  signal?.removeEventListener("abort", wake);
  clearTimeout(timer);
}

export class Client {
  readonly #core: Core;
  readonly #handle: Pointer;
  readonly #shown: Pointer; // What the other knew when it was last saved. A later verdict could still be rolled back.
  readonly #store: Store | null;
  readonly #fetch: Fetch;
  readonly #environment?: () => string[]; // If requests go directly.
  #queue: Promise<unknown> = Promise.resolve();
  #unsaved?: DriftwayError;
  readonly #choices = new Map<string, Choice>(); // The last by each filter, all of one epoch.
  #lastEpoch?: number;

  private constructor(core: Core, store: Store | null, fetch: Fetch | undefined, platform: Platform) {
    this.#core = core;
    this.#handle = core.call((exports) => exports.driftway_new());
    this.#shown = core.call((exports) => exports.driftway_new());
    this.#store = store;
    this.#fetch = platform.guarded(fetch ?? ((url, init) => globalThis.fetch(url, init)));
    this.#environment = fetch ? undefined : platform.environment;
  }

  /** @internal */
  static async open(checkpoint: Uint8Array | ArrayBuffer, options: Options, platform: Platform): Promise<Client> {
    const trusted = bytesOf(checkpoint, "the checkpoint");
    const { state, fetch, from, ...others } = valuesOf(options, OPTIONS);
    if (state === undefined || state === "") {
      throw new DriftwayError("BAD_ARGUMENT", "`state` must say where to keep the state, or be null");
    }
    if (fetch !== undefined && typeof fetch !== "function")
      throw new DriftwayError("BAD_ARGUMENT", "`fetch` is no function");
    if (others.proxied && !fetch && platform.environment) {
      throw new DriftwayError("BAD_ARGUMENT", "`proxied` needs a `fetch` that takes the proxy");
    }
    others.httpsOnly ??= platform.isHttpsOnly && !fetch;
    const core = await Core.start();
    const store = typeof state === "string" ? platform.storeAt(state) : state;
    const client = new Client(core, store, fetch?.bind(fetch === globalThis.fetch ? globalThis : options), platform);
    const named = [from ?? []].flat();
    // An empty list goes on as an empty value, which is refused: it must not come to mean any mirror at all.
    if (from !== undefined && named.length === 0) named.push("");
    const settings = [...named.map((url): [string, string] => ["from", url]), ...settingsOf(others)];
    core.call((exports) => {
      for (const handle of [client.#handle, client.#shown]) {
        client.#check(exports.driftway_configure(handle, ...core.lendSettings(settings)), handle);
      }
      client.#check(exports.driftway_load_bytes(client.#handle, core.lendBytes(trusted), trusted.length));
    });
    for (const url of named) {
      const objection = client.#objectionTo(url);
      if (objection) throw new DriftwayError("BAD_ARGUMENT", objection.message);
    }
    await client.#exchangeState(false);
    client.#show();
    return client;
  }

  /** Gets the current verdict, and saves the state. It rejects unless the client then has a verdict that it may use. */
  refresh({ signal }: { signal?: AbortSignal } = {}): Promise<void> {
    const refreshed = this.#queue.then(async () => {
      try {
        await this.#exchangeState(false); // Another run may have kept the checkpoint young.
        await this.#step(signal);
      } finally {
        await this.#exchangeState(true);
        this.#show();
      }
    });
    this.#queue = refreshed.catch(() => undefined);
    return refreshed;
  }

  /** What the user should know of the last refresh, such as mirrors that lied, or a restart of the network. */
  get notices(): string[] {
    const text = this.#core.call((exports) => this.#core.text(exports.driftway_notices(this.#handle)));
    return text.split("\n").filter(Boolean);
  }

  /** When to refresh next. It is drawn anew at each call, since a fixed minute would mark you. `follow` also bears a clock that is set back. */
  planRefresh(): Date {
    return this.#core.call((exports) => {
      const when = this.#core.lendRoom();
      this.#check(exports.driftway_plan_refresh(this.#handle, this.#core.lendEntropy(), unixSeconds(), when));
      return this.#core.fields(when).time();
    });
  }

  /** Refreshes now and then as planned, until the signal. It yields after each refresh, with its error if it failed. */
  async *follow({ signal }: { signal?: AbortSignal } = {}): AsyncGenerator<DriftwayError | undefined, void> {
    const isWanted = (): boolean => !signal?.aborted;
    while (isWanted()) {
      const failure = await this.refresh({ signal }).then(
        () => undefined,
        (error: DriftwayError) => error,
      );
      if (!isWanted()) return;
      this.#nextSleepMs(); // It plans from now, however long the caller takes.
      yield failure;
      for (let ms; isWanted() && (ms = this.#nextSleepMs()) > 0;) await nap(ms, signal);
    }
  }

  /** The relays that pass, without waiting. It throws if there are none, or no valid verdict: use no relay then. */
  choose(filter: Filter = {}): Choice {
    if (this.#unsaved) throw this.#unsaved;
    const core = this.#core;
    const settings = settingsOf(valuesOf(filter, FILTERS));
    return core.call((exports) => {
      const choice = core.lendRoom();
      const code = exports.driftway_choose_at(this.#shown, ...core.lendSettings(settings), unixSeconds(), choice);
      this.#check(code, this.#shown);
      const filterName = JSON.stringify(settings);
      const made = new Choice(core, core.fields(choice).u32(), this.#choices.get(filterName));
      if (this.#choices.size >= MOST_FILTERS || made.epoch !== this.#lastEpoch) this.#choices.clear();
      this.#choices.set(filterName, made);
      this.#lastEpoch = made.epoch;
      return made;
    });
  }

  async #step(signal?: AbortSignal): Promise<void> {
    const core = this.#core;
    const downloads = new Map<number, Download>();
    let wake = (): void => undefined;
    core.call((exports) => this.#check(exports.driftway_begin_refresh(this.#handle, core.lendEntropy())));
    try {
      for (;;) {
        if (signal?.aborted) throw new DriftwayError("CANCELLED", "it was cancelled", { cause: signal.reason });
        for (const [number, download] of downloads) if (this.#report(number, download)) downloads.delete(number);
        const { kind, number, url, mostBytes, waitMs } = this.#nextAction();
        if (kind === DONE) return;
        if (kind === GET) {
          const objection = this.#objectionTo(url);
          if (objection?.code === "BAD_ARGUMENT") throw objection;
          const fetch = objection ? () => Promise.reject(objection) : this.#fetch;
          downloads.set(number, new Download(fetch, url, mostBytes, () => wake()));
        } else if (kind === DROP) {
          downloads.get(number)?.drop();
          downloads.delete(number);
        } else {
          await nap(waitMs, signal, (ends) => (wake = ends));
        }
      }
    } finally {
      for (const download of downloads.values()) download.drop();
    }
  }

  #nextAction(): { kind: number; number: number; url: string; mostBytes: number; waitMs: number } {
    const core = this.#core;
    return core.call((exports) => {
      const action = core.lendRoom();
      this.#check(exports.driftway_step(this.#handle, ...bothClocksMs(), action));
      const { u32, text } = core.fields(core.fields(action).u32());
      return { kind: u32(), number: u32(), url: text(), mostBytes: u32(), waitMs: u32() };
    });
  }

  #nextSleepMs(): number {
    const core = this.#core;
    return core.call((exports) => {
      const ms = core.lendRoom();
      this.#check(exports.driftway_sleep_before_refresh(this.#handle, core.lendEntropy(), ...bothClocksMs(), ms));
      return core.fields(ms).u32();
    });
  }

  #objectionTo(text: string): DriftwayError | undefined {
    const [core, variables] = [this.#core, this.#environment?.()];
    if (!variables) return undefined;
    const whole = text.includes("://") ? text : `http://${text}`;
    const url = URL.canParse(whole) ? new URL(whole).href : whole; // With the host as `fetch` will spell it.
    const code = core.call((exports) =>
      exports.driftway_check_direct(this.#handle, core.lendText(url), core.lendTexts(variables), variables.length),
    );
    return code === 0
      ? undefined
      : this.#errorOf(code, ". Give the option `fetch`, with a function that takes the way that you want");
  }

  /** Returns whether the download has ended. */
  #report(number: number, { receivedBytes, statedBytes, answer }: Download): boolean {
    const core = this.#core;
    return core.call((exports) => {
      this.#check(exports.driftway_progress(this.#handle, number, receivedBytes, BigInt(statedBytes)));
      if (!answer) return false;
      const { status, retryAfter, location, body } = answer;
      if (location) {
        this.#check(exports.driftway_redirect(this.#handle, number, status, core.lendText(location)));
        return true;
      }
      const pause = retryAfter === null ? 0 : core.lendText(retryAfter);
      this.#check(exports.driftway_deliver(this.#handle, number, status, pause, ...core.lendJoined(body)));
      return true;
    });
  }

  /** Takes in what other runs have saved meanwhile, so that none is ever set back. */
  async #exchangeState(saves: boolean): Promise<void> {
    const [core, store] = [this.#core, this.#store];
    if (!store) return;
    // Returns whether this is the client's place. If not, it leaves that as it is.
    const exchangeAt = async (suffix: string, isOwn: (kept?: Uint8Array) => boolean): Promise<boolean> => {
      let isDone = false;
      await store.update((stored) => {
        const kept = stored && bytesOf(stored, "the state");
        isDone = isOwn(kept);
        return isDone ? this.#merge(kept, saves) : undefined;
      }, suffix);
      return isDone;
    };
    try {
      const suffix = core.call((exports) => {
        const text = core.lendRoom();
        this.#check(exports.driftway_state_suffix(this.#handle, text));
        return core.fields(text).text();
      });
      const isDone =
        (await exchangeAt(suffix, Boolean)) || (await exchangeAt("", (kept) => !kept || !this.#isForeign(kept)));
      if (!isDone) await exchangeAt(suffix, () => true);
    } catch (cause) {
      const words = cause instanceof DriftwayError ? cause.message : wordsOf(cause);
      throw (this.#unsaved = new DriftwayError("BAD_FILE", `the state cannot be read or saved: ${words}`, { cause }));
    }
  }

  #isForeign(state: Uint8Array): boolean {
    const core = this.#core;
    return core.call((exports) => {
      const answer = core.lendRoom();
      this.#check(exports.driftway_is_foreign_state(this.#handle, core.lendBytes(state), state.length, answer));
      return core.fields(answer).u32() !== 0;
    });
  }

  /** Returns what to keep instead, if it saves. */
  #merge(kept: Uint8Array | undefined, saves: boolean): Uint8Array | undefined {
    const core = this.#core;
    return core.call((exports) => {
      if (kept && !this.#isForeign(kept)) {
        this.#check(exports.driftway_resume_bytes(this.#handle, core.lendBytes(kept), kept.length, unixSeconds()));
      }
      return saves ? core.copy(...this.#state()) : undefined;
    });
  }

  #state(): [Pointer, size: number] {
    const core = this.#core;
    return core.call((exports) => {
      const state = core.lendRoom();
      this.#check(exports.driftway_save(this.#handle, state));
      const { u32 } = core.fields(state);
      return [u32(), u32()];
    });
  }

  #show(): void {
    this.#core.call((exports) => this.#check(exports.driftway_load_bytes(this.#shown, ...this.#state()), this.#shown));
    this.#unsaved = undefined;
  }

  #errorOf(code: number, advice = "", handle = this.#handle): DriftwayError {
    const message = this.#core.call((exports) => this.#core.text(exports.driftway_error(handle)));
    return new DriftwayError(CODES[code - 1] ?? "FAILED", message + advice);
  }

  #check(code: number, handle = this.#handle): void {
    if (code !== 0) throw this.#errorOf(code, "", handle);
  }
}
