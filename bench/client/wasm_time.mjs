// Times the npm package, on the files of a node. It leaves out the line's time.
//
// Usage: node wasm_time.mjs DIST FOLDER URL, where `month_log RELAYS FOLDER` has just finished, and URL is its node.
// First make FOLDER/checkpoint, with `driftway-audit checkpoint`.
import { readFileSync } from "node:fs";
import { resolve } from "node:path";

const REPEATS = 21;
const [dist, folder, from] = process.argv.slice(2);
const { open } = await import(resolve(dist, "node.js"));

const files = new Map();
for (const step of [1, 3, 7, 26, 72, 180, "new", "all"]) {
  const url = `${from}/v1/epochs/latest/refresh/${step}`;
  files.set(url, await (await fetch(url)).arrayBuffer());
}

let bytes = 0;
async function remembered(url) {
  bytes += files.get(url).byteLength;
  return new Response(files.get(url));
}

async function timed(work) {
  const start = performance.now();
  await work();
  return performance.now() - start;
}

console.log("| Start | Step | Bytes | First, ms | Median | Worst |\n|---|---|---:|---:|---:|---:|");
for (const name of ["hour.state", "checkpoint", "month.state"]) {
  const start = readFileSync(resolve(folder, name));
  const times = { open: [], "refresh and save": [], "first choice": [], "choose and pick": [] };
  for (let repeat = 0; repeat < REPEATS; ++repeat) {
    let client, kept;
    const state = { update: async (change) => void (kept = change(kept) ?? kept) };
    const pick = () => client.choose({ country: "DE" }).pick();
    bytes = 0;
    times.open.push(await timed(async () => (client = await open(start, { state, from, fetch: remembered }))));
    times["refresh and save"].push(await timed(() => client.refresh()));
    times["first choice"].push(await timed(pick));
    times["choose and pick"].push(await timed(pick));
    if (client.notices.length > 0) throw new Error(client.notices.join("\n"));
  }
  // The very first of each step runs code that is not yet compiled.
  for (const [step, [first, ...rest]] of Object.entries(times)) {
    rest.sort((a, b) => a - b);
    const figures = [first, rest[rest.length >> 1], rest.at(-1)].map((ms) => ms.toFixed(1));
    console.log(`| ${name} | ${step} | ${step.startsWith("refresh") ? bytes : ""} | ${figures.join(" | ")} |`);
  }
}
