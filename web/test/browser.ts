import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { type BrowserContextOptions, chromium, type Page } from "playwright-core";

export const PAGE = process.env.PAGE ?? assert.fail("PAGE must be a node's address");

export const browser = await chromium.launch({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  args: [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
  ],
});

/** Fails if the page throws, opens a dialog, breaks its own policy or asks anything of another origin. */
export async function visit(options: BrowserContextOptions, use: (page: Page) => Promise<void>): Promise<void> {
  const page = await browser.newPage(options);
  await page.route("**/page/checker.js", (route) => route.abort()); // It would refuse what these tests make up.
  const faults: string[] = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("dialog", (dialog) => faults.push(`dialog: ${dialog.message()}`));
  page.on("request", (request) => request.url().startsWith(PAGE) || faults.push(request.url()));
  page.on(
    "console",
    (message) => /Content Security Policy|Trusted/.test(message.text()) && faults.push(message.text()),
  );
  try {
    await use(page);
    assert.deepEqual(faults, []);
  } finally {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
  }
}

/** Lays what `fields` then gives over each of the node's answers. */
export const amend = (page: Page, pattern: string, fields: (url: string) => object) =>
  page.route(pattern, async (route) => {
    await route.fulfill({
      json: { ...((await (await route.fetch()).json()) as object), ...fields(route.request().url()) },
    });
  });

export async function openOverview(page: Page): Promise<void> {
  await page.goto(PAGE);
  await page.getByRole("heading", { name: /relays verified/ }).waitFor();
  await page.locator(".cluster").first().waitFor();
}

export async function tabTo(page: Page, selector: string): Promise<void> {
  const MOST_PRESSES = 40;
  for (let presses = 0; presses < MOST_PRESSES; ++presses) {
    await page.keyboard.press("Tab");
    if ((await page.locator(selector).and(page.locator(":focus-visible")).count()) === 1) return;
  }
  assert.fail(`Tab never reaches ${selector}`);
}

export const relays = (page: Page) => page.getByRole("region", { name: "Relays" }).getByRole("link");
export const drawn = (page: Page) => page.locator(".compass .claim").waitFor();
export const newerVerdict = (page: Page) => page.getByRole("link", { name: /newest verdict/ });
