// Usage: node in-browser.js URL
// Run by tests/packages/live_test.py. That HTTPS page's folder has the package and a checkpoint, and is no mirror.
import { execFileSync } from "node:child_process";
import type * as Package from "driftway-audit";
import { chromium } from "playwright-core";

const browser = await chromium.launch({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"],
});
const page = await browser.newPage({ ignoreHTTPSErrors: true });
const requests: Promise<object>[] = [];
page.on("request", (request) =>
  requests.push(request.allHeaders().then((headers) => ({ url: request.url(), headers }))),
);
await page.goto(process.argv[2]);

const visit = (refreshes: boolean) =>
  page.evaluate(
    async ([module, refreshes]) => {
      const { open } = (await import(module)) as typeof Package;
      const client = await open(await (await fetch("checkpoint.bin")).arrayBuffer(), { state: "driftway" });
      if (refreshes) await client.refresh();
      return client.choose({ country: "DE" }).pick().id;
    },
    ["./dist/browser.js", refreshes] as const,
  );

const picked = await visit(true);
await page.reload();
const pickedFromState = await visit(false);
console.log(JSON.stringify({ picked, pickedFromState, requests: await Promise.all(requests) }));
await browser.close();
