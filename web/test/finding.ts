// Finding relays, and finding the same again: searches, filters, links and reloads.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { drawn, openOverview, PAGE, relays, visit } from "./browser";
import { openWith, row } from "./world";

const WORLD = [
  ...["EE", "NO", "AU", "AT", "US", "KR", "KP", "TR", "NL", "GB"].map((code, at) => row(`in-${code}`, code, 50, at)),
  row("honest-northerner", "DE", 50, 8, { status: "unverified", reason: "contested", basis: null }),
  row("one", "JP", 35, 139, { address: "127.82.48.1 2001:db8::1" }),
  row("ten", "JP", 35, 139, { address: "127.82.48.10 2001:db8::10" }),
  row("islander", "IS", 64.1, -21.9, { basis: "own-town" }),
];

async function finds(page: Page, expected: Record<string, string[]>): Promise<void> {
  await openWith(page, WORLD);
  for (const [words, ids] of Object.entries(expected)) {
    await page.getByRole("searchbox").fill(words);
    assert.deepEqual(await relays(page).allInnerTexts(), ids, words);
  }
}

const zoomOf = async (page: Page) =>
  ((await page.locator(".land").getAttribute("transform")) ?? "").match(/-?[\d.]+/g)!.map(Number);

async function hiddenByFilter(page: Page): Promise<void> {
  await openWith(page, WORLD);
  await page.getByRole("button", { name: "Japan" }).click();
  await page.locator(".map > svg.zoomed").waitFor();
  await page.getByRole("searchbox").fill("islander");
  assert.equal(await page.locator(".zoomed").count(), 0);
  await page.getByRole("button", { name: "Show 1 more that the filters hide" }).click();
  assert.deepEqual(await relays(page).allInnerTexts(), ["islander"]);
  await page.getByRole("button", { name: /^rejected/ }).click();
  await page.getByRole("button", { name: "Show 1 more" }).waitFor();
}

async function reloads(page: Page): Promise<void> {
  await openWith(page, WORLD);
  await page.getByRole("button", { name: /^Relay\b/ }).click();
  await page.getByRole("button", { name: "Zoom in" }).click();
  await page.locator(".map > svg").press("ArrowLeft");
  const [order, zoom] = [await relays(page).allInnerTexts(), await zoomOf(page)];
  assert.equal(order[0], "ten");
  assert.match((await page.getByRole("link", { name: "Link to this" }).getAttribute("href")) ?? "", /map=2_/);
  await page.reload();
  await page.locator(".map > svg.zoomed").waitFor();
  await relays(page).first().waitFor();
  assert.deepEqual(await relays(page).allInnerTexts(), order);
  for (const [at, value] of (await zoomOf(page)).entries()) assert.ok(Math.abs(value - zoom[at]) < 1);
}

async function wayBack(page: Page): Promise<void> {
  await page.goto(`${PAGE}#/?relay=ada&epoch=1`);
  await drawn(page);
  await page.getByRole("link", { name: "All relays" }).click();
  await page.getByText("In epoch 1, which").waitFor();
  await page.getByRole("searchbox").fill("ben");
  await relays(page).click();
  await drawn(page);
  await page.reload();
  await drawn(page);
  await page.getByRole("link", { name: "All relays" }).click();
  await page.getByText("In epoch 1, which").waitFor();
  assert.deepEqual(await relays(page).allInnerTexts(), ["ben"]);
}

async function badLinks(page: Page): Promise<void> {
  await openWith(page, WORLD);
  await page.goto(`${PAGE}#/?country=UK`);
  await page.getByText("1 of 14 match").waitFor();
  for (const part of ["places=abc", "country=Narnia", "status=good"]) {
    await page.goto(`${PAGE}#/?${part}&map=abc`);
    await page.getByRole("alert").getByText(`“${part}” is not understood`).waitFor();
    assert.match(await page.locator("main").innerText(), /All 14/);
    assert.doesNotMatch(`${await page.locator("main").innerText()} ${String(await zoomOf(page))}`, /NaN/);
  }
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto(`${PAGE}#/?epoch=abc`);
  await page.getByRole("alert").getByText("The link's epoch is wrong").waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /Another node/);
}

async function basis(page: Page): Promise<void> {
  await openWith(page, WORLD);
  const look = (id: string) =>
    page
      .getByRole("row", { name: new RegExp(`^${id} `) })
      .locator(".mark")
      .evaluate((mark) => [getComputedStyle(mark).fill, mark.getAttribute("d")]);
  await page.getByRole("searchbox").fill("in-NL");
  const [plainColour, plainShape] = await look("in-NL");
  await page.getByRole("searchbox").fill("own-town");
  const [colour, shape] = await look("islander");
  assert.ok(colour !== plainColour && shape !== plainShape);
  await page.getByRole("cell", { name: "own town only" }).waitFor();
  assert.equal(await page.locator(".map > svg .mark.verified").count(), 0);
  assert.equal(await page.locator(".meter .verified").getAttribute("width"), "0%");
}

async function sharedAddress(page: Page): Promise<void> {
  await page.route("**/explanation?relay=192*", async (route) => {
    const real = (await (await route.fetch()).json()) as object;
    const at_address = ["ada", "ben"].map((id) => ({ id, status: "rejected" }));
    await route.fulfill({ json: { ...real, at_address } });
  });
  await page.goto(`${PAGE}#/?relay=192.0.2.1`);
  await page.getByRole("region", { name: "Relays at this address" }).getByRole("link", { name: "ben" }).click();
  await drawn(page);
}

async function witnessesOnAPhone(page: Page): Promise<void> {
  await page.route("**/explanation?*", async (route) => {
    const real = (await (await route.fetch()).json()) as { witnesses: object[] };
    const far = { id: "0123456789ABCDEF".repeat(2), distance_km: 18_000, rtt_ms: 312.5, own_rtt_ms: 315.5 };
    await route.fulfill({ json: { ...real, witnesses: [{ ...real.witnesses[0], ...far, vote: "not believed" }] } });
  });
  await page.goto(`${PAGE}#/?relay=ada`);
  const table = page.getByRole("region", { name: "Witnesses" });
  await table.getByRole("button", { name: "This relay measured" }).waitFor();
  assert.ok((await table.getByRole("link").boundingBox())!.height < 50);
  assert.equal(await table.locator(".scroll").evaluate((box) => box.scrollWidth - box.clientWidth), 0);
}

async function countriesOnAPhone(page: Page): Promise<void> {
  await openWith(page, WORLD);
  const box = page.getByRole("region", { name: "Countries" }).locator(".scroll");
  assert.equal(await box.evaluate((each) => each.scrollWidth - each.clientWidth), 0);
}

async function lostRequest(page: Page): Promise<void> {
  await openOverview(page);
  await page.route("**/explanation?*", () => undefined, { times: 1 });
  await relays(page).filter({ hasText: "ben" }).click();
  await drawn(page);
}

async function stall(page: Page): Promise<void> {
  await page.route("**/progress", async (route) => {
    await route.fulfill({ json: { ...((await (await route.fetch()).json()) as object), closes_at_ms: 0 } });
  });
  await page.goto(`${PAGE}#/?relay=ada`);
  await drawn(page);
  await page.locator("footer").scrollIntoViewIfNeeded();
  await page.getByText("was to close").waitFor();
  // Found and measured in one step, since the page draws the warning anew at each tick.
  const inSight = await page.evaluate(() => {
    const holders = Array.from(document.querySelectorAll("body *")).filter((each) =>
      each.textContent?.includes("was to close"),
    );
    const box = holders[holders.length - 1].getBoundingClientRect();
    return box.height > 0 && box.y >= 0;
  });
  assert.ok(inSight);
}

export async function testFinding(): Promise<void> {
  const phone = { viewport: { width: 390, height: 740 } };
  const cases: [name: string, run: (page: Page) => Promise<void>, options?: typeof phone][] = [
    [
      "a code of three letters finds its country, and no part of another word",
      (page) => finds(page, { EST: ["in-EE"], NOR: ["in-NO"], AUS: ["in-AU"], ERI: [], Austr: ["in-AT", "in-AU"] }),
    ],
    [
      "a country is found as people write it",
      (page) =>
        finds(page, { "U.S.": ["in-US"], "Republic of Korea": ["in-KR"], Turkey: ["in-TR"], Holland: ["in-NL"] }),
    ],
    [
      "a whole address finds just that, and its start finds more",
      (page) =>
        finds(page, {
          "127.82.48.1": ["one"],
          "127.82.48.1:9001": ["one"],
          "[2001:DB8:0::1]:443": ["one"],
          "2001:db8::1": ["one"],
          "::ffff:127.82.48.1": ["one"],
          "[::FFFF:7f52:300a]:443": ["ten"],
          "127.82.48.": ["one", "ten"],
          "27.82": [],
        }),
    ],
    ["a search says what the filters hide", hiddenByFilter],
    ["a reload keeps the order and the zoom", reloads],
    ["the way back keeps the epoch and the search, also after a reload", wayBack],
    ["a bad link is named as one", badLinks],
    ["a town's own word is not drawn as proof", basis],
    ["the relays at one address are offered", sharedAddress],
    ["the witnesses are readable on a phone", witnessesOnAPhone, phone],
    ["so are the countries", countriesOnAPhone, phone],
    ["a request that is lost is soon made again", lostRequest],
    ["the warning of a stall stays in sight", stall],
    ["it does so on a phone too", stall, phone],
  ];
  for (const [name, run, options = {}] of cases) await test(name, () => visit(options, run));
}
