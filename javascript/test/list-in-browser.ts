// Usage: node list-in-browser.js CHECKPOINT COUNTRY URL...
// Run by tests/packages. It is list-relays.ts in a real browser, whose clock is this program's. The files of the state
// go into IndexedDB before the run, and come out of it afterwards.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename, dirname, join } from "node:path";
import type * as Package from "driftway-audit";
import { chromium } from "playwright-core";

type Shelf = [key: string, state: number[]][];

const [checkpoint, country, ...from] = process.argv.slice(2);
const [folder, stem] = [dirname(checkpoint), `${basename(checkpoint)}.`];
const before: Shelf = readdirSync(folder)
  .filter((name) => name.startsWith(`${stem}state`))
  .map((name) => [name.slice(stem.length), [...readFileSync(join(folder, name))]]);

const site = createServer(({ url = "" }, response) => {
  if (url === "/checkpoint") return response.end(readFileSync(checkpoint));
  if (!url.startsWith("/dist/")) return response.setHeader("Content-Type", "text/html").end(String(Date.now()));
  response.setHeader("Content-Type", url.endsWith(".js") ? "text/javascript" : "application/wasm");
  return response.end(readFileSync(new URL(`node_modules/driftway-audit${url}`, import.meta.url)));
}).listen(0, "127.0.0.1");
await once(site, "listening");

const browser = await chromium.launch({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  // The tests' mirrors send no headers for CORS. in-browser.ts tries those of the real ones.
  args: ["--disable-gpu", "--disable-background-networking", "--disable-component-update", "--disable-web-security"],
  env: { PATH: process.env.PATH ?? "" },
});
const page = await browser.newPage();
await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}/`);

const { ids, failure, after } = await page.evaluate(
  async ({ module, country, from, before }) => {
    Date.now = () => {
      const request = new XMLHttpRequest();
      request.open("POST", "/now", false);
      request.send();
      return Number(request.responseText);
    };
    const resultOf = <Result>(request: IDBRequest<Result>) =>
      new Promise<Result>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const opening = indexedDB.open("driftway");
    opening.onupgradeneeded = () => {
      const shelf = opening.result.createObjectStore("state");
      for (const [key, state] of before) shelf.put(new Uint8Array(state), key);
    };
    const database = await resultOf(opening);

    let [ids, failure]: [string[], string?] = [[]];
    try {
      const { open } = (await import(module)) as typeof Package;
      const client = await open(await (await fetch("/checkpoint")).arrayBuffer(), { state: "driftway", from });
      await client.refresh();
      ids = Array.from(client.choose({ country }), (relay) => relay.id);
    } catch (error) {
      failure = String(error);
    }

    const shelf = database.transaction("state").objectStore("state");
    const [keys, states] = await Promise.all([resultOf(shelf.getAllKeys()), resultOf(shelf.getAll())]);
    const after: Shelf = keys.map((key, place) => [key as string, [...(states[place] as Uint8Array)]]);
    return { ids, failure, after };
  },
  { module: "/dist/browser.js", country, from, before },
);
await browser.close();
site.close();

for (const [key, state] of after) writeFileSync(join(folder, stem + key), new Uint8Array(state));
for (const id of ids) console.log(id);
if (failure !== undefined) {
  console.error(failure);
  process.exitCode = 1;
}
