// What the package adds to the core: downloads, the state's file and the way out. The mirrors are on loopback.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, mock, test, type TestContext } from "node:test";
import { brotliCompressSync, constants, deflateSync, gzipSync } from "node:zlib";
import { type Filter, open, type Options, type Store } from "driftway-audit";
import { CASES, fileOf } from "./vectors.js";

const valueOf = (wanted: string): string =>
  CASES.get("choices")!
    .find(([verb]) => verb === wanted)!
    .at(-1)!;
const [CHECKPOINT, VERDICT] = [fileOf(valueOf("load")), fileOf(valueOf("serve"))];
const folder = mkdtempSync(join(tmpdir(), "driftway-"));
after(() => rmSync(folder, { recursive: true }));
mock.method(Date, "now", () => 1000 * Number(valueOf("now")));

const honest: RequestListener = (_, response) => response.end(VERDICT);

async function mirror(context: TestContext, answer: RequestListener): Promise<string> {
  const server = createServer(answer).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const client = (options: Partial<Options>) => open(CHECKPOINT, { state: null, ...options });

await test("a silent mirror is passed, and its connection is closed", async (context) => {
  let closed!: Promise<unknown>;
  const silent = await mirror(context, (request) => void (closed = once(request.socket, "close")));
  const asking = await client({ from: [silent, await mirror(context, honest)] });
  await asking.refresh();
  await closed;
  const [relay] = asking.choose({ country: "CH" });
  assert.deepEqual([relay.country, relay.status, Math.round(relay.claimedLatitude)], ["CH", "verified", 47]);
});

await test("an endless answer is broken off, and a redirect is not followed", async (context) => {
  const endless = await mirror(context, (_, response) => {
    const more = (): unknown => response.write(Buffer.alloc(1 << 20), (error) => error ?? more());
    more();
  });
  const elsewhere = await mirror(context, honest);
  const moved = await mirror(context, ({ url }, response) =>
    response.writeHead(302, { Location: elsewhere + url }).end(),
  );
  await assert.rejects((await client({ from: endless })).refresh(), { code: "NO_VERDICT", message: /longer than/ });
  await assert.rejects((await client({ from: moved })).refresh(), { code: "NO_VERDICT", message: /redirect/ });
});

await test("a URL may redirect to https", async (context) => {
  const moved = await mirror(context, (_, response) =>
    response.writeHead(301, { Location: "https://new.invalid/" }).end(),
  );
  const own: typeof fetch = (url, init) =>
    url === "https://new.invalid/" ? Promise.resolve(new Response(VERDICT)) : fetch(url, init);
  await (await client({ from: moved, fetch: own })).refresh();
});

await test("a password is sent, and never shown", async (context) => {
  const url = await mirror(context, (request, response) =>
    request.headers.authorization === `Basic ${btoa("me:p@ss")}`
      ? honest(request, response)
      : response.writeHead(401).end(),
  );
  await (await client({ from: url.replace("//", "//me:p%40ss@") })).refresh();
  const refused = (await client({ from: url.replace("//", "//me:secret@") })).refresh();
  await assert.rejects(refused, ({ message }: Error) => message.includes("401") && !message.includes("secret"));
});

await test("a signal ends a refresh and a follower, and the client goes on", async (context) => {
  const control = new AbortController();
  const url = await mirror(context, (...asked) => (control.signal.aborted ? honest(...asked) : control.abort()));
  const asking = await client({ from: url });
  await assert.rejects(asking.refresh({ signal: control.signal }), { code: "CANCELLED" });
  const following = new AbortController();
  const errors = [];
  for await (const error of asking.follow({ signal: following.signal })) {
    errors.push(error);
    setTimeout(() => following.abort(), 50);
  }
  assert.deepEqual(errors, [undefined]);
  assert.equal(asking.choose({ country: "DE" }).pick().country, "DE");
});

await test("the state's file brings the verdict back, and a damaged one is left alone", async (context) => {
  const state = join(folder, "new", "state");
  await (await client({ state, from: await mirror(context, honest) })).refresh();
  assert.deepEqual(readdirSync(join(folder, "new")), ["state"]);
  assert.equal((await client({ state })).choose({ country: "IS" }).count, 8);
  const damaged = readFileSync(state).subarray(0, -1);
  writeFileSync(state, damaged);
  await assert.rejects(client({ state }), { code: "BAD_FILE" });
  assert.deepEqual(readFileSync(state), damaged);
});

await test("a verdict that cannot be saved is not used", async (context) => {
  const state = join(folder, "blocked");
  const asking = await client({ state, from: await mirror(context, honest) });
  mkdirSync(state);
  await assert.rejects(asking.refresh(), { code: "BAD_FILE" });
  assert.throws(() => asking.choose(), { code: "BAD_FILE" });
  rmSync(state, { recursive: true });
  await asking.refresh();
  assert.ok(asking.choose().count > 0);
});

await test("choices that are no longer held take no memory, though the collector has not run", async (context) => {
  const instances = context.mock.method(WebAssembly, "instantiate").mock;
  const asking = await client({ from: await mirror(context, honest) });
  await asking.refresh();
  const { exports } = (await instances.calls[0].result) as unknown as WebAssembly.Instance;
  const size = (): number => (exports.memory as WebAssembly.Memory).buffer.byteLength;
  const [first, before] = [asking.choose(), size()];
  for (let request = 0; request < 60_000; ++request) asking.choose();
  assert.equal(size(), before);
  assert.deepEqual([...first], [...asking.choose()]);
});

await test("no mistake loosens a filter or widens the sources", async (context) => {
  const asking = await client({ from: await mirror(context, honest) });
  await asking.refresh();
  const filters = [{ countries: "IS" }, { country: [] }, { country: "" }, { country: null }, { notIn: "US\0" }];
  for (const filter of [...filters, "IS", 7, null, new Map([["country", "IS"]]), Promise.resolve({})]) {
    assert.throws(() => asking.choose(filter as Filter), { code: "BAD_ARGUMENT" }, JSON.stringify(filter));
  }
  for (const options of [
    { from: [] },
    { from: null },
    { proxy: "127.0.0.1:1" },
    { state: undefined },
    { fetch: null },
  ]) {
    await assert.rejects(client(options as Partial<Options>), { code: "BAD_ARGUMENT" }, JSON.stringify(options));
  }
  await assert.rejects(open("checkpoint.bin" as never, { state: null }), { code: "BAD_ARGUMENT" });
  await assert.rejects(open(VERDICT, { state: null }), { code: "BAD_FILE" });
});

await test("settings count however an object has them", async (context) => {
  const url = await mirror(context, honest);
  class Settings {
    state = null;
    proxied = true;
    #requests = 0;
    get from(): string {
      return url;
    }
    fetch(...request: Parameters<typeof fetch>): Promise<Response> {
      ++this.#requests;
      return fetch(...request);
    }
    count(): number {
      return this.#requests;
    }
  }
  const settings = new Settings();
  const asking = await open(CHECKPOINT, settings);
  await asking.refresh();
  assert.equal(settings.count(), 1);
  class Wishes {
    #home = "IS";
    get country(): string {
      return this.#home;
    }
  }
  const hidden = Object.defineProperty({}, "country", { value: "IS" });
  const computed = new Proxy({}, { get: (_, name) => (name === "country" ? "IS" : undefined) });
  for (const filter of [new Wishes(), Object.create({ country: "IS" }) as Filter, hidden, computed]) {
    assert.equal(asking.choose(filter).count, 8);
  }
  assert.throws(() => asking.choose(Object.create({ countries: "IS" }) as Filter), { code: "BAD_ARGUMENT" });
  await assert.rejects(client({ proxied: true }), { code: "BAD_ARGUMENT" });
});

await test("stacked codings are refused through an app's own fetch too, and one gzip is not", async (context) => {
  const coded = (codings: string, body: Buffer) =>
    mirror(context, (_, response) => response.writeHead(200, { "Content-Encoding": codings }).end(body));
  const own: typeof fetch = (url, init) => fetch(url, init);
  await (await client({ from: await coded("gzip", gzipSync(VERDICT)), fetch: own })).refresh();
  const twice = await coded("gzip, gzip", gzipSync(gzipSync(VERDICT)));
  for (const from of [twice, await coded(Array(6).fill("gzip").join(), Buffer.alloc(20_000))]) {
    await assert.rejects((await client({ from, fetch: own })).refresh(), { message: /coding that was not asked for/ });
  }
});

await test("and through one that asks a gateway, in its own way", async (context) => {
  const gateway = await mirror(context, (_, response) =>
    response.writeHead(200, { "Content-Encoding": "gzip, gzip" }).end(gzipSync(gzipSync(VERDICT))),
  );
  const own = (url: string) => fetch(`${gateway}/?url=${encodeURIComponent(url)}`);
  const asking = await client({ from: "mirror.invalid", fetch: own });
  await assert.rejects(asking.refresh(), { message: /coding that was not asked for/ });
});

await test("one coding, of any kind, is broken off or refused", async (context) => {
  const zeros = Buffer.alloc(80 << 20);
  const quickly = { params: { [constants.BROTLI_PARAM_QUALITY]: 1 } };
  for (const [coding, packed] of Object.entries({
    br: brotliCompressSync(zeros, quickly),
    deflate: deflateSync(zeros),
  })) {
    for (const body of [packed, Buffer.alloc(20_000, 0xff)]) {
      const from = await mirror(context, (_, response) =>
        response.writeHead(200, { "Content-Encoding": coding }).end(body),
      );
      await assert.rejects((await client({ from, timeout: 2 })).refresh(), { code: "NO_VERDICT" });
    }
  }
});

await test("quick mirrors share one budget", async () => {
  const piece = new Uint8Array(1 << 16);
  const held = new Map<string, number>();
  let [most, allAsked] = [0, (): void => undefined];
  const start = new Promise<void>((resolve) => (allAsked = resolve));
  const lie = async (url: string, { signal }: RequestInit): Promise<Response> => {
    if (!url.includes("/refresh/")) return new Response(null, { status: 404 });
    if (held.set(url, 0).size === 2) allAsked();
    await start;
    const pull = (stream: ReadableStreamDefaultController): void => {
      if (signal?.aborted) return;
      most = Math.max(
        most,
        [...held.set(url, held.get(url)! + piece.length).values()].reduce((sum, each) => sum + each),
      );
      stream.enqueue(piece);
    };
    signal?.addEventListener("abort", () => held.delete(url));
    return new Response(new ReadableStream({ pull }));
  };
  await assert.rejects((await client({ from: ["a.invalid", "b.invalid"], fetch: lie })).refresh(), {
    code: "NO_VERDICT",
  });
  assert.ok(most > 60 << 20 && most < 80 << 20, `${most} bytes`);
});

await test("a refresh begins with what another run has saved", async (context) => {
  const state = join(folder, "shared");
  const cutOff = await client({ state, from: "127.0.0.1:1" });
  await (await client({ state, from: await mirror(context, honest) })).refresh();
  await cutOff.refresh();
});

await test("nothing is chosen from a verdict that is still being saved", async (context) => {
  const state: Store = {
    async update(change) {
      if (!change(undefined)) return;
      await Promise.resolve();
      assert.throws(() => asking.choose(), { code: "NO_VERDICT" });
    },
  };
  const asking = await client({ state, from: await mirror(context, honest) });
  await asking.refresh();
  assert.ok(asking.choose().count > 0);
});

await test("a follower goes on after its clock is set back", async (context) => {
  const [now, control] = [Date.now(), new AbortController()];
  const wall = context.mock.method(Date, "now", () => now + 1e9).mock;
  const following = (await client({ from: await mirror(context, honest) })).follow({ signal: control.signal });
  assert.ok((await following.next()).value);
  wall.restore();
  const later = performance.now() + 3_600_000;
  context.mock.method(performance, "now", () => later);
  setTimeout(() => control.abort(), 60_000).unref();
  assert.equal((await following.next()).done, false);
});

await test("nothing goes around a proxy variable, or to an onion, but by the caller's own fetch", async (context) => {
  const answer = () => Promise.resolve(new Response(VERDICT));
  const sent = context.mock.method(globalThis, "fetch", answer).mock;
  const { env } = process;
  context.after(() => (process.env = env));
  process.env = {};
  await assert.rejects(client({ from: "http://mirror.ONION." }), /needs Tor/);
  for (const name of ["https_proxy", "HTTP_PROXY", "All_Proxy", "socks5_proxy"]) {
    process.env = { [name]: "127.0.0.1:1" };
    await assert.rejects(client({ from: "mirror.invalid" }), RegExp(name));
    await assert.rejects(client({ from: "http://127.0.0.1@mirror.invalid" }), RegExp(name));
  }
  await (await client({ from: "http://mirror.onion", fetch: answer })).refresh();
  assert.equal(sent.callCount(), 0);
  await (await client({ from: "127.0.0.1:1" })).refresh();
  process.env.no_proxy = "*";
  await (await client({ from: "mirror.invalid" })).refresh();
  assert.equal(sent.callCount(), 2);
});
