// The C library in WebAssembly, and the passing of values to and from it.
import { DriftwayError } from "./error.js";
import { PACKED_WASM } from "./wasm.js";

export type Pointer = number;

/** As in driftway_core.h and wasm/past.cc. */
interface Exports {
  memory: WebAssembly.Memory;
  _initialize(): void;
  malloc(size: number): Pointer;
  free(pointer: Pointer): void;

  driftway_new(): Pointer;
  driftway_error(client: Pointer): Pointer;
  driftway_configure(client: Pointer, settings: Pointer, count: number): number;
  driftway_load_bytes(client: Pointer, trusted: Pointer, size: number): number;
  driftway_resume_bytes(client: Pointer, state: Pointer, size: number, now: bigint): number;
  driftway_save(client: Pointer, state: Pointer): number;
  driftway_state_suffix(client: Pointer, suffix: Pointer): number;
  driftway_is_foreign_state(client: Pointer, state: Pointer, size: number, isForeign: Pointer): number;
  driftway_check_direct(client: Pointer, url: Pointer, environment: Pointer, count: number): number;
  driftway_begin_refresh(client: Pointer, entropy: Pointer): number;
  driftway_step(client: Pointer, nowMs: bigint, steadyMs: bigint, action: Pointer): number;
  driftway_progress(client: Pointer, download: number, received: number, stated: bigint): number;
  driftway_deliver(
    client: Pointer,
    download: number,
    status: number,
    retryAfter: Pointer,
    body: Pointer,
    size: number,
  ): number;
  driftway_redirect(client: Pointer, download: number, status: number, location: Pointer): number;
  driftway_notices(client: Pointer): Pointer;
  driftway_plan_refresh(client: Pointer, entropy: Pointer, now: bigint, when: Pointer): number;
  driftway_sleep_before_refresh(
    client: Pointer,
    entropy: Pointer,
    nowMs: bigint,
    steadyMs: bigint,
    sleepMs: Pointer,
  ): number;
  driftway_choose_at(client: Pointer, settings: Pointer, count: number, now: bigint, choice: Pointer): number;
  driftway_choice_free(choice: Pointer): void;
  driftway_pick(choice: Pointer, entropy: Pointer): number;
  driftway_relay_at(choice: Pointer, place: number): Pointer;
  driftway_relay_free(relay: Pointer): void;

  driftway_past_open(network: Pointer, saved: Pointer, size: number): number;
  driftway_past_save(saved: Pointer): number;
  driftway_past_forget_files(): void;
  driftway_past_give(path: Pointer, file: Pointer, size: number): number;
  driftway_past_check(epoch: number, choice: Pointer, isComplete: Pointer): number;
  driftway_past_text(): Pointer;
}

const ENTROPY_BYTES = 32;
const POINTER_BYTES = 4;
const NOT_IMPLEMENTED = 52; // WASI's ENOSYS.

let compiled: Promise<WebAssembly.Module> | undefined;

async function compile(): Promise<WebAssembly.Module> {
  const text = atob(PACKED_WASM);
  const bytes = new Uint8Array(text.length);
  for (let place = 0; place < text.length; ++place) bytes[place] = text.charCodeAt(place);
  const unpacked = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"));
  return WebAssembly.compile(await new Response(unpacked).arrayBuffer());
}

/** Reads a C struct's fields in their order. */
export class Fields {
  constructor(
    private readonly core: Core,
    private at: Pointer,
  ) {}

  u16 = (): number => this.core.view.getUint16(this.take(2), true);
  u32 = (): number => this.core.view.getUint32(this.take(4), true);
  i64 = (): number => Number(this.core.view.getBigInt64(this.take(8), true));
  f64 = (): number => this.core.view.getFloat64(this.take(8), true);
  text = (): string => this.core.text(this.u32());
  time = (): Date => new Date(this.i64() * 1000);

  /** For a struct within the struct, which starts where its widest field could. */
  align(size: number): void {
    this.at = Math.ceil(this.at / size) * size;
  }

  private take(size: number): Pointer {
    this.align(size);
    return (this.at += size) - size;
  }
}

/** One instance, with a memory of its own. So whatever owns it needs no closing: the collector frees it whole. */
export class Core {
  private readonly lent: Pointer[] = [];
  private readonly decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  private lastView = new DataView(new ArrayBuffer(0));
  private crash?: DriftwayError;

  private constructor(private readonly exports: Exports) {}

  static async start(): Promise<Core> {
    // The C runtime refers to these, but the core needs nothing from outside.
    const refuse = (): number => NOT_IMPLEMENTED;
    const system = { fd_write: refuse, fd_seek: refuse, fd_close: refuse, proc_exit: refuse };
    const instance = await WebAssembly.instantiate(await (compiled ??= compile()), {
      env: { emscripten_notify_memory_growth: () => undefined },
      wasi_snapshot_preview1: system,
    });
    const core = new Core(instance.exports as unknown as Exports);
    core.call((exports) => exports._initialize());
    return core;
  }

  /** What `use` lends to the core lasts until it returns. After a trap the memory is never believed again. */
  call<Result>(use: (exports: Exports) => Result): Result {
    if (this.crash) throw this.crash;
    const before = this.lent.length;
    try {
      return use(this.exports);
    } catch (cause) {
      if (cause instanceof DriftwayError) throw cause;
      throw (this.crash = new DriftwayError("FAILED", `the client has crashed: ${String(cause)}`, { cause }));
    } finally {
      if (!this.crash) for (const pointer of this.lent.splice(before)) this.exports.free(pointer);
    }
  }

  get view(): DataView {
    const { buffer } = this.exports.memory;
    return this.lastView.buffer === buffer ? this.lastView : (this.lastView = new DataView(buffer));
  }

  fields(pointer: Pointer): Fields {
    return new Fields(this, pointer);
  }

  text(pointer: Pointer): string {
    if (pointer === 0) return "";
    const memory = new Uint8Array(this.exports.memory.buffer);
    return this.decoder.decode(memory.subarray(pointer, memory.indexOf(0, pointer)));
  }

  copy(pointer: Pointer, size: number): Uint8Array {
    return new Uint8Array(this.exports.memory.buffer, pointer, size).slice();
  }

  /** Room for what a function gives back. */
  lendRoom(size = 8): Pointer {
    const pointer = this.exports.malloc(Math.max(size, 1));
    if (pointer === 0) throw new DriftwayError("OUT_OF_MEMORY", "memory has run out");
    this.lent.push(pointer);
    return pointer;
  }

  lendJoined(parts: Uint8Array[]): [Pointer, size: number] {
    const pointer = this.lendRoom(parts.reduce((sum, part) => sum + part.length, 0));
    let size = 0;
    for (const part of parts) {
      new Uint8Array(this.exports.memory.buffer).set(part, pointer + size);
      size += part.length;
    }
    return [pointer, size];
  }

  lendBytes(bytes: Uint8Array): Pointer {
    return this.lendJoined([bytes])[0];
  }

  lendText(text: string): Pointer {
    if (text.includes("\0")) throw new DriftwayError("BAD_ARGUMENT", `${JSON.stringify(text)} has a null character`);
    return this.lendBytes(new TextEncoder().encode(`${text}\0`));
  }

  lendEntropy(): Pointer {
    return this.lendBytes(crypto.getRandomValues(new Uint8Array(ENTROPY_BYTES)));
  }

  lendTexts(texts: string[]): Pointer {
    const pointers = texts.map((text) => this.lendText(text));
    const array = this.lendRoom(pointers.length * POINTER_BYTES);
    pointers.forEach((text, place) => this.view.setUint32(array + place * POINTER_BYTES, text, true));
    return array;
  }

  lendSettings(settings: [name: string, value: string][]): [Pointer, count: number] {
    return [this.lendTexts(settings.flat()), settings.length];
  }
}

export function bytesOf(given: Uint8Array | ArrayBuffer, what: string): Uint8Array {
  if (ArrayBuffer.isView(given)) return new Uint8Array(given.buffer, given.byteOffset, given.byteLength);
  if (given instanceof ArrayBuffer) return new Uint8Array(given);
  throw new DriftwayError("BAD_ARGUMENT", `${what} must be the bytes of its file, and not text or a path`);
}
