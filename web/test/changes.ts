// The page when the node's answers change under it: a new verdict, a wider world, and a node that fails and returns.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page, Route } from "playwright-core";
import { amend, drawn, newerVerdict, openOverview, PAGE, relays, visit } from "./browser";
import { openWith, row } from "./world";

const FAILURES: [name: string, answer: (route: Route) => unknown, alarm: string][] = [
  ["a stopped node", (route) => route.abort("connectionrefused"), "The node cannot be reached"],
  ["a hung node", () => undefined, "The node does not answer in time"],
  ["a proxy's error", (route) => route.fulfill({ status: 502, body: "<h1>Bad Gateway</h1>" }), "(HTTP 502)"],
  ["a proxy's own page", (route) => route.fulfill({ body: "<h1>Log in</h1>" }), "other than the node"],
];

async function outage(page: Page, answer: (route: Route) => unknown, alarm: string): Promise<void> {
  await openOverview(page);
  const held: Route[] = [];
  let failing = true;
  await page.route("**/v1/**", (route) => (failing ? held.push(route) && answer(route) : route.continue()));
  await relays(page).filter({ hasText: "ben" }).click();
  await page.locator("#pulse").getByRole("alert").getByText(alarm).waitFor();
  assert.match(await page.locator("#pulse").innerText(), /Last heard/);
  assert.doesNotMatch(await page.locator("body").innerText(), /closes in|to close|reports|token/);
  failing = false;
  await Promise.allSettled(held.map((route) => route.abort()));
  await drawn(page);
  await page.locator("[role=alert]:not(:empty)").first().waitFor({ state: "detached" });
}

async function newVerdict(page: Page): Promise<void> {
  await openOverview(page);
  const ben = relays(page).filter({ hasText: "ben" });
  await ben.focus();
  const link = (await ben.getAttribute("href")) ?? "";
  const epoch = /epoch=(\d+)/.exec(link)?.[1] ?? assert.fail("the link has no epoch");
  await page.locator(`a[href="${link}"]`).waitFor({ state: "detached" });
  assert.equal(await page.locator(":focus").innerText(), "ben");

  await page.goto(PAGE + link);
  await newerVerdict(page).waitFor();
  await page.getByRole("region", { name: "Witnesses" }).getByRole("link", { name: "ada" }).click();
  await page.getByRole("heading", { name: "ada" }).waitFor();
  await page.getByText(new RegExp(`in epoch ${epoch}, which closed`)).waitFor();
  await page.goBack();
  await page.getByRole("heading", { name: "ben" }).waitFor();
  assert.equal(await page.locator(":focus").innerText(), "ada");
  assert.ok((await page.evaluate(() => scrollY)) > 0);
  await newerVerdict(page).click();
  await page.waitForURL(new RegExp(`epoch=(?!${epoch}&)`));
}

/** The verdict, with many more claims over Europe, and some that a search could confuse. */
async function openWorld(page: Page): Promise<void> {
  const rows = [
    ...Array.from({ length: 400 }, (_, at) => row(`r${at}`, "DE", 36 + (at % 20) * 1.5, Math.floor(at / 20) * 2)),
    ...["IS", "US", "AT", "GB", "UA", "RU", "RO", "CZ", "NL"].map((code) => row(`in-${code}`, code, 0, -30)),
    row("liar", "DE", 0, -30, { status: "rejected", basis: null }),
  ];
  await openWith(page, rows);
}

async function searches(page: Page): Promise<void> {
  await openWorld(page);
  for (const [words, id] of Object.entries({ IS: "in-IS", us: "in-US", UK: "in-GB", rejected: "liar" })) {
    await page.getByRole("searchbox").fill(words);
    assert.deepEqual(await relays(page).allInnerTexts(), [id]);
    // A row has no box if a new verdict replaces it just then.
    const box = (await relays(page).boundingBox()) ?? (await relays(page).boundingBox());
    assert.ok(box!.y < page.viewportSize()!.height);
  }
}

async function countries(page: Page): Promise<void> {
  await openWorld(page);
  const names = {
    RU: "Russian Federation",
    CZ: "Czech Republic",
    NL: "The Netherlands",
    US: "USA",
    GB: "Great Britain",
  };
  for (const [code, name] of Object.entries(names)) {
    await page.getByRole("searchbox").fill(name);
    assert.deepEqual(await relays(page).allInnerTexts(), [`in-${code}`]);
  }
  await page.getByRole("searchbox").fill("Oman");
  await page.getByText("0 of 410 match. Taken as Oman.").waitFor();
  await page.getByRole("searchbox").fill("Persia");
  await page.getByText("try its code").waitFor();

  const rows = page.getByRole("region", { name: "Countries" }).locator("tbody tr");
  await page.goto(`${PAGE}#/?country=de&search=verified`);
  await page.getByText("400 of 410 match").waitFor();
  assert.match((await rows.allInnerTexts()).join("|"), /^Germany\s+401\s+99%\s+400\s+0\s+1$/);
}

async function dates(page: Page): Promise<void> {
  await page.goto(`${PAGE}#/?epoch=0`);
  await page.getByRole("heading", { name: "Epoch 0 has no verdict" }).waitFor();
  await page.goto(`${PAGE}#/?epoch=1000000`);
  await page.getByRole("alert").getByText("cannot show the evidence").waitFor();
  await page.goto(`${PAGE}#/?epoch=1`);
  await page.getByText(/In epoch 1, which closed at \d{4}-.* UTC/).waitFor();
  await page.route("**/overview", () => undefined);
  await page.goto(`${PAGE}#/`);
  await page.getByText("This is still epoch 1.").waitFor();

  await page.route("**/progress", async (route) => {
    await route.fulfill({ json: { ...((await (await route.fetch()).json()) as object), network: "ab".repeat(32) } });
  });
  await page.getByRole("heading", { name: "Waiting for a verdict" }).waitFor();
}

async function evidence(page: Page): Promise<void> {
  let refusals = 2;
  let proof: object = { within_km: null, margin: 0 };
  await page.route("**/explanation?*", async (route) => {
    if (refusals-- > 0) return route.fulfill({ status: 429, json: { error: { cause: "it is busy" } } });
    const real = (await (await route.fetch()).json()) as { finding: object; witnesses: object[]; history: object[] };
    const finding = { ...real.finding, status: "verified", ...proof, lat: null, lon: null, radius_km: null };
    const witnesses = [{ ...real.witnesses[0], asked: true, rtt_ms: 1.5, own_rtt_ms: 25 }];
    const history = [1, 4].map((epoch) => ({ ...real.history[0], epoch }));
    return route.fulfill({ json: { ...real, finding, witnesses, history, has_proof: false } });
  });
  await page.goto(`${PAGE}#/?relay=ada`);
  await page.getByRole("row", { name: /1.5 ms 25.0 ms/ }).waitFor();
  await page.getByText("2 epochs with no finding").waitFor();
  assert.doesNotMatch(await page.locator(".facts").innerText(), /±|not verified|Within/);
  proof = { reason: "supported", within_km: 1000, margin: 1 }; // As rule version 1 gave a relay that nobody backed.
  await page.reload();
  await page.getByText("2 epochs with no finding").waitFor();
  assert.doesNotMatch(await page.locator(".facts").innerText(), /Within|have to lie/);
}

async function offers(page: Page): Promise<void> {
  const unknown = row("cy", "IS", 64, -22, { offered: null });
  await openWith(page, [row("ada", "DE", 50, 8, { offered: false }), row("ben", "DE", 50, 8), unknown]);
  await page.getByText("are not offered 1 of the verified").waitFor();
  await page.getByRole("row", { name: /^Germany 2 100% 1 not offered/ }).waitFor();
  await page.getByRole("row", { name: /^Iceland 1 100% 1 0 0$/ }).waitFor();
  await page.getByRole("searchbox").fill("not offered");
  await page.getByRole("row", { name: /^ada Germany verified not offered/ }).waitFor();
  await amend(page, "**/explanation?*", () => ({ offered: false }));
  await relays(page).click();
  await page.locator(".relay.intro").getByText("but not offered").waitFor();
}

async function marks(page: Page): Promise<void> {
  await openWorld(page);
  const mark = page.locator(".cluster").nth(3);
  const count = /(\d+) verified by other places$/.exec((await mark.textContent()) ?? "")?.[1];
  await mark.dispatchEvent("click");
  assert.equal(await page.getByText(/of 410 match/).innerText(), `${count} of 410 match`);
}

async function disputes(page: Page): Promise<void> {
  const group = { members_in_town: 1, dissenters: [], absent: [] as string[], late: null, refused: true };
  await page.route("**/explanation?*", async (route) => {
    const real = (await (await route.fetch()).json()) as { finding: object };
    const finding = { ...real.finding, status: "unverified", reason: "contested" };
    await route.fulfill({ json: { ...real, finding, group, witnesses: [] } });
  });
  await page.goto(`${PAGE}#/?relay=ada`);
  await page.getByText("No witness of its town dissents").waitFor();
  group.absent = ["ben", "cy"];
  await page.reload();
  await page.getByText("are absent now").waitFor();
  assert.deepEqual(await page.locator(".dissenters a").allInnerTexts(), group.absent);
}

export async function testChanges(): Promise<void> {
  await test("a dispute names the absent, or says that nobody dissents", () => visit({}, disputes));
  await test("a code or a status finds just that, above the fold", () => visit({}, searches));
  await test("a country is found by its other names, and counted whole", () => visit({}, countries));
  await test("what is shown is dated, and dropped with its network", () => visit({}, dates));
  await test("rationed evidence comes with both reports, its gaps and no vast estimate", () => visit({}, evidence));
  await test("a verified relay that clients are not offered is shown and counted so", () => visit({}, offers));
  await test("a mark lists its own relays", () => visit({}, marks));
  await test("time passes", { concurrency: true }, async (parent) => {
    await Promise.all([
      parent.test("links, Back and the focus outlast a new verdict", () => visit({}, newVerdict)),
      ...FAILURES.map(([name, answer, alarm]) =>
        parent.test(`${name} is announced until it is over`, () => visit({}, (page) => outage(page, answer, alarm))),
      ),
    ]);
  });
}
